#include "session/service.h"

#include <algorithm>

#include "base/check.h"
#include "base/roster_key.h"

namespace tidegate {
namespace {

constexpr int kReviewsInMean = 25;
constexpr Duration kStuckAfter = 100ms;

}  // namespace

SliceService::SliceService(NodeId self, Outbox& outbox) : self_(self), outbox_(outbox) {
  own_thread_.emplace(self_, 0, keepers_, outbox_);
  set_shards({});
}

void SliceService::set_shards(ShardMap shards) {
  map_ = shards;
  keepers_.clear();
  records_.assign(shards.count, {});
  for (ShardId shard = 0; shard < shards.count; ++shard)
    keepers_.emplace_back(Shard{shards, shard}, planner_);
}

void SliceService::use_threads(SliceHost& host) {
  host_ = &host;
  ThreadExchange& exchange = exchange_.emplace(host);
  own_thread_.emplace(self_, SliceThread::kRunsNoShards, keepers_, outbox_, &exchange);
  for (SliceThreadId id = 0; id < host.thread_count(); ++id)
    threads_.emplace_back(self_, id, keepers_, host.outbox(id), &exchange);
  times_used_.resize(threads_.size());
  for (ShardKeeper& keeper : keepers_) keeper.mailbox().set_host(&host);
}

void SliceService::post(Instant now, ShardId shard, ShardMailbox::Content content) {
  keepers_[shard].mailbox().post(now, std::move(content));
  own_thread_->enter(now, keepers_[shard]);
}

bool SliceService::set_region(Instant now, const Region& region) {
  const bool same_roster = RosterKey(*region_) == RosterKey(region);
  region_ = std::make_shared<const Region>(region);
  for (ShardId shard = 0; shard < map_.count; ++shard) post(now, shard, region_);
  const bool owns = std::ranges::any_of(records_, [](const Record& record) { return record.ballot != 0; });
  return same_roster || (owns && abandoned().none());
}

// One letter for each shard, as each may have to wake a thread.
void SliceService::set_limits(Instant now, const ShardMailbox::Limits& changes) {
  std::array<ShardMailbox::Limits, kMaxShards> letters;
  for (const auto& change : changes)
    letters[map_.shard_of(cap_id(change.first, Direction::kIngress))].push_back(change);
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    if (!letters[shard].empty()) post(now, shard, std::move(letters[shard]));
  }
}

void SliceService::set_minimums(Instant now, GroupId group, std::span<const Minimum> minimums) {
  if (minimums.empty() && with_minimums_.erase(group) == 0) return;
  if (!minimums.empty()) with_minimums_.insert(group);
  post(now, map_.shard_of(cap_id(group, Direction::kIngress)),
       ShardMailbox::Minimums{group, {minimums.begin(), minimums.end()}});
}

void SliceService::set_owner_lease(Instant now, const OwnerLease& owner_lease) {
  // A silent server's reminder must be on its way before its share goes to others.
  if (host_ != nullptr && !(owner_lease.silences.empty() && owner_lease.short_silences.empty()))
    host_->flush_node();
  const auto shared = std::make_shared<const OwnerLease>(owner_lease);
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    if (!owner_lease.shards[shard]) continue;
    if (std::exchange(records_[shard].ballot, owner_lease.ballot) < owner_lease.ballot) {
      share_reserves(now);
      keepers_[shard].mailbox().post(now, reserves_.of(now, {map_, shard}));
    }
    post(now, shard, shared);
  }
}

ShardSet SliceService::abandoned() const {
  ShardSet shards;
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    const Ballot ballot = records_[shard].ballot;
    shards[shard] = ballot != 0 && keepers_[shard].figures().abandoned.get() == ballot;
  }
  return shards;
}

void SliceService::receive(Instant now, NodeId from, const wire::SliceBundle& bundle) {
  own_thread_->receive(now, from, bundle);
}

void SliceService::tick(Instant now) {
  own_thread_->tick(now);
  if (host_ == nullptr || now < reviewed_at_ + ThreadPlacement::kReviewGap) return;
  measure(now);
  place(now);
}

Instant SliceService::next_deadline() const {
  const Instant review = host_ == nullptr ? kNever : reviewed_at_ + ThreadPlacement::kReviewGap;
  return std::min(review, own_thread_->next_deadline());
}

