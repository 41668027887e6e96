#include "net/notary.h"

#include <algorithm>
#include <set>

namespace tidegate {
namespace {

// Servers are seldom further apart than one whole answer.
constexpr std::size_t kMostSigned = 256;

// About as many as a server keeps deltas for its peers.
constexpr std::size_t kMostKept = 16384;

}  // namespace

// A delta says which version it makes, but a piece does not.
std::vector<Notary::Digest> Notary::digests_of(std::uint32_t region, const wire::FeedMessage& message) {
  std::vector<Digest> digests;
  const auto add = [&](std::string_view label, std::string_view place, std::string_view bytes) {
    Digest& digest = digests.emplace_back();
    text_of(derive({}, label, {big_endian(region), place, bytes})).copy(digest.data(), digest.size());
  };
  for (const std::string& delta : message.deltas().deltas()) add("delta", {}, delta);
  if (const wire::DeltaPiece& piece = message.piece(); message.has_piece()) {
    add("piece",
        big_endian(piece.after() >> 32U) + big_endian(piece.after()) + big_endian(piece.index()) +
            big_endian(piece.count()),
        piece.data());
  }
  return digests;
}

std::vector<Notary::Digest> Notary::split(const std::string& digests) {
  std::vector<Digest> each(digests.size() / sizeof(Digest));
  for (std::size_t i = 0; i < each.size(); ++i)
    digests.copy(each[i].data(), sizeof(Digest), i * sizeof(Digest));
  return each;
}

void Notary::add_to(wire::Envelope& stamp, NodeId to, const wire::FeedMessage& message) {
  if (self_.role == Role::kAllocator) {
    if (askers_[to.index]) sign(message, stamp);
  } else if (to.role == Role::kServer) {
    if (!kept_.empty()) pass_on(message, stamp);
  } else if (!keys_.has_cluster_key()) {
    stamp.add_affidavits();
  }
}

void Notary::sign(const wire::FeedMessage& message, wire::Envelope& stamp) {
  if (!message.has_piece() && message.deltas().deltas().empty()) return;
  if (signed_.size() == kMostSigned) signed_.clear();
  const auto [entry, is_new] = signed_.try_emplace(
      {keys_.fingerprint(0), stamp.region(), message.deltas().after() + message.piece().after(),
       message.has_piece() ? -std::int64_t{message.piece().index()} : message.deltas().deltas_size()});
  if (is_new) {
    std::string& digests = *entry->second.mutable_digests();
    for (const Digest& digest : digests_of(stamp.region(), message))
      digests.append(digest.data(), digest.size());
    entry->second.set_signature(keys_.attest(digests));
  }
  *stamp.add_affidavits() = entry->second;
}

void Notary::pass_on(const wire::FeedMessage& message, wire::Envelope& stamp) const {
  std::set<Shared> added;
  for (const Digest& digest : digests_of(stamp.region(), message)) {
    if (const auto found = kept_.find(digest); found != kept_.end() && added.insert(found->second).second)
      *stamp.add_affidavits() = *found->second;
  }
}

bool Notary::admits(NodeId from, const wire::Envelope& message) {
  if (self_.role == Role::kAllocator) askers_[from.index] = !message.affidavits().empty();
  if (keys_.has_cluster_key()) return true;
  if (from.role == Role::kAllocator) {
    for (const wire::Affidavit& affidavit : message.affidavits()) keep(affidavit);
    return true;
  }
  const std::vector<Digest> digests = digests_of(message.region(), message.feed());
  if (message.affidavits_size() > std::ssize(digests)) return false;
  for (const wire::Affidavit& affidavit : message.affidavits()) {
    if (!keys_.is_attested(affidavit.digests(), affidavit.signature())) return false;
    keep(affidavit);
  }
  return std::ranges::all_of(digests, [&](const Digest& digest) { return kept_.contains(digest); });
}

void Notary::strike_changes(wire::FeedMessage& message) {
  wire::DeltaBatch offer;
  offer.set_after(message.deltas().after() + message.piece().after());
  offer.set_newest(message.deltas().newest() + message.piece().newest());
  *message.mutable_deltas() = std::move(offer);
}

void Notary::keep(wire::Affidavit affidavit) {
  const auto shared = std::make_shared<const wire::Affidavit>(std::move(affidavit));
  for (const Digest& digest : split(shared->digests())) {
    if (kept_.insert_or_assign(digest, shared).second) oldest_first_.push_back(digest);
  }
  for (; oldest_first_.size() > kMostKept; oldest_first_.pop_front()) kept_.erase(oldest_first_.front());
}

}  // namespace tidegate
