#include "config/state/packed_list.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstring>
#include <iterator>
#include <ranges>

#include "config/state/members.h"

namespace tidegate {
namespace {

// A search of the packed bytes for more members than this takes longer than unpacking them.
constexpr std::size_t kMostSearched = 32;

void add_run(PackedList::Runs& runs, const PackedList::Run& run) {
  if (runs.empty() || runs.back().end < run.first) return runs.push_back(run);
  runs.back().end = run.end;
  runs.back().cover = {runs.back().cover.data(), runs.back().cover.size() + run.cover.size()};
}

}  // namespace

PackedList::PackedList(std::span<const Prefix> members) { replace(0, 1, pack_members(members)); }

std::size_t PackedList::piece_count() const {
  const auto* const pieces = std::get_if<Pieces>(&content_);
  return pieces != nullptr ? pieces->size() : 1;
}

std::string_view PackedList::piece(std::size_t index) const {
  const auto* const pieces = std::get_if<Pieces>(&content_);
  return pieces != nullptr ? *(*pieces)[index] : std::get<std::string>(content_);
}

std::size_t PackedList::size() const {
  std::size_t size = 0;
  for (std::size_t i = 0; i < piece_count(); ++i) size += piece(i).size();
  return size;
}

std::string PackedList::bytes(std::size_t from, std::size_t most) const {
  std::string bytes;
  for (std::size_t i = 0; i < piece_count() && bytes.size() < most; ++i) {
    const std::size_t skipped = std::min(from, piece(i).size());
    bytes += piece(i).substr(skipped, most - bytes.size());
    from -= skipped;
  }
  return bytes;
}

std::vector<Prefix> PackedList::unpack(const Runs& runs) const {
  if (piece_count() == 1 && !runs.empty()) return unpack_members(piece(0)).value();
  std::string packed;
  for (const Run& run : runs) {
    for (std::size_t i = run.first; i < run.end; ++i) packed += piece(i);
  }
  return unpack_members(packed).value();
}

PackedList::Runs PackedList::runs_near(std::span<const Prefix> cover) const {
  const auto first_address = [this](std::size_t index) {
    std::string_view packed = piece(index);
    return take_member(packed).value().base;
  };
  const auto later_pieces = std::views::iota(std::size_t{1}, piece_count());
  const auto piece_of = [&](const Address& address) -> std::size_t {
    return std::ranges::upper_bound(later_pieces, address, {}, first_address) - later_pieces.begin();
  };
  Runs runs;
  while (!cover.empty()) {
    const std::size_t end = piece_of(cover.front().last()) + 1;
    // The work must not grow with the cover, as one may be tried on thousands of lists.
    const auto beyond = end == piece_count()
                            ? cover.end()
                            : std::ranges::lower_bound(cover, first_address(end), {}, &Prefix::last);
    add_run(runs, {piece_of(cover.front().base), end, {cover.begin(), beyond}});
    cover = {beyond, cover.end()};
  }
  return runs;
}

PackedList::Runs PackedList::runs_holding(std::span<const Prefix> members) const {
  if (members.size() > kMostSearched) return {{0, piece_count()}};
  std::vector<std::string> addresses;  // A member's packed form ends with its address.
  for (const Prefix& member : members) {
    const std::string packed = pack_members({&member, 1});
    addresses.push_back(packed.substr(packed.size() - address_bits(member.base.family) / 8));
  }
  Runs runs;
  for (std::size_t i = 0; i < piece_count(); ++i) {
    const auto is_there = [packed = piece(i)](const std::string& address) {
      return ::memmem(packed.data(), packed.size(), address.data(), address.size()) != nullptr;
    };
    if (std::ranges::any_of(addresses, is_there)) add_run(runs, {i, i + 1});
  }
  return runs;
}

void PackedList::rewrite(const Runs& runs, Edit edit) {
  for (std::size_t left = runs.size(); left > 0; --left) {  // Last first, so that the others stay in place.
    const Run& run = runs[left - 1];
    std::vector<Prefix> members = unpack({run});
    edit(run, members);
    replace(run.first, run.end, pack_members(members));
  }
}

void PackedList::append(std::span<const Prefix> members) {
  const std::size_t last = piece_count() - 1;
  replace(last, last + 1, std::string(piece(last)) + pack_members(members));
}

void PackedList::replace(std::size_t first, std::size_t end, std::string packed) {
  if (packed.size() < kPieceBytes / 4 && end < piece_count()) packed += piece(end++);
  if (end - first == piece_count() && packed.size() <= kPieceBytes) {
    content_ = std::move(packed);
    return;
  }
  Pieces fresh;
  const std::size_t even_size = packed.size() / (1 + packed.size() / kPieceBytes) + 1;
  for (std::string_view rest = packed; !rest.empty();) {
    const std::string_view start = rest;
    while (start.size() - rest.size() < even_size && take_member(rest)) {
    }
    fresh.push_back(std::make_shared<const std::string>(start.substr(0, start.size() - rest.size())));
  }
  if (piece_count() == 1) content_ = Pieces(1);
  auto& pieces = std::get<Pieces>(content_);
  const auto at = [&pieces](std::size_t index) {
    return pieces.begin() + static_cast<std::ptrdiff_t>(index);
  };
  pieces.insert(pieces.erase(at(first), at(end)), fresh.begin(), fresh.end());
  if (pieces.size() == 1) content_ = std::string(*pieces.front());
}

std::vector<Prefix> PackedList::not_shared_with(const PackedList& other) const {
  std::size_t head = 0;  // So many pieces are shared at each end, which after most edits are nearly all.
  std::size_t tail = 0;
  if (piece_count() > 1 && other.piece_count() > 1) {
    const auto& ours = std::get<Pieces>(content_);
    const auto& theirs = std::get<Pieces>(other.content_);
    head = std::ranges::mismatch(ours, theirs).in1 - ours.begin();
    tail = std::ranges::mismatch(std::views::reverse(ours), std::views::reverse(theirs)).in1 - ours.rbegin();
  }
  absl::flat_hash_set<const void*> shared;
  for (std::size_t i = head; piece_count() > 1 && i + tail < other.piece_count(); ++i)
    shared.insert(other.piece(i).data());
  Runs runs;
  for (std::size_t i = head; i + tail < piece_count(); ++i) {
    if (!shared.contains(piece(i).data())) add_run(runs, {i, i + 1});
  }
  std::vector<Prefix> members = unpack(runs);
  if (!std::ranges::is_sorted(members)) std::ranges::sort(members);
  members.erase(std::ranges::unique(members).begin(), members.end());
  return members;
}

PackedList::Difference PackedList::difference_to(const PackedList& after) const {
  Difference difference;
  if (*this == after) return difference;
  const std::vector<Prefix> were = not_shared_with(after);
  std::vector<Prefix> are = after.not_shared_with(*this);
  if (were.empty()) return {.added = std::move(are)};
  std::ranges::set_difference(were, are, std::back_inserter(difference.removed));
  std::ranges::set_difference(are, were, std::back_inserter(difference.added));
  return difference;
}

bool PackedList::operator==(const PackedList& other) const {
  std::string_view ours;
  std::string_view theirs;
  for (std::size_t i = 0, j = 0;;) {
    if (ours.empty() && i < piece_count()) ours = piece(i++);
    if (theirs.empty() && j < other.piece_count()) theirs = other.piece(j++);
    const std::size_t common = std::min(ours.size(), theirs.size());
    if (common == 0) return ours.size() == theirs.size();
    if (ours.data() != theirs.data() && ours.substr(0, common) != theirs.substr(0, common)) return false;
    ours.remove_prefix(common);
    theirs.remove_prefix(common);
  }
}

}  // namespace tidegate
