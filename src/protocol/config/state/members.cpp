#include "config/state/members.h"

#include <algorithm>
#include <array>

#include "config/state/scope_code.h"
#include "packet/table_plan.h"

namespace tidegate {
namespace {

// A member's first byte is its length plus its family's base. One past the longest length marks a single
// address that was written with its length. A scope that is not plain comes before all that.
constexpr unsigned kIpv6TagBase = 64;

unsigned tag_base(Family family) { return family == Family::kIpv4 ? 0 : kIpv6TagBase; }

std::size_t packed_size(const Prefix& member) {
  return (member.base.scope.is_plain() ? 0 : kScopeBytes) + 1 + address_bits(member.base.family) / 8;
}

// Returns the end of what it wrote.
char* write_member(const Prefix& member, char* out) {
  char* const end = out + packed_size(member);
  if (!member.base.scope.is_plain()) out = std::ranges::copy(pack_scope(member.base.scope), out).out;
  const bool spelled = member.spelled_length && member.host_bits() == 0;
  *out = static_cast<char>(tag_base(member.base.family) + member.length + (spelled ? 1 : 0));
  store_address(member.base, out + 1);
  return end;
}

inline bool read_plain_member(std::string_view& packed, Prefix& member) {
  if (packed.empty()) return false;
  const unsigned tag = static_cast<unsigned char>(packed.front());
  const Family family = tag < kIpv6TagBase ? Family::kIpv4 : Family::kIpv6;
  const unsigned bits = address_bits(family);
  const unsigned length = tag - tag_base(family);
  if (length > bits + 1 || packed.size() <= bits / 8) return false;
  member.base = load_address(family, &packed[1]);
  member.length = static_cast<std::uint8_t>(std::min(length, bits));
  member.spelled_length = length > bits;
  if (length < bits && (member.base.value() & member.host_mask()) != 0) return false;
  packed.remove_prefix(1 + bits / 8);
  return true;
}

// False at the end of the list or at malformed bytes.
inline bool read_member(std::string_view& packed, Prefix& member) {
  if (read_plain_member(packed, member)) return true;
  std::string_view rest = packed;
  const std::optional<Scope> scope = take_scope(rest);
  if (!scope || scope->is_plain() || !read_plain_member(rest, member)) return false;
  member.base.scope = *scope;
  packed = rest;
  return true;
}

// Halves a prefix until each piece is clear of the holes or inside one. False once `kept` passes the limit.
bool append_remainder(const Prefix& member, std::span<const Prefix> cover, std::size_t limit,
                      MappedPiece mapped, std::vector<Prefix>& kept) {
  std::vector<Prefix> pending = {member};
  while (!pending.empty() && kept.size() <= limit) {
    const Prefix piece = pending.back();
    pending.pop_back();
    const auto holes = overlapping(cover, piece);
    if (holes.empty()) {
      if (mapped == MappedPiece::kKept || !is_mapped(piece.base) || is_mapped(member.base))
        kept.push_back(piece);
    } else if (!holes.front().contains(piece)) {
      const Prefix lower{piece.base, static_cast<std::uint8_t>(piece.length + 1)};
      pending.push_back(
          {Address::of(piece.base.family, lower.last().value() + 1, piece.base.scope), lower.length});
      pending.push_back(lower);
    }
  }
  return kept.size() <= limit;
}

}  // namespace

void append_member(std::string& packed, const Prefix& member) {
  std::array<char, kScopeBytes + 17> bytes{};
  packed.append(bytes.data(), write_member(member, bytes.data()));
}

std::string pack_members(std::span<const Prefix> members) {
  std::size_t size = 0;
  for (const Prefix& member : members) size += packed_size(member);
  std::string packed(size, '\0');
  char* out = packed.data();
  for (const Prefix& member : members) out = write_member(member, out);
  return packed;
}

std::optional<Prefix> take_member(std::string_view& packed) {
  Prefix member;
  return read_member(packed, member) ? std::optional(member) : std::nullopt;
}

std::optional<std::vector<Prefix>> unpack_members(std::string_view packed) {
  std::vector<Prefix> members;
  members.reserve(packed.size() / 5);
  while (!packed.empty()) {
    if (!read_member(packed, members.emplace_back())) return std::nullopt;
  }
  return members;
}

std::size_t weight_of(std::span<const Prefix> members) {
  std::size_t weight = 0;
  for (const Prefix& member : members) weight += table_weight(member);
  return weight;
}

std::vector<Prefix> cover_of(std::vector<Prefix> members) {
  // An edited list is mostly a sorted one with a few members appended.
  const auto unsorted = std::ranges::is_sorted_until(members);
  std::sort(unsorted, members.end());
  std::vector<Prefix> cover(members.size());
  std::merge(members.begin(), unsorted, unsorted, members.end(), cover.begin());

  std::size_t kept = 0;
  for (const Prefix& member : cover) {
    if (kept == 0 || !cover[kept - 1].contains(member)) cover[kept++] = member;
  }
  cover.resize(kept);
  return cover;
}

std::span<const Prefix> overlapping(std::span<const Prefix> cover, const Prefix& prefix) {
  const auto first = std::ranges::lower_bound(cover, prefix.base, {}, &Prefix::last);
  return {first, std::ranges::upper_bound(first, cover.end(), prefix.last(), {}, &Prefix::base)};
}

bool intersect(std::span<const Prefix> cover, std::span<const Prefix> other) {
  if (other.size() < cover.size()) std::swap(cover, other);
  return std::ranges::any_of(cover,
                             [&](const Prefix& member) { return !overlapping(other, member).empty(); });
}

std::optional<std::vector<Prefix>> cut_out(std::span<const Prefix> members, std::span<const Prefix> holes,
                                           std::size_t limit, MappedPiece mapped) {
  std::vector<bool> is_holed;
  std::vector<Prefix> holed;
  for (const Prefix& member : members) {
    is_holed.push_back(!overlapping(holes, member).empty());
    if (is_holed.back()) holed.push_back(member);
  }
  // Only the outermost are cut. What is left of a member inside one is the pieces that lie in it.
  std::vector<Prefix> pieces;
  for (const Prefix& member : cover_of(std::move(holed))) {
    if (!append_remainder(member, holes, limit, mapped, pieces)) return std::nullopt;
  }
  std::vector<Prefix> kept;
  kept.reserve(members.size());
  for (std::size_t i = 0; i < members.size(); ++i) {
    const std::span<const Prefix> rest =
        is_holed[i] ? overlapping(pieces, members[i]) : members.subspan(i, 1);
    if (kept.size() + rest.size() > limit) return std::nullopt;
    kept.insert(kept.end(), rest.begin(), rest.end());
  }
  return kept;
}

}  // namespace tidegate
