#include "session/threads/shard_keeper.h"

#include <algorithm>

#include "base/roster_key.h"

namespace tidegate {
namespace {

constexpr std::size_t kMostStranded = 20'000;  // In all shards.

class Nowhere final : public Outbox {
 public:
  void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}
};

}  // namespace

bool ShardKeeper::read_mail(Instant& now, Links& links) {
  now = now_ = std::max(now_, now);
  if (links_ != &links) {
    use(links);
    transit_.reset();
  }
  if (!mailbox_.has_mail()) return true;
  for (const ShardMailbox::Letter& letter : mailbox_.take()) {
    now = now_ = std::max(now_, letter.posted);
    std::visit([&](const auto& content) { take(letter.posted, content); }, letter.content);
  }
  publish();
  if (destination_ == mailbox_.thread()) return true;
  static Nowhere nowhere;
  transit_ = std::make_unique<Links>(NodeId{}, nowhere);
  use(*transit_);
  mailbox_.pass_to(destination_);
  return false;
}

void ShardKeeper::use(Links& links) {
  links_ = &links;
  if (owner_) owner_->move_to(links);
}

void ShardKeeper::take(Instant /*posted*/, const ShardMailbox::Limits& limits) {
  limits_.reserve(Accounts::place_of(shard_.map, kMaxGroups) + 1);  // Moving them would hold up the asks.
  for (const auto& [group, limit] : limits) {
    const GroupId place = Accounts::place_of(shard_.map, group);
    if (place >= limits_.size()) limits_.resize(place + 1);
    if (std::exchange(limits_[place], limit) != limit && owner_)
      owner_->accounts().limits_changed(now_, group);
  }
}

void ShardKeeper::take(Instant /*posted*/, const ShardMailbox::Minimums& minimums) {
  minimums_.set(minimums.group, minimums.all);
}

void ShardKeeper::take(Instant /*posted*/, const std::shared_ptr<const Region>& region) {
  const bool same_roster = RosterKey(*std::exchange(region_, region)) == RosterKey(*region);
  if (same_roster || !owner_ || owner_->follow_roster(now_, *region)) return;
  owner_.reset();
  figures_.abandoned.set(last_ballot_);
}

// Whether the lease was renewed in time depends on when the node knew of it, and not on when it is read here.
void ShardKeeper::take(Instant posted, const std::shared_ptr<const OwnerLease>& owner_lease) {
  if (owner_lease->ballot != last_ballot_ || posted >= until_) owner_.reset();
  if (owner_lease->ballot > last_ballot_ && posted < owner_lease->until) {
    last_ballot_ = owner_lease->ballot;
    owner_ =
        std::make_unique<Owner>(now_, *owner_lease, shard_, *region_, limits_, *links_, stats_, planner_);
    owner_->inherit(now_, std::exchange(inherited_, {}));
    owner_->use(minimums_);
  }
  until_ = owner_lease->until;
  if (owner_) owner_->set_owner_lease(now_, *owner_lease);
}

void ShardKeeper::take(Instant /*posted*/, const ShardMailbox::Reserves& reserves) { inherited_ = reserves; }

void ShardKeeper::take(Instant /*posted*/, const ShardMailbox::Move& move) { destination_ = move.to; }

void ShardKeeper::take(Instant /*posted*/, const OutlineNews& news) {
  if (owner_) owner_->hear(now_, news);
}

void ShardKeeper::receive(NodeId from, const wire::SliceBundle& bundle, const wire::SliceMessage& message) {
  if (!may_act()) return;
  owner_->receive(now_, from, bundle, message);
  figures_.messages.add(1);
}

void ShardKeeper::tick() {
  if (!may_act() || now_ < owner_->next_deadline()) return;
  owner_->tick(now_);
  publish();
}

Instant ShardKeeper::next_deadline() const {
  if (transit_ || mailbox_.has_mail()) return kLongAgo;
  return may_act() ? owner_->next_deadline() : kNever;
}

const Account* ShardKeeper::account(CapId cap) const {
  return may_act() && !mailbox_.has_mail() ? owner_->accounts().find(cap) : nullptr;
}

void ShardKeeper::publish() {
  figures_.open_under.update(owner_ && owner_->is_open() ? last_ballot_ : 0);
  figures_.slice_entries.update(stats_.slice_entries);
  figures_.token_entries.update(stats_.token_entries);
  figures_.blame.update(owner_ ? owner_->blame() : Owner::Blame{});
  if (!owner_) return;
  const Duration debt = owner_->take_needed_token_debt();
  for (Duration known = needed_token_debt_; debt > known;) {
    if (needed_token_debt_.compare_exchange_weak(known, debt)) break;
  }
  if (std::vector<OutlineEntry> entries = owner_->take_outlines(now_); !entries.empty()) {
    const std::scoped_lock lock(lists_mutex_);
    if (outlines_under_.exchange(last_ballot_) != last_ballot_) outlines_.clear();
    std::ranges::move(entries, std::back_inserter(outlines_));
  }
  const std::vector<Stranded> shares = owner_->accounts().take_stranded();
  const std::vector<KeptReserve> reserves = owner_->accounts().take_reserves();
  if (shares.empty() && reserves.empty()) return;
  const std::scoped_lock lock(lists_mutex_);
  for (const KeptReserve& reserve : reserves) reserves_[reserve.key()] = reserve;
  for (const Stranded& share : shares) {
    if (stranded_.size() >= kMostStranded / shard_.map.count) break;
    double& fraction = stranded_[{share.cap, share.server}];
    fraction = std::max(fraction, share.fraction);
  }
}

Duration ShardKeeper::take_needed_token_debt() {
  return needed_token_debt_.load() == 0s ? 0s : needed_token_debt_.exchange(0s);
}

std::vector<OutlineEntry> ShardKeeper::take_outlines(Ballot ballot) {
  if (outlines_under_.load() != ballot) return {};
  const std::scoped_lock lock(lists_mutex_);
  if (!outlines_under_.compare_exchange_strong(ballot, 0)) return {};
  return std::exchange(outlines_, {});
}

void ShardKeeper::collect_reserves(std::vector<KeptReserve>& reserves) {
  std::unique_lock lock(lists_mutex_);
  const auto newest = std::exchange(reserves_, {});
  lock.unlock();
  for (const auto& [key, reserve] : newest) reserves.push_back(reserve);
}

void ShardKeeper::collect_stranded(std::vector<Stranded>& stranded) {
  std::unique_lock lock(lists_mutex_);
  const auto shares = std::exchange(stranded_, {});
  lock.unlock();
  for (const auto& [key, fraction] : shares) stranded.push_back({key.first, key.second, fraction});
}

}  // namespace tidegate
