#include "allocate/address_sharing.h"

#include <utility>

namespace tidegate {

bool AddressSharing::count(Instant now, ServerIndex server, const AddressList& piece,
                           const ClaimTable& claims) {
  for (const AddressList::Entry& entry : piece.entries) {
    const MemberKey before = std::exchange(last_listed_, entry.key);
    if (before != 0 && before != entry.key) shared_until_ = now + tuning::kAddressMemory;
  }
  if (now >= shared_until_) return false;
  const bool is_first = census_ == nullptr;
  if (is_first) census_ = std::make_unique<Census>();
  const std::optional<Census::Counted> counted =
      census_->count(now, server, piece, fleet_.minimums == nullptr ? nullptr : fleet_.minimums->find(cap_));
  if (!counted) return is_first;
  fleet_.send(now, server, counted->answer);
  return is_first || (counted->is_news && claims.standing(now, server).demand_is_reported);
}

void AddressSharing::describe_claims(Instant now, ClaimTable& claims) {
  if (now >= shared_until_) census_.reset();
  if (census_ != nullptr)
    census_->expire(now, [&](ServerIndex server) { return fleet_.servers[server].reach == Reach::kSilent; });
  for (std::size_t i = 0; i < claims.size(); ++i) {
    Demand& demand = claims[i].demand;
    demand.bands = census_ == nullptr ? std::span<const AddressBand>() : census_->bands_of(claims.server(i));
    demand.guaranteed = census_ == nullptr ? 0 : census_->guaranteed_on(claims.server(i));
  }
}

void AddressSharing::describe_pooled(Instant now, const ClaimTable& claims, bool is_discounted,
                                     Demand& pooled) {
  if (census_ == nullptr) return;
  const auto is_pooled = [&](ServerIndex server) {
    return fleet_.servers[server].reach != Reach::kFar && !claims.standing(now, server).demand_is_reported;
  };
  pooled.guaranteed = census_->guaranteed_on_all(is_pooled);
  pooled.bands = census_->bands_of_all(is_pooled, is_discounted ? std::optional(pooled.rate) : std::nullopt);
}

void AddressSharing::follow(Instant now, Fairness& planned) {
  if (planned == Fairness{}) census_.reset();
  planned.is_shared = planned != Fairness{} && now < shared_until_;
}

}  // namespace tidegate
