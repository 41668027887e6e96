#include "sim/server_process.h"

#include <algorithm>
#include <span>
#include <utility>

#include "node/worker.h"

namespace tidegate::sim {
namespace {

constexpr std::size_t kBatchPackets = 64;

// A worker follows the manual's loop.
constexpr std::size_t kReleaseRoom = 256;
constexpr Duration kReleasePoll = 200us;
constexpr double kStallChance = 0.001;

}  // namespace

ServerProcess::ServerProcess(World& world, Network& network, Identity identity,
                             std::vector<ReplicaEntry> seeds, Observer stepped)
    : Process(world, network, std::move(identity), std::move(seeds)),
      disk(world, [this](Step step) { post(std::move(step)); }),
      stepped_(std::move(stepped)) {
  while (threads_.size() < std::max<std::size_t>(1, world.conditions.workers.count))
    threads_.push_back({Core(world, this->identity().address)});
}

void ServerProcess::boot(Instant now, std::uint64_t seed) {
  disk.start(seed);
  const Workers& workers = world().conditions.workers;
  // Only the pages that it uses are ever touched.
  if (world().conditions.keeps_estates) estate_.reset(static_cast<Estate*>(calloc(1, sizeof(Estate))), free);
  node_.emplace(now,
                ServerOptions{.id = identity().name,
                              .seeds = seed_names(),
                              .seed = seed,
                              .disk = disk,
                              .workers = workers.count,
                              .never_hold = workers.never_hold,
                              .estate = estate_.get(),
                              .shards = world().conditions.shards},
                static_cast<Outbox&>(*this));
  if (const auto handover = std::exchange(handover_, std::nullopt))
    node_->inherit(now, *handover, world().now() - stopped_at_);
}

void ServerProcess::end_stop(Instant now) {
  handover_ = node_->hand_over(now);
  if (handover_) world().trace("{} leaves a handover", identity().address);
  stopped_at_ = world().now();
}

void ServerProcess::leave_will() {
  const Will will = read_will(now(), *estate_, [this](CapId cap) { return &node_->bucket(cap); });
  handover_ = will.handover ? will.handover : will.table_word;
  stopped_at_ = world().now();
}

void ServerProcess::crash() {
  disk.crash();
  node_.reset();
  pause_in_batch_ = false;
  awaits_core_ = in_doubt_ = false;
  ++crashes_;
  for (Thread& thread : threads_) {
    thread.core.crash();
    thread.is_sending = thread.is_frozen = thread.will_poll = false;
  }
}

void ServerProcess::receive(Instant now, NodeId from, const wire::Envelope& message) {
  take_message(now, from, message);
  if (world().conditions.read_gap > 0s) call_after(0s, [this] { read_socket(); });
  if (has_workers()) return;
  release(now);
  send_batch(now);
}

void ServerProcess::take_message(Instant now, NodeId from, const wire::Envelope& message) {
  node_->receive(now, from, message);
  if (node_->doubts_clock() && !std::exchange(in_doubt_, true)) follow_doubt();
}

void ServerProcess::tick(Instant now) {
  node_->tick(now);
  if (has_workers()) return;
  release(now);
  send_batch(now);
}

void ServerProcess::offer(std::uint32_t record, const PacketHeader& header) {
  const std::uint32_t flow =
      world().conditions.workers.row_is_one_flow ? world().packets[record].row : record * 0x9e37'79b1U >> 16U;
  if (state() != State::kDown) threads_[flow % threads_.size()].core.offer(record, header);
}

void ServerProcess::notice_packets() {
  const Duration wait = next_waking(world().now()) - world().now();
  if (wait == 0s) return read_socket();
  if (std::exchange(will_read_, true)) return;
  world().events.call_after(wait, [this] {
    will_read_ = false;
    notice_packets();
  });
}

TrueTime ServerProcess::firing_time(Instant deadline) {
  const TrueTime due = Process::firing_time(deadline);
  return due <= world().now() ? due : next_waking(due);
}

TrueTime ServerProcess::next_waking(TrueTime from) const {
  const Duration gap = world().conditions.read_gap;
  return gap == 0s ? from : from + (gap - (from - read_at_) % gap) % gap;
}

void ServerProcess::read_socket() {
  if (in_doubt_) return;
  read_at_ = world().now();
  if (has_workers()) {
    for (std::size_t index = 0; index < threads_.size(); ++index) {
      if (threads_[index].core.unread() > 0 || !threads_[index].will_poll) begin_batch(index);
    }
    return;
  }
  const Core& core = threads_[0].core;
  if (processor() == nullptr) return police(core.unread());
  if (std::exchange(awaits_core_, true)) return;
  processor()->add(Processor::Lane::kPackets, [this, &core] {
    awaits_core_ = false;
    const std::size_t count = std::min(kBatchPackets, core.unread());
    processor()->count_packets(count);
    police(count);
    if (state() == State::kRunning && core.unread() > 0) read_socket();
  });
}

void ServerProcess::police(std::size_t packets) {
  if (state() != State::kRunning) return;
  const Stopwatch stopwatch = meter(costs.packet_cpu);
  const Instant time = now();
  while (packets > 0 && state() == State::kRunning) {
    const std::size_t count = std::min(kBatchPackets, packets);
    release(time);
    threads_[0].core.admit(count,
                           [&](auto headers, auto decisions) { node_->admit(time, headers, decisions); });
    send_batch(time);
    packets -= count;
  }
  arm_timer();
}

void ServerProcess::release(Instant now) {
  if (in_doubt_) return;
  decisions_.clear();
  node_->release(now, decisions_);
  threads_[0].core.release(decisions_);
}

void ServerProcess::send_batch(Instant now) {
  if (!node_ || freezes_with(threads_[0].core)) return;
  send_batch(now, 0);
  node_->sent(now);
}

void ServerProcess::begin_batch(std::size_t index) {
  Thread& thread = threads_[index];
  if (state() != State::kRunning || thread.is_sending || in_doubt_) return;
  Worker& worker = node_->worker(index);
  if (thread.core.unread() == 0 && worker.held() == 0) return;
  const Instant time = now();
  {
    const Stopwatch stopwatch = meter(costs.packet_cpu);
    decisions_.resize(std::min(worker.held(), kReleaseRoom));
    decisions_.resize(worker.release(time, decisions_));
    thread.core.release(decisions_);
    const std::size_t held = worker.held();
    costs.packets += thread.core.unread();
    thread.core.admit(thread.core.unread(),
                      [&](auto headers, auto decisions) { worker.admit(time, headers, decisions); });
    costs.held_packets += worker.held() - held;
  }
  thread.is_sending = true;
  if (thread.core.batch_size() == 0 || freezes_with(thread.core)) return end_batch(index);
  const Workers& workers = world().conditions.workers;
  const bool stalls = workers.longest_stall > 0s && world().random.chance(kStallChance);
  call_after(world().up_to(stalls ? workers.longest_stall : workers.longest_send),
             [this, index] { end_batch(index); });
}

void ServerProcess::end_batch(std::size_t index) {
  Thread& thread = threads_[index];
  thread.is_frozen = state() != State::kRunning;
  if (thread.is_frozen) return;
  Worker& worker = node_->worker(index);
  send_batch(now(), index);
  worker.sent(now());
  worker.rest();
  thread.is_sending = false;
  if (thread.core.unread() > 0) return begin_batch(index);
  if (worker.held() == 0 || std::exchange(thread.will_poll, true)) return;
  call_after(kReleasePoll, [this, index] {
    threads_[index].will_poll = false;
    begin_batch(index);
  });
}

void ServerProcess::call_after(Duration span, std::function<void()> step) {
  world().events.call_after(span, [this, crashes = crashes_, step = std::move(step)] {
    if (crashes == crashes_) step();
  });
}

bool ServerProcess::freezes_with(const Core& core) {
  if (core.batch_size() == 0 || !std::exchange(pause_in_batch_, false)) return false;
  world().trace("{} freezes with {} packets admitted", identity().address, core.batch_size());
  freeze();
  return true;
}

void ServerProcess::send_batch(Instant now, std::size_t index) {
  Core& core = threads_[index].core;
  if (core.batch_size() == 0) return;
  // As in the daemon, reminders are read first, whatever else is still unread.
  const auto heed = [&](Instant /*until*/) {
    if (!catching_up()) return true;
    for (const Reminder& reminder : reminders()) take_message(now, reminder.from, reminder.message);
    return !in_doubt_;
  };
  Worker& worker = node_->worker(index);
  if (now >= worker.send_deadline(heed))
    core.keep_in_batch([&](const PacketHeader& header) {
      const bool may_leave = worker.may_leave_late(now, header, heed);
      if (!may_leave) worker.count_unsent(header);
      return may_leave;
    });
  if (processor() != nullptr) processor()->count_forwarded(core.batch_size());
  core.send_batch();
}

void ServerProcess::pause_in_next_batch(Duration patience) {
  pause_in_batch_ = state() == State::kRunning;
  pauses_machine_ = false;
  world().events.call_after(patience, [this] {
    if (std::exchange(pause_in_batch_, false)) freeze();
  });
}

void ServerProcess::pause_machine_in_next_batch(Duration patience) {
  pause_in_next_batch(patience);
  pauses_machine_ = true;
}

void ServerProcess::step_wall_clock() {
  post([this](Instant now) { in_doubt_ = node_->judge_clock(now, true); });
  follow_doubt();
}

// As in the daemon, packets stay unread and held until the step is explained.
void ServerProcess::follow_doubt() {
  if (!in_doubt_) return read_socket();
  call_after(kReleasePoll, [this] {
    post([this](Instant now) { in_doubt_ = node_->judge_clock(now, false); });
    follow_doubt();
  });
}

void ServerProcess::freeze() { pauses_machine_ ? pause_machine() : pause(); }

void ServerProcess::resume() {
  pause_in_batch_ = false;
  Process::resume();
}

// A daemon may have frozen anywhere in its turn, so its packets may come before its messages or after them.
void ServerProcess::thaw() {
  if (!has_workers()) send_batch(now());
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    if (threads_[index].is_frozen) end_batch(index);
  }
  if (world().random.chance(0.5)) read_socket();
  world().events.call_after(0ns, [this] { read_socket(); });
}

void ServerProcess::observe(Instant now) {
  if (!has_been_ready() && node_->ready(now)) report_ready();
  if (world().tracing()) trace_state(now);
  if (!catching_up()) stepped_(*this);
}

void ServerProcess::trace_state(Instant now) {
  const ServerStatus status = node_->status(now);
  const LeaseTerms& terms = node_->terms();
  std::string owners;
  for (const OwnerRoute& route : terms.owners)
    owners += fmt::format(", ballot {:x} of {}", route.ballot, to_string(owner_of(route.ballot)));
  std::string text = fmt::format("{}{}{}, lease {:04x}{}, N={}", to_string(status.lease_state),
                                 status.vouched ? ", vouched for" : "", status.ready ? "" : ", not ready",
                                 terms.lease & 0xffffU, owners, region().servers.size());
  if (text == traced_state_) return;
  world().trace("{} is {}, at version {}", identity().address, text, status.applied_version);
  traced_state_ = std::move(text);
}

}  // namespace tidegate::sim
