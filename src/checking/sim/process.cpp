#include "sim/process.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/arena.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "net/frame.h"
#include "sim/slice_entries.h"
#include "wire/streams.h"

namespace tidegate::sim {
namespace {

constexpr std::size_t kIpAndUdpBytes = 28;
constexpr std::uint32_t kMostIdleTicks = 10'000;
constexpr std::size_t kLongestTracedMessage = 2048;
constexpr Duration kStallGap = 1s;
constexpr Duration kLatestOrigin = 1000h;

Clock draw_clock(World& world) {
  const std::int64_t slowest = world.conditions.slowest_clock_ppm;
  const std::int64_t fastest = world.conditions.fastest_clock_ppm;
  const std::array<std::int64_t, 3> drifts{slowest, fastest,
                                           slowest + world.random.below(fastest - slowest + 1)};
  const Instant origin{1h + world.up_to(kLatestOrigin)};
  return {origin, drifts[world.random.below(drifts.size())]};
}

// Without parsing it: the body is the first field, and its number is in the first byte.
bool is_slice_message(const std::string& bytes) {
  return !bytes.empty() &&
         static_cast<unsigned char>(bytes.front()) >> 3U == wire::Envelope::kSliceFieldNumber;
}

}  // namespace

void with_parsed(const std::string& bytes, absl::FunctionRef<void(const wire::Envelope&)> use) {
  alignas(std::max_align_t) std::array<char, 4096> room;
  google::protobuf::Arena arena(room.data(), room.size());
  auto* const message = google::protobuf::Arena::CreateMessage<wire::Envelope>(&arena);
  if (message->ParseFromString(bytes)) use(*message);
}

Process::Process(World& world, Network& network, Identity identity, std::vector<ReplicaEntry> seeds)
    : world_(world), network_(network), identity_(std::move(identity)), seeds_(std::move(seeds)) {
  network_.attach(*this);
  const Conditions& usual = world.conditions;
  const CodeTime& code_time = identity_.name.role == Role::kServer ? usual.server_code : usual.allocator_code;
  if (code_time != CodeTime{}) processor_.emplace(world, code_time);
  if (usual.longest_stall > 0ns) stall_now_and_then();
}

// The auditor is not told, so a stall excuses nothing.
void Process::stall_now_and_then() {
  world_.events.call_after(world_.up_to(2 * kStallGap), [this] {
    stall_now_and_then();
    if (state_ != State::kRunning) return;
    pause();
    stalled_ = true;
    world_.events.call_after(world_.up_to(world_.conditions.longest_stall), [this] {
      if (stalled_) resume();
    });
  });
}

void Process::start() {
  if (stopping_) kill();
  if (state_ != State::kDown) return;
  state_ = State::kRunning;
  clock_ = draw_clock(world_);
  routes_ = {};
  last_senders_.clear();
  routes_changes_ = 0;
  if (world_.conditions.has_two_networks) paths_.emplace(std::bind_front(&Process::send_path_check, this));
  for (const ReplicaEntry& seed : seeds_) add_route(seed.id, seed.address);
  boot(now(), world_.random.next());
  booted_ = true;
  if (companion) companion->boot(now(), world_.random.next());
  finish_step(now());
}

void Process::kill() {
  if (state_ == State::kDown) return;
  state_ = State::kDown;
  stopping_ = false;
  booted_ = false;
  has_been_ready_ = false;
  if (processor_) processor_->clear();
  backlog_.clear();
  backlog_messages_ = 0;
  clock_stopped_at_.reset();
  armed_for_ = kNever;
  ++timer_;
  crash();
  if (companion) companion->crash();
}

void Process::stop() {
  post([this](Instant now) {
    if (!std::exchange(stopping_, true)) begin_stop(now);
  });
}

void Process::pause() {
  stalled_ = false;
  if (state_ == State::kRunning) state_ = State::kPaused;
}

void Process::pause_machine() {
  if (state_ != State::kRunning) return;
  pause();
  clock_stopped_at_ = world_.now();
  reminders_.clear();
}

void Process::resume() {
  if (state_ != State::kPaused) return;
  state_ = State::kRunning;
  backlog_messages_ = 0;
  std::vector<Step> backlog = std::exchange(backlog_, {});
  const std::optional<TrueTime> stopped_at = std::exchange(clock_stopped_at_, std::nullopt);
  // Those of a collector or a starting peer, which have no echo, show a stop only when there are many.
  const bool is_told = std::ranges::any_of(reminders_, [this](const Reminder& waiting) {
    const wire::Reminder& reminder = waiting.message.lease().reminder();
    return reminder.echo() != 0 || reminder.headless() || waiting.from.role == Role::kAllocator ||
           world_.relayed_spells.contains(reminder.spell());
  });
  catching_up_ = stopped_at && (is_told || identity_.name.role == Role::kAllocator ||
                                world_.conditions.clocks_stop_out_of_reach);
  if (catching_up_) {
    world_.trace("{} wakes on a clock that has stood still", identity_.address);
    clock_.leave_out(*stopped_at, world_.now());
  }
  thaw();
  for (Step& step : backlog) post(std::move(step));
  if (std::exchange(catching_up_, false)) post([](Instant) {});
}

void Process::post(Step step) {
  if (state_ == State::kDown) return;
  if (state_ == State::kPaused) return backlog_.push_back(std::move(step));
  const Instant time = now();
  {
    const Stopwatch stopwatch = meter(costs.control_cpu);
    step(time);
  }
  finish_step(time);
}

Processor::Lane Process::lane_of(NodeId from, const std::string& bytes) const {
  if (is_slice_message(bytes)) return Processor::Lane::kOrdinary;
  const bool between_replicas = from.role == Role::kAllocator && identity_.name.role == Role::kAllocator;
  return between_replicas ? Processor::Lane::kReplicas : Processor::Lane::kUrgent;
}

void Process::note_sender(const Identity& sender, std::size_t network) {
  if (paths_ && state_ == State::kRunning) {
    paths_->note_arrival(now(), sender.name, network);
    arm_timer();
  }
  if (sender.name.role != Role::kAllocator) return;
  last_senders_.resize(std::max<std::size_t>(last_senders_.size(), sender.name.index + 1));
  last_senders_[sender.name.index] = {&sender, world_.now()};
}

void Process::deliver(NodeId from, const std::string& bytes) {
  if (is_slice_message(bytes) && steer(from, bytes)) return;
  if (state_ == State::kRunning && processor_) {
    const bool slice = is_slice_message(bytes);
    processor_->add(lane_of(from, bytes), [this, from, bytes, slice] {
      processor_->count_message(slice ? bytes.size() : 0);
      read_message(from, bytes);
    });
  } else {
    read_message(from, bytes);
  }
}

void Process::read_message(NodeId from, const std::string& bytes) {
  if (state_ == State::kRunning) {
    const std::pair message(from, &bytes);
    post([this, &message](Instant now) { handle_message(now, message.first, *message.second); });
  } else if (state_ == State::kPaused && backlog_messages_++ < Processor::kSocketMessages) {
    if (wire::Envelope message;
        clock_stopped_at_ && message.ParseFromString(bytes) && message.lease().has_reminder())
      reminders_.push_back({from, std::move(message)});
    // Reading the backlog takes time too. After a stop of the clock it is read at once, so that the
    // reminders in it come before the next packet.
    post([this, from, bytes](Instant now) {
      processor_ && !catching_up_ ? deliver(from, bytes) : handle_message(now, from, bytes);
    });
  }
}

void Process::handle_message(Instant now, NodeId from, const std::string& bytes) {
  with_parsed(bytes, [&](const wire::Envelope& message) {
    if (paths_ && message.has_path_check()) return paths_->on_check(now, from, message.path_check());
    if (paths_) paths_->note_received(now, from, message);
    if (message.has_telemetry() && companion) return companion->receive(now, from, message.telemetry());
    if (message.has_feed() && world_.now() < feed_lost_until) return;
    if (world_.now() >= log_slow_until || !message.consensus().has_append())
      return receive(now, from, message);
    const Duration delay = std::min(2 * (world_.now() - log_slow_from), log_slow_until - world_.now());
    world_.events.call_after(delay, [this, from, message] {
      post([this, from, message](Instant time) { receive(time, from, message); });
    });
  });
}

void Process::send_on(Processor* processor, NodeId to, const wire::Envelope& message) {
  if (booted_) learn_routes();
  Station* station = route(to);
  // As in Transport::bypass_stream().
  const bool is_request = message.feed().has_delta_request() || message.feed().has_chunk_request();
  if (station == nullptr && is_request && to.role == Role::kAllocator && to.index < last_senders_.size() &&
      world_.now() < last_senders_[to.index].heard_at + 1s)
    station = network_.find(last_senders_[to.index].identity->address);
  if (station == nullptr) return;
  for (const wire::Reminder& relayed : message.lease().relayed_reminders().reminders())
    world_.relayed_spells.insert(relayed.spell());
  if (paths_ && !message.has_path_check() && to != identity_.name) paths_->note_sent(now(), to, message);
  message.SerializeToString(&outgoing_);
  const std::size_t kind =
      (message.has_path_check() ? kMessageKinds.size() : static_cast<std::size_t>(message.body_case())) - 1;
  if (processor != nullptr) processor->count_message(message.has_slice() ? outgoing_.size() : 0);
  ++costs.messages.at(kind);
  costs.bytes.at(kind) += kIpAndUdpBytes + kFrameOverhead + outgoing_.size();
  if (message.has_slice()) count_entries(message.slice(), world_.slice_traffic);
  if (world_.tracing_messages()) {
    world_.trace("{} -> {} {} {}", identity_.address, station->identity().address, kMessageKinds.at(kind),
                 outgoing_.size() > kLongestTracedMessage ? "(long)" : absl::BytesToHexString(outgoing_));
  }
  paths_&& to != identity_.name ? send_by_path(*station, to, message)
                                : network_.send(*this, *station, outgoing_);
}

void Process::send_path_check(NodeId to, const wire::PathCheck& check) {
  wire::Envelope message;
  *message.mutable_path_check() = check;
  send(to, message);
}

// As in Transport::transmit().
void Process::send_by_path(Station& station, NodeId to, const wire::Envelope& message) {
  if (message.has_path_check())
    return network_.send(*this, station, outgoing_, message.path_check().is_on_second() ? 1 : 0);
  const Paths::Choice path = paths_->choice(to);
  if (message.has_feed() || message.has_telemetry() || keeps_its_order(message.consensus()))
    return network_.send(*this, station, outgoing_, path.streams);
  network_.send(*this, station, outgoing_, path.datagrams);
  if (path.copies(message)) network_.send(*this, station, outgoing_, 1 - path.datagrams);
}

void Process::wake(std::uint32_t tag) {
  if (tag != timer_) return;
  const auto fire = [this] {
    armed_for_ = kNever;
    post([this](Instant now) { handle_timer(now); });
  };
  if (!processor_) return fire();
  armed_for_ = kLongAgo;  // It is not set again while it waits for its turn.
  processor_->add(Processor::Lane::kTimer, fire);
}

void Process::handle_timer(Instant now) {
  if (paths_) paths_->tick(now);
  if (next_deadline() > now) return;
  tick(now);
  idle_ticks_ = next_deadline() > now ? 0 : idle_ticks_ + 1;
  check(idle_ticks_ < kMostIdleTicks || processor_, "tick() moves a node's deadline into the future");
}

void Process::finish_step(Instant now) {
  if (state_ == State::kDown) return;  // A step within this one has ended an orderly stop.
  observe(now);
  if (companion) companion->observe(now);
  if (stopping_ && has_stopped(now) && (!companion || companion->may_exit(now))) {
    world_.trace("{} has stopped", identity_.address);
    end_stop(now);
    kill();
  } else {
    arm_timer();
  }
}

void Process::arm_timer() {
  const Instant deadline = wakes_at();
  if (deadline >= armed_for_) return;
  armed_for_ = deadline;
  world_.events.wake_at(firing_time(deadline), *this, ++timer_);
}

TrueTime Process::firing_time(Instant deadline) {
  const TrueTime due = clock_.when(deadline);
  return due + (due > world_.now() ? world_.up_to(world_.conditions.timer_lateness) : 0ns);
}

void Process::report_ready() {
  has_been_ready_ = true;
  if (seated && world_.now() >= 0ns) world_.history.readies.push_back({world_.now(), identity_.seat});
}

void Process::learn_routes() {
  if (std::exchange(routes_changes_, region_changes()) == region_changes()) return;
  for (const RosterEntry& server : region().servers) add_route(server.id, server.address);
  for (const ReplicaEntry& replica : region().replicas) add_route(replica.id, replica.address);
  for (const ReplicaEntry& replica : region().next_replicas) add_route(replica.id, replica.address);
  for (const ReplicaEntry& replica : introduced()) add_route(replica.id, replica.address);
}

void Process::add_route(NodeId node, const std::string& address) {
  std::vector<Station*>& routes = routes_[static_cast<std::size_t>(node.role)];
  routes.resize(std::max<std::size_t>(routes.size(), node.index + 1));
  routes[node.index] = network_.find(address);
}

Station* Process::route(NodeId node) const {
  const std::vector<Station*>& routes = routes_[static_cast<std::size_t>(node.role)];
  return node.index < routes.size() ? routes[node.index] : nullptr;
}

std::vector<NodeId> Process::seed_names() const {
  std::vector<NodeId> names(seeds_.size());
  std::ranges::transform(seeds_, names.begin(), &ReplicaEntry::id);
  return names;
}

}  // namespace tidegate::sim
