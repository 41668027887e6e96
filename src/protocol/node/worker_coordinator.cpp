#include "node/worker_coordinator.h"

#include <algorithm>
#include <bit>

#include "config/tables/update.h"
#include "datapath/exemptions.h"

namespace tidegate {
namespace {

// Workers wake nobody, so the control thread looks this often: while each look finds many requests, while
// they have packets, and otherwise. Waking costs as much as some 30 requests.
constexpr Duration kPressedPoll = 100us;
constexpr std::size_t kManyRequests = 64;
constexpr Duration kBusyPoll = 400us;
constexpr Duration kIdlePoll = 1ms;
constexpr Duration kIdleAfter = 1s;

// From a verdict here to its packet's leaving: the rest of this round, a worker's nap, and its batch.
constexpr Duration kHandOverTime = 5ms;

// A packet that has paid in the kernel is billed as it leaves, within two of the kernel's longest ticks.
constexpr Duration kLongestWayThroughKernel = 20ms;

constexpr std::size_t kRun = 64;
constexpr std::size_t kMostRequestsAtOnce =
    512;  // A round must be short, or its packets look like one train.
constexpr std::size_t kPressingRequests = 4096;

// Later packets wait behind a request even if it is too old to pass, so a round may take more of those.
constexpr std::size_t kMostOverdueRequestsAtOnce = 8192;

// The packet as the policer must see it, to tell its caps' addresses apart.
PacketHeader between_members(const AddressTable& addresses, PacketHeader packet) {
  packet.source = addresses.as_member(packet.source);
  packet.destination = addresses.as_member(packet.destination);
  return packet;
}

}  // namespace

WorkerCoordinator::WorkerCoordinator(Instant now, Policer& policer, const AddressTable& addresses,
                                     const Options& options)
    : policer_(policer),
      addresses_(addresses),
      kernel_(options.lanes.kernel),
      bulletin_(kernel_ == nullptr ? own_bulletin_ : kernel_->bulletin()),
      lanes_(policer.gates(), options.lanes, std::bind_front(&WorkerCoordinator::follow_limits, this)),
      threaded_(options.lanes.threaded),
      replies_(options.workers),
      usage_(policer.gates(), kernel_),
      rests_(kernel_ == nullptr ? 0ms : kLongestWayThroughKernel) {
  // A data plane's flows may outlive this server, or be shared with another, and so may the versions in them.
  bulletin_.table_version = std::max(static_cast<std::uint32_t>(options.seed), 1U);
  for (std::size_t i = 0; i < options.workers; ++i) {
    workers_.push_back(std::make_unique<Worker>(now, lanes_, addresses, bulletin_, options.seed + i,
                                                options.sample_talkers));
    last_batches_.add_worker(workers_.back()->batches_);
    rests_.add_worker(workers_.back()->batches_);
    usage_.add(workers_.back()->outcomes_);
    usage_.add(workers_.back()->policer_.other_end_drops());
    usage_.add_drops(workers_.back()->policer_.drop_marks());
  }
  usage_.add(policer.other_end_drops());
  if (threaded_) policer.set_send_time(kHandOverTime);
}

void WorkerCoordinator::catch_up(Instant now) {
  land(now);
  lanes_.poll(now);
  follow_kernel_queue(now);
}

// A worker's BacklogDebt may be due within one period, so the owner must make room for it at that pace.
void WorkerCoordinator::follow_kernel_queue(Instant now) {
  GateTable& gates = policer_.gates();
  if (kernel_ != nullptr) {
    kernel_->take_second_waits(
        now, [&](CapId cap, double bytes) { gates.queued().note_delayed(gates, cap, bytes); });
    return gates.follow_kernel_queue(now, kernel_->is_held_up(),
                                     [&](CapId cap) { return kernel_->queue_of(cap); });
  }
  constexpr double kPace = 1s / BacklogDebt::kPeriod;
  KernelQueue all{.seconds = kPace * to_seconds(BacklogDebt::kLongestQueue + tuning::kLongestBurst),
                  .drops = true};
  for (const auto& worker : workers_) all.oldest = std::min(all.oldest, worker->backlog_.oldest());
  gates.follow_kernel_queue(now, all.oldest != kNever, [&](CapId cap) {
    KernelQueue queue = all;
    for (const auto& worker : workers_)
      queue.bytes += kPace * static_cast<double>(worker->backlog_.bytes(cap));
    const auto add_own_bytes = [&](GroupId part) {
      for (const auto& worker : workers_)
        queue.own_bytes += static_cast<double>(worker->backlog_.charged(part, direction_of(cap)));
      return false;
    };
    if (all.is_stalled(now)) std::ignore = usage_.any_part(group_of(cap), add_own_bytes);
    return queue;
  });
  if (!all.is_stalled(now)) return;
  for (const auto& worker : workers_) {
    for (const CapId cap : worker->backlog_.take_joined()) {
      for (const GroupId slot : {group_of(cap), gates.limits(group_of(cap)).parent}) {
        if (slot != kNoGroup) gates.queued().note_cut(now, cap_id(slot, direction_of(cap)));
      }
    }
  }
}

void WorkerCoordinator::take_requests(Instant now, OnHold on_hold) {
  served_at_ = now;
  behind_ = false;
  std::size_t backlog = 0;
  for (const auto& worker : workers_) {
    backlog += worker->requests_.read_available() + worker->shadow_packets_.read_available();
    lanes_.note_behind(worker->counters_.behind_at.get());
  }
  many_requests_ = backlog >= kManyRequests;
  lanes_.count_held(now, static_cast<double>(backlog));
  for (std::uint32_t i = 0; i < workers_.size(); ++i) take_requests(now, i, on_hold);
  if (backlog > kPressingRequests && threaded_) lanes_.press(now);
  if (kernel_ != nullptr) {
    if (kernel_->is_crowded()) lanes_.press(now);
    kernel_->take_shadow_packets([&](const ShadowPacket& packet) { measure(now, packet); });
  }
  reply(now);
}

void WorkerCoordinator::take_requests(Instant now, std::uint32_t index, OnHold on_hold) {
  auto& waiting = workers_[index]->requests_;
  policer_.expect_backlog(workers_[index]->counters_.backlog_until.get());
  const std::size_t most = threaded_ ? kMostRequestsAtOnce / workers_.size() : kMaxHeldPackets;
  const std::size_t with_overdue = lanes_.is_pressed() ? kMostOverdueRequestsAtOnce / workers_.size() : most;
  for (std::size_t taken = 0, end = std::min(waiting.read_available(), with_overdue); taken < end; ++taken) {
    if (taken >= most && now - waiting.front().at <= tuning::kLongestHold) break;
    Worker::Request request;
    waiting.pop(request);
    note_overflows(now, request.overflowed);
    // Order is kept only between the same groups, so a packet whose address has changed group must not leave.
    Charge charge = request.charge;
    if (request.table_version != bulletin_.table_version.load(std::memory_order_relaxed))
      charge = classifier_.charge_of(request.header);
    if (charge.source != request.charge.source || charge.destination != request.charge.destination) {
      answers_.push_back({{index, request.ticket}, Verdict::kDrop, /*is_unjudged=*/true});
      continue;
    }
    Decision decision;
    const PacketHeader packet = between_members(addresses_, request.header);
    if (serves(now)) policer_.admit(now, {&packet, 1}, {&charge, 1}, {&decision, 1}, now - request.at);
    if (decision.verdict != Verdict::kHold) {
      answers_.push_back({{index, request.ticket}, decision.verdict});
      continue;
    }
    if (decision.ticket >= holders_.size()) holders_.resize(decision.ticket + 1);
    holders_[decision.ticket] = {index, request.ticket};
    held_.add(decision.ticket, request.header, charge);
    on_hold(charge);
  }
  behind_ |= waiting.read_available() > most / 2;
  take_shadow_packets(now, *workers_[index], most);
}

void WorkerCoordinator::take_shadow_packets(Instant now, Worker& worker, std::size_t most) {
  ShadowPacket shadow_packet;
  for (std::size_t left = most; left > 0 && worker.shadow_packets_.pop(shadow_packet); --left)
    measure(now, shadow_packet);
  behind_ |= worker.shadow_packets_.read_available() > most / 2;
}

void WorkerCoordinator::measure(Instant now, const ShadowPacket& packet) {
  note_overflows(now, packet.overflowed);
  policer_.measure(now, between_members(addresses_, packet.header), packet.charge);
}

void WorkerCoordinator::note_overflows(Instant now, const Worker::Overflows& overflowed) {
  for (const CapId cap : overflowed) {
    if (cap != 0) lanes_.overflow(now, cap);
  }
}

void WorkerCoordinator::release(Instant now) {
  released_.clear();
  policer_.release(now, released_);
  for (const Decision& decision : released_) {
    held_.remove(decision.ticket);
    Answer& answer = answers_.emplace_back(Answer{holders_[decision.ticket]});
    if (!passes(decision.verdict) || !serves(now)) continue;
    answer.verdict = decision.verdict;
    answer.token_end = policer_.token_end(decision.ticket);
  }
  reply(now);
}

void WorkerCoordinator::admit_here(Instant now, std::span<const PacketHeader> packets,
                                   std::span<Decision> decisions, OnHold on_hold) {
  Worker& worker = *workers_.front();
  for (std::size_t first = 0; first < packets.size(); first += kRun) {
    const std::span run = decisions.subspan(first, std::min(kRun, packets.size() - first));
    // What no release has taken yet is ahead of these packets.
    const bool may_overtake = worker.replies_.read_available() + worker.requests_.read_available() > 0;
    const std::size_t held = worker.held();
    worker.admit(now, packets.subspan(first, run.size()), run);
    if (worker.held() == held && worker.shadow_packets_.read_available() == 0) continue;
    take_requests(now, on_hold);
    if (!may_overtake) worker.take_prompt_replies(run);
  }
}

void WorkerCoordinator::release_here(Instant now, std::vector<Decision>& released, OnHold on_hold) {
  Worker& worker = *workers_.front();
  lanes_.poll(now);
  release(now);
  for (bool again = worker.has_releases() || worker.has_waiters(); again; again = worker.has_releases()) {
    const std::size_t before = released.size();
    released.resize(before + std::min(worker.held(), 4 * kRun));
    released.resize(before + worker.release(now, std::span(released).subspan(before)));
    take_requests(now, on_hold);
  }
}

void WorkerCoordinator::sent_here(Instant now) {
  Worker& worker = *workers_.front();
  worker.sent(now);
  worker.rest();
  catch_up(now);
}

void WorkerCoordinator::reply(Instant now) {
  if (answers_.empty() && !policer_.has_departures()) return;
  const Instant deadline = policer_.flight().slices_deadline();
  if (policer_.has_departures()) {
    if (flying_ == flights_.size()) flights_.emplace_back();
    InFlight& flight = flights_[flying_++];
    policer_.take_off(flight.departure);
    flight.deadline = flight.departure.flight.last_deadline();
    flight.replies.assign(workers_.size(), 0);
    for (const Answer& answer : answers_) {
      ++replies_[answer.holder.worker];
      if (passes(answer.verdict)) flight.replies[answer.holder.worker] = replies_[answer.holder.worker];
    }
  } else {
    for (const Answer& answer : answers_) ++replies_[answer.holder.worker];
  }
  for (const auto& [holder, verdict, is_unjudged, token_end] : answers_)
    workers_[holder.worker]->replies_.push(
        {{verdict, holder.ticket}, is_unjudged, deadline, token_end, lanes_.buckets().revocations(), now});
  answers_.clear();
}

// A worker that stalls holds up only its own flights, and those only until it would have to drop them.
void WorkerCoordinator::land(Instant now) {
  std::size_t kept = 0;
  for (InFlight& flight : std::span(flights_).first(flying_)) {
    Instant left_by = now;
    bool landed = true;
    for (std::size_t i = 0; i < workers_.size() && landed; ++i) {
      if (flight.replies[i] == 0) continue;
      landed = workers_[i]->replies_sent_.load(std::memory_order_acquire) >= flight.replies[i];
      left_by = std::max(left_by, workers_[i]->policer_.worker_credit().landed_at());
    }
    if (landed || now > flight.deadline) {
      policer_.land(flight.departure, left_by);
    } else if (InFlight& place = flights_[kept++]; &place != &flight) {
      std::swap(place, flight);
    }
  }
  flying_ = kept;
}

Instant WorkerCoordinator::next_deadline() const {
  if (!threaded_) {
    const Instant rested = usage_.kept_books().empty() ? kNever : rests_checked_ + kIdlePoll;
    const Worker& worker = *workers_.front();
    const Instant retry = worker.has_waiters() ? served_at_ + kBusyPoll : kNever;
    return worker.has_releases() ? kLongAgo : std::min({lanes_.next_deadline(), rested, retry});
  }
  if (behind_) return served_at_;
  const bool busy = flying_ > 0 || last_packet_of_workers() + kIdleAfter > served_at_;
  const Duration gap = many_requests_ ? kPressedPoll : busy ? kBusyPoll : kIdlePoll;
  return std::min(served_at_ + gap, lanes_.next_deadline());
}

bool WorkerCoordinator::serves(Instant now) const {
  return now < bulletin_.serves_until.get() || bulletin_.is_open(now);
}

void WorkerCoordinator::follow_limits(GroupId slot, const GroupLimits& before) {
  usage_.follow_limits(slot, before);
  follow_exemption(slot);
  if (!lanes_.prepares(slot)) return;
  for (const auto& worker : workers_) worker->outcomes_.populate(cap_id(slot, Direction::kEgress));
}

void WorkerCoordinator::follow_exemption(GroupId slot) {
  const std::uint64_t bit = exempt_bit(slot);
  std::set<GroupId>& slots = exempt_slots_[std::countr_zero(bit)];
  slots.erase(slot);
  if (policer_.gates().limits(slot).mode == Mode::kExempt) slots.insert(slot);
  bulletin_.exempt_slots.update((bulletin_.exempt_slots.get() & ~bit) | (slots.empty() ? 0 : bit));
  // A withheld raise can end a block or begin an exemption, with no change to the table.
  if (classifier_.has_exemptions()) outdate_charges();
}

void WorkerCoordinator::outdate_charges() {
  bulletin_.table_version = std::max(bulletin_.table_version + 1, 1U);
}

void WorkerCoordinator::follow_table(Instant now) {
  outdate_charges();
  for (const Ticket ticket : held_.regrouped(classifier_)) policer_.evict(now, ticket);
}

void WorkerCoordinator::expect_limits(Instant now, GroupId slot, const GroupLimits& limits) {
  const std::uint64_t present = policer_.gates().limits(slot).serial;
  if (limits.serial == present) return;
  if (present != 0) rests_.begin(slot);
  if (limits.serial == 0) return;
  rests_.advance(rests_checked_ = now);
  if (is_resting(slot)) usage_.keep_books(slot);
}

GroupLimits WorkerCoordinator::allowed(GroupId slot, const GroupLimits& limits) const {
  return limits.serial != 0 && usage_.kept_books().contains(slot) ? blocked(limits) : limits;
}

std::vector<GroupId> WorkerCoordinator::take_rested_slots(Instant now) {
  rests_.advance(rests_checked_ = now);
  std::vector<GroupId> slots;
  std::ranges::copy_if(usage_.kept_books(), std::back_inserter(slots),
                       [&](GroupId slot) { return !is_resting(slot); });
  for (const GroupId slot : slots) usage_.close_books(slot);
  return slots;
}

bool WorkerCoordinator::is_resting(GroupId slot) const {
  return rests_.is_resting(slot) || usage_.any_part(slot, [this](GroupId part) {
    return std::ranges::any_of(workers_,
                               [part](const auto& worker) { return worker->backlog_.has_any(part); });
  });
}

void WorkerCoordinator::note_last_batches() {
  outdate_charges();  // So that a batch which is not noted sees that bulletin.
  last_batches_.note_batches();
}

void WorkerCoordinator::collect_usage(Instant now, std::vector<Usage>& usage) {
  usage_.collect(now, usage);
  addresses_.quiescence().reclaim();
}

void WorkerCoordinator::collect_talks(std::vector<Talk>& talks) {
  if (kernel_ != nullptr) kernel_->collect_talks(talks);
  for (const auto& worker : workers_) {
    if (worker->talkers_) worker->talkers_->drain(talks);
  }
}

void WorkerCoordinator::add_counters(ServerCounters& counters) const {
  if (kernel_ != nullptr) {
    const KernelPath::Totals kernel = kernel_->totals();
    counters.unknown_passed_packets += kernel.unknown_passed_packets;
    counters.unknown_passed_bytes += kernel.unknown_passed_bytes;
    counters.unpoliced_packets += kernel.unpoliced_packets;
    counters.unattributed_packets += kernel.unpoliced_packets;
    counters.billing_doubts += kernel.billing_doubts;
  }
  for (const auto& worker : workers_) {
    const Worker::Counters& own = worker->counters_;
    counters.unknown_passed_packets += own.unknown_passed_packets.get();
    counters.unknown_passed_bytes += own.unknown_passed_bytes.get();
    counters.unknown_dropped_packets += own.unknown_dropped_packets.get();
    counters.unknown_dropped_bytes += own.unknown_dropped_bytes.get();
    counters.out_of_service_packets += own.out_of_service_packets.get();
    counters.unpoliced_packets += own.unpoliced_packets.get();
    counters.unattributed_packets += own.unattributed_packets.get();
    counters.billing_doubts += own.billing_doubts.get();
    counters.postponed_bytes += own.postponed_bytes.get();
  }
}

Instant WorkerCoordinator::last_packet() const {
  return std::max(last_packet_of_workers(), kernel_ == nullptr ? kLongAgo : kernel_->totals().last_packet);
}

Instant WorkerCoordinator::last_packet_of_workers() const {
  Instant last = kLongAgo;
  for (const auto& worker : workers_) last = std::max(last, worker->counters_.last_packet.get());
  return last;
}

}  // namespace tidegate
