#include "allocate/adviser.h"

#include <utility>

namespace tidegate {

void Adviser::follow(Instant now, const Plan& plan, ClaimTable& claims, const Ledger& ledger) {
  if (is_news(now, plan.fairness)) {
    changed_at_ = now;
    const bool was_shared = std::exchange(cap_.fairness, plan.fairness).is_shared;
    last_version_ = last_version_ % (kStaleFairness - 1) + 1;
    version_ = cap_.fairness == Fairness{} ? kNoFairness : last_version_;
    listeners_.follow(plan.load, plan.fairness.is_shared && !was_shared, [&](ServerIndex server) {
      if (fleet_.servers[server].session != 0) tell(now, server, claims.standing(now, server).slice_is_all);
    });
  }
  for (std::size_t i = 0; i < claims.size(); ++i) {
    Claimant& claimant = claims.claimant(i);
    const Share slice = ledger.granted(claims.server(i));
    if (slice == 0) claimant.slice_is_all = false;
    if (claims[i].reach == Reach::kSilent || slice == 0 || claims[i].demand.rate == 0) continue;
    // While a raise waits for other slices' cuts, the pool has nothing to give either.
    const bool is_all =
        plan.slices[i].is_all &&
        (claimant.slice_is_all || slice >= plan.slices[i].share * (1 - tuning::kFinestChange));
    if (claimant.told_version == version_ && claimant.slice_is_all == is_all) continue;
    claimant.told_version = version_;
    claimant.slice_is_all = is_all;
    tell(now, claims.server(i), is_all);
  }
}

void Adviser::note_ask(Instant now, ServerIndex server, FairnessVersion known, bool slice_is_all) {
  // One answer serves all the asks of a frame.
  if (known == version_ || (server == last_answered_ && now == answered_at_)) return;
  last_answered_ = server;
  answered_at_ = now;
  listeners_.add(server);
  tell(now, server, slice_is_all);
}

// New chances go to every server that asks, and stale ones cost little but fairness. So they wait while the
// owner is behind.
bool Adviser::is_news(Instant now, const Fairness& planned) const {
  const Fairness& told = cap_.fairness;
  const bool can_wait = planned.full == told.full && planned.is_shared == told.is_shared &&
                        planned.huge_trains == told.huge_trains &&
                        now < changed_at_ + tuning::kAdviceGapBacklogs * fleet_.backlog;
  return !can_wait && planned.differs_from(told);
}

void Adviser::tell(Instant now, ServerIndex server, bool slice_is_all) {
  fleet_.send(now, server, Advice{cap_.id, version_, cap_.fairness, slice_is_all});
}

}  // namespace tidegate