// A thread's time is divided among its shards by their messages and entries.
void SliceService::measure(Instant now) {
  const double seconds = to_seconds(now - std::exchange(reviewed_at_, now));
  std::vector<double> busy(threads_.size());
  for (SliceThreadId id = 0; id < threads_.size(); ++id) {
    const Duration before = std::exchange(times_used_[id], host_->time_used(id));
    busy[id] = to_seconds(times_used_[id] - before) / seconds;
  }
  std::vector<double> thread_entries(threads_.size());
  std::vector<std::pair<SliceThreadId, double>> shard_entries(map_.count);
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    const ShardKeeper::Figures& figures = keepers_[shard].figures();
    const std::uint64_t total =
        figures.messages.get() + figures.slice_entries.get() + figures.token_entries.get();
    const SliceThreadId thread = keepers_[shard].mailbox().thread();
    const auto entries = static_cast<double>(total - std::exchange(records_[shard].entries, total));
    shard_entries[shard] = {thread, entries};
    thread_entries[thread] += entries;
  }
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    const auto [thread, entries] = shard_entries[shard];
    Record& record = records_[shard];
    record.work = busy[thread] * entries / std::max(thread_entries[thread], 1.0);
    record.busy += (record.work - record.busy) / kReviewsInMean;
  }
  const double receiving = thread_entries[kReceivingThread] == 0 ? busy[kReceivingThread] : 0;
  receiving_load_ += (receiving - receiving_load_) / kReviewsInMean;
}

void SliceService::place(Instant now) {
  std::vector<ThreadPlacement::Shard> shards;
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    const ShardLoad present = load(now, shard);
    // A thread that is stuck would look idle, and be given the others' shards.
    if (present.lag > kStuckAfter) return;
    shards.push_back({present.thread, records_[shard].work, present.owned});
  }
  placement_.review(shards, host_->thread_count(), receiving_load_);
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    if (shards[shard].thread != keepers_[shard].mailbox().thread()) move(now, shard, shards[shard].thread);
  }
}

void SliceService::move(Instant now, ShardId shard, SliceThreadId thread) {
  check(thread < threads_.size(), "a shard moves to a thread that exists");
  post(now, shard, ShardMailbox::Move{thread});
}

ShardLoad SliceService::load(Instant now, ShardId shard) const {
  const ShardMailbox& mailbox = keepers_[shard].mailbox();
  const Instant receiver_due =
      threads_.empty() ? kNever : threads_[kReceivingThread].stalls().next_deadline();
  return {.owned = records_[shard].ballot != 0,
          .thread = mailbox.thread(),
          .busy = records_[shard].busy,
          .lag = now - std::min({now, mailbox.waiting_since(), receiver_due})};
}

Duration SliceService::lag(Instant now) const {
  Duration longest{};
  for (ShardId shard = 0; shard < map_.count; ++shard) longest = std::max(longest, load(now, shard).lag);
  return longest;
}

bool SliceService::allocating() const {
  bool owns = false;
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    if (records_[shard].ballot == 0) continue;
    if (keepers_[shard].figures().open_under.get() != records_[shard].ballot) return false;
    owns = true;
  }
  return owns;
}

SliceService::Overdue SliceService::overdue() const {
  Overdue overdue;
  for (ShardId shard = 0; shard < map_.count; ++shard) {
    if (records_[shard].ballot == 0) continue;
    const Owner::Blame blame = keepers_[shard].figures().blame.get();
    if (blame.has_server) overdue.servers.insert(blame.server);
    overdue.open[shard] = keepers_[shard].figures().open_under.get() == records_[shard].ballot;
    overdue.deaf[shard] = blame.own_paths;
  }
  return overdue;
}

OwnerStats SliceService::stats() const {
  OwnerStats sum;
  for (const ShardKeeper& keeper : keepers_) {
    sum.slice_entries += keeper.figures().slice_entries.get();
    sum.token_entries += keeper.figures().token_entries.get();
  }
  return sum;
}

void SliceService::share_reserves(Instant now) {
  std::vector<KeptReserve> own;
  for (ShardKeeper& keeper : keepers_) keeper.collect_reserves(own);
  reserves_.share(now, *region_, own);
}

void SliceService::collect_stranded(std::vector<Stranded>& stranded) {
  for (ShardKeeper& keeper : keepers_) keeper.collect_stranded(stranded);
}

}  // namespace tidegate
