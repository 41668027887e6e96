#include "session/ladder_keeper.h"

#include <algorithm>

#include "ledger/shares.h"

namespace tidegate {

void LadderKeeper::set_region(Instant now, const Region& region) {
  ladder_.even = even_share(region);
  alone_ = alone_share(region);
  ladder_.min_cap = std::min(region.min_cap, region.coming_limits().min_cap);
  for (ShardId shard = 0; shard < owners_.size(); ++shard) {
    owners_[shard].even = std::min(owners_[shard].even, ladder_.even);
    owners_[shard].alone = std::min(owners_[shard].alone, alone_);
    // A lower default is safe at once. A higher one must come from the owner.
    if (gates_.default_slice(shard) > default_slice(region))
      gates_.set_default_slice(now, shard, default_slice(region), now);
  }
  update(now);
}

void LadderKeeper::set_terms(Instant now, const LeaseTerms& terms) {
  terms_ = terms;
  update(now);
}

void LadderKeeper::meet_owner(Instant now, ShardId shard) {
  if (held_lease_ != terms_.lease) {
    // Any owner may have taken back anything of the old lease, and the new one covers all shards at once.
    forfeit(now);
    held_lease_ = terms_.lease;
  }
  // An earlier owner may have given that part to others, and this one would confirm it.
  gates_.forfeit_lapsed(now, shard);
  agree_on_roster(now, shard);
}

void LadderKeeper::agree_on_roster(Instant now, ShardId shard) {
  owners_[shard].even = ladder_.even;
  owners_[shard].alone = alone_;
  update(now);
}

void LadderKeeper::confirm_short_lease(Instant now, ShardId shard, std::uint64_t short_lease) {
  if (short_lease != terms_.short_lease) return;
  owners_[shard].short_lease = terms_.short_lease;
  update(now);
}

bool LadderKeeper::is_welcomed_by_all() const {
  return std::ranges::all_of(owners_, &OwnersView::has_welcomed);
}

void LadderKeeper::leave(Instant now) {
  leaving_ = true;
  forfeit(now);
  update(now);
}

void LadderKeeper::forfeit(Instant now) {
  gates_.forfeit(now);
  for (OwnersView& owner : owners_) owner.has_welcomed = false;
}

void LadderKeeper::update(Instant now) {
  if (terms_.lease == held_lease_) {
    ladder_.lease_until = terms_.lease_until;
    ladder_.grace_until = terms_.lease_until + kGraceLength;
  }
  const auto has_confirmed = [&](const OwnersView& owner) { return owner.short_lease == terms_.short_lease; };
  if (std::ranges::all_of(owners_, has_confirmed)) ladder_.short_lease_until = terms_.short_lease_until;
  ladder_.grace_share = std::ranges::min(owners_, {}, &OwnersView::even).even;
  ladder_.alone = std::ranges::min(owners_, {}, &OwnersView::alone).alone;
  ladder_.vouched_until = terms_.vouched_until;
  ladder_.headless_until = terms_.headless_until;
  ladder_.keeps_slices = terms_.keeps_slices;
  gates_.set_ladder(now, leaving_ ? Ladder{} : ladder_);
}

}  // namespace tidegate
