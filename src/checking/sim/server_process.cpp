#include "sim/server_process.h"

#include <algorithm>
#include <span>
#include <utility>

namespace tidegate::sim {
namespace {

constexpr std::size_t kSocketPackets = 2048;
constexpr std::size_t kBatchPackets = 64;

}  // namespace

ServerProcess::ServerProcess(World& world, Network& network, Identity identity,
                             std::vector<ReplicaEntry> seeds, Observer stepped)
    : Process(world, network, std::move(identity), std::move(seeds)),
      disk(world, [this](Step step) { post(std::move(step)); }),
      stepped_(std::move(stepped)) {}

void ServerProcess::boot(Instant now, std::uint64_t seed) {
  disk.start(seed);
  node_.emplace(now, ServerOptions{.id = identity().name, .seeds = seed_names(), .seed = seed, .disk = disk},
                static_cast<Outbox&>(*this));
}

void ServerProcess::crash() {
  disk.crash();
  node_.reset();
  pause_in_batch_ = false;
  awaits_core_ = false;
  socket_headers_.clear();
  socket_records_.clear();
  batch_.clear();
}

void ServerProcess::receive(Instant now, NodeId from, const wire::Envelope& message) {
  node_->receive(now, from, message);
  release(now);
  send_batch(now);
}

void ServerProcess::tick(Instant now) {
  node_->tick(now);
  release(now);
  send_batch(now);
}

void ServerProcess::offer(std::uint32_t record, const PacketHeader& header) {
  if (state() == State::kDown || socket_records_.size() == kSocketPackets) return;
  socket_headers_.push_back(header);
  socket_records_.push_back(record);
}

void ServerProcess::read_socket() {
  if (processor() == nullptr) return police(socket_records_.size());
  if (std::exchange(awaits_core_, true)) return;
  processor()->add(Processor::Lane::kPackets, [this] {
    awaits_core_ = false;
    const std::size_t count = std::min(kBatchPackets, socket_records_.size());
    processor()->count_packets(count);
    police(count);
    if (state() == State::kRunning && !socket_records_.empty()) read_socket();
  });
}

void ServerProcess::police(std::size_t packets) {
  if (state() != State::kRunning) return;
  const Stopwatch stopwatch = meter(costs.packet_cpu);
  const Instant time = now();
  std::size_t taken = 0;
  while (taken < packets && state() == State::kRunning) {
    const std::size_t count = std::min(kBatchPackets, packets - taken);
    release(time);
    admit(time, taken, count);
    send_batch(time);
    taken += count;
  }
  socket_headers_.erase(socket_headers_.begin(),
                        socket_headers_.begin() + static_cast<std::ptrdiff_t>(taken));
  socket_records_.erase(socket_records_.begin(),
                        socket_records_.begin() + static_cast<std::ptrdiff_t>(taken));
  arm_timer();
}

void ServerProcess::admit(Instant now, std::size_t first, std::size_t count) {
  decisions_.resize(count);
  node_->admit(now, std::span(socket_headers_).subspan(first, count), decisions_);
  for (std::size_t i = 0; i < count; ++i) {
    const Decision decision = decisions_[i];
    const Outgoing packet{socket_records_[first + i], socket_headers_[first + i].markable};
    add_to_batch(packet, decision.verdict);
    if (decision.verdict != Verdict::kHold) continue;
    if (decision.ticket >= held_.size()) held_.resize(decision.ticket + 1);
    held_[decision.ticket] = packet;
  }
}

void ServerProcess::release(Instant now) {
  decisions_.clear();
  node_->release(now, decisions_);
  for (const Decision decision : decisions_) {
    add_to_batch(held_[decision.ticket], decision.verdict);
  }
}

void ServerProcess::add_to_batch(Outgoing packet, Verdict verdict) {
  if (!passes(verdict)) return;
  packet.marked = verdict == Verdict::kMark;
  if (packet.marked && !packet.markable)
    world().report({"mark", fmt::format("{} marked a packet that does not allow it", identity().address),
                    world().now()});
  batch_.push_back(packet);
}

void ServerProcess::send_batch(Instant now) {
  if (batch_.empty()) {
    if (node_) node_->sent(now);
    return;
  }
  if (std::exchange(pause_in_batch_, false)) {
    world().trace("{} freezes with {} packets admitted", identity().address, batch_.size());
    freeze();
    return;
  }
  // Like the daemon, it looks for reminders before it sends, whatever else is still unread.
  if (catching_up()) {
    for (const Reminder& reminder : reminders()) node_->receive(now, reminder.from, reminder.message);
  }
  if (now <= node_->send_deadline()) {
    const auto received_us = static_cast<std::uint32_t>(to_micros(world().now()));
    for (const Outgoing packet : batch_) {
      world().packets[packet.record].received_us = received_us;
      world().marked_packets += packet.marked ? 1 : 0;
      check_order(packet.record);
    }
  }
  batch_.clear();
  node_->sent(now);
}

void ServerProcess::check_order(std::uint32_t record) {
  const std::uint32_t row = world().packets[record].row;
  if (row >= last_sent_.size()) last_sent_.resize(row + 1);
  if (std::exchange(last_sent_[row], record) <= record) return;
  world().report(
      {"order", fmt::format("{} sent a packet of traffic row {} after a later one", identity().address, row),
       world().now()});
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

void ServerProcess::freeze() { pauses_machine_ ? pause_machine() : pause(); }

void ServerProcess::resume() {
  pause_in_batch_ = false;
  Process::resume();
}

// A daemon may have frozen anywhere in its turn, so its packets may come before its messages or after them.
void ServerProcess::thaw() {
  send_batch(now());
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
  std::string text = fmt::format("{}{}{}, lease {:04x}, ballot {:x} of {}, N={}",
                                 to_string(status.lease_state), status.vouched ? ", vouched for" : "",
                                 status.ready ? "" : ", not ready", terms.lease & 0xffffU, terms.ballot,
                                 to_string(owner_of(terms.ballot)), region().servers.size());
  if (text == traced_state_) return;
  world().trace("{} is {}, at version {}", identity().address, text, status.applied_version);
  traced_state_ = std::move(text);
}

}  // namespace tidegate::sim
