#include "lease/election/owner_watch.h"

#include <algorithm>

#include "lease/stamper.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// A longer stall unseats an owner anyway, and more patience would only keep the pools still for longer.
[[nodiscard]] bool is_worth_waiting_out(Duration stall) { return stall < kMostPatience + kRollCallGap; }

}  // namespace

OwnerWatch::OwnerWatch(Instant now, ShardSet all)
    : all_(all),
      offices_{{.shards = all, .since = kLongAgo, .quiet_since = now, .called_at = now}},
      last_step_(now),
      longest_gap_(now, 5ms) {}

// When a whole host stalls, the owners have not had their turn yet either.
void OwnerWatch::step(Instant now) {
  const Duration stall = now - std::exchange(last_step_, now);
  if (stall <= 2 * kRollCallGap) return;
  for (Office& office : offices_) {
    office.quiet_since = std::min(now, office.quiet_since + stall);
    office.called_at = std::min(now, office.called_at + stall);
  }
  if (is_worth_waiting_out(stall)) note_gap(now, stall);
}

void OwnerWatch::set_ballots(Instant now, const Ballots& promised, bool open) {
  if (promised == promised_) return;
  promised_ = promised;
  std::vector<Office> next;
  for (const auto& [ballot, shards] : promised) {
    if ((shards & all_).any()) next.push_back(follow(now, ballot, shards & all_, open));
  }
  if (const ShardSet rest = all_ & ~promised.above(0); rest.any()) next.push_back(follow(now, 0, rest, open));
  offices_ = std::move(next);
}

Office OwnerWatch::follow(Instant now, Ballot ballot, ShardSet shards, bool open) {
  const auto known = std::ranges::find(offices_, ballot, &Office::ballot);
  Office office = known == offices_.end() ? Office{.ballot = ballot} : *known;
  for (const Office& earlier : offices_) {
    const ShardSet taken = earlier.shards & shards;
    if (earlier.ballot == ballot || taken.none()) continue;
    office.since = instant_at_micros(to_micros(now));  // Rounded as a stamp is.
    if (earlier.owner() != office.owner()) note_loss(now, earlier, taken);
    if (known != offices_.end()) continue;
    // A ballot that it learns of while it starts is an old one, whose owner gets no fresh time.
    office.quiet_since = open ? now : earlier.quiet_since;
    office.called_at = open ? now : earlier.called_at;
    if (earlier.owner() != office.owner()) continue;
    office.placement = earlier.placement;
    office.unfit_since = earlier.unfit_since;
    office.leads = earlier.leads;
  }
  office.shards = shards;
  return office;
}

void OwnerWatch::note_loss(Instant now, const Office& office, ShardSet lost) {
  if (!office.in_office || covers(office.vacated | office.offer.shards, lost)) return;
  fallen_.push_back(owner_of(office.ballot));
  if (now - office.quiet_since <= 2 * kRollCallGap) return;
  deposed_ = office.stamp;
  deposed_quiet_since_ = office.quiet_since;
}

void OwnerWatch::on_roll_call(Instant now, const wire::RollCall& call) {
  const auto office = std::ranges::find(offices_, call.ballot(), &Office::ballot);
  // A replay must not keep a dead owner in office. One process makes all of a ballot's stamps.
  if (office == offices_.end() || (office->stamp && !Stamper::is_later(call.stamp(), *office->stamp))) return;
  office->stamp = call.stamp();
  office->called_at = now;
  office->placement = call.placement();
  office->unfit_since = call.placement() == 0 ? std::min(office->unfit_since, now) : kNever;
  office->offer = {allocator_id(static_cast<std::uint16_t>(call.heir() % kMaxNodeIndex)), call.offered()};
  if ((office->vacated & office->shards).none()) office->vacated_at = now;
  office->vacated = call.leaving() ? kEveryShard : ~ShardSet(call.shards());
  if (!call.in_touch()) return;
  if (std::exchange(office->in_office, true)) note_gap(now, now - office->quiet_since);
  office->quiet_since = now;
}

void OwnerWatch::on_presence(Instant now, const wire::Presence& presence) {
  if (!deposed_ || !Stamper::follows(presence.stamp(), *deposed_)) return;
  deposed_.reset();
  if (is_worth_waiting_out(now - deposed_quiet_since_)) note_gap(now, patience(now));
}

void OwnerWatch::note_placement(Instant now, NodeId replica, Placement placement) {
  for (Office& office : offices_) {
    if (office.placement && outdoes(placement, *office.placement)) {
      office.leads.try_emplace(replica, now);
    } else {
      office.leads.erase(replica);
    }
  }
}

// A ballot that is known only by hearsay gets no time: if its replica stands, a majority has its roll calls.
Instant OwnerWatch::vacant_from(Instant now, const Office& office) const {
  if (!office.stamp && office.ballot != 0) return office.called_at;
  return std::min(office.called_at + patience(now),
                  office.quiet_since + (office.in_office ? patience(now) : kOwnerLeaseLength));
}

void OwnerWatch::note_gap(Instant now, Duration gap) {
  longest_gap_.note(now, std::min(gap, kMostPatience / 2));
}

// A takeover makes every server greet the new owner, so a host or a path that is often late earns more time.
Duration OwnerWatch::patience(Instant now) const {
  return std::max(2 * longest_gap_.at(now), kLeastPatience);
}

}  // namespace tidegate::lease
