#include "daemon/attach/tap_port.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "net/clock.h"

namespace tidegate::attach {
namespace {

constexpr std::size_t kMostRead = 32;       // From each TAP, in one batch.
constexpr std::size_t kMostReleased = 256;  // More than a batch can add, so that every line gets shorter.
constexpr std::size_t kMostQueuedBytes = std::size_t{64} << 20U;  // 20 ms of more TCP than a thread carries.
constexpr std::size_t kMaxHeldBytes = 2 * (kMostQueuedBytes + tuning::kMostHeldBytes);  // See PacketBytes.
static_assert(kMostReleased < kReleases);

// The control thread wakes nobody, so this thread looks for the verdicts on held packets this often.
constexpr Duration kReleasePoll = 200us;
constexpr Duration kLossCheckGap = 50ms;
constexpr Duration kDeviceCheckGap = 100ms;

// TAPs that have not been empty for this long get more than this thread can carry.
constexpr Duration kCrowdedAfter = 20ms;

// A packet reaches its hook inside the call that writes it, unless the kernel steers it to another core.
constexpr Duration kLongestReturn = 10ms;
constexpr Duration kReturnPoll = 20us;

// As for the control thread's health. That turns every 10 ms or sooner.
constexpr Duration kHangsAfter = 1s;
constexpr Duration kLongestCountedTurn = 20ms;

// The header names only the member's end.
Address& member_of(TakenPacket& packet) {
  return packet.origin.toll.direction == Direction::kEgress ? packet.header.source
                                                            : packet.header.destination;
}

CapId cap_of(const Charge& charge, Direction direction) {
  const GroupId slot = direction == Direction::kEgress ? charge.source : charge.destination;
  return slot == kNoGroup ? 0 : cap_id(slot, direction);
}

Charge charge_of_both_ends(Worker& worker, TakenPacket& packet) {
  PacketHeader ends{packet.peer, packet.peer};
  (packet.origin.toll.direction == Direction::kEgress ? ends.source : ends.destination) = member_of(packet);
  Charge charge;
  worker.classify({&ends, 1}, {&charge, 1});
  return charge;
}

bool is_exempt(Worker& worker, TakenPacket& packet) {
  return worker.has_exemptions() &&
         cap_of(charge_of_both_ends(worker, packet), packet.origin.toll.direction) == 0;
}

// Waits for the kernel's word on a packet. Without one by the deadline, it sees to it that the packet is
// dropped.
bool has_passed(Release& release) {
  while (release.state == Release::kPending && local_now() < release.deadline)
    std::this_thread::sleep_for(kReturnPoll);
  std::uint32_t state = Release::kPending;
  release.state.compare_exchange_strong(state, Release::kDropped);
  return state == Release::kPassed;
}

// Later packets follow it only under the cap that the kernel found, so they may have passed it since.
bool has_changed_cap(const TakenPacket& packet, const Charge& charge) {
  return packet.cap != 0 && packet.cap != cap_of(charge, packet.origin.toll.direction);
}

}  // namespace

TapPort::TapPort(Taps& taps, ServerHost& host, KernelCores& kernel)
    : taps_(taps),
      host_(host),
      kernel_(kernel),
      worker_(host.node().worker(taps_.thread())),
      counters_(host.counters(taps_.thread())),
      thread_(std::bind_front(&TapPort::run, this)) {}

void TapPort::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "packets");
  worker_.promise_batches();
  worker_.hold_up_to(kMostQueuedBytes);
  Instant emptied_at = local_now();
  Instant next_loss_check = kLongAgo;
  Instant next_device_check = kLongAgo;
  Instant next_clock_check = kLongAgo;
  while (!stop.stop_requested()) {
    has_turned_.store(true, std::memory_order_relaxed);
    if (host_.reminders().nap_if_in_doubt()) continue;
    // A batch of their own, so that new packets do not share the short deadline of their tokens.
    release(local_now());
    send();

    const bool emptied = taps_.read(kMostRead, arrived_);
    const Instant now = local_now();
    if (emptied) emptied_at = now;
    kernel_.set_crowded(taps_.thread(), now > emptied_at + kCrowdedAfter);
    if (emptied && now >= next_loss_check) {
      counters_.overflowed.add(taps_.forget_lost());
      next_loss_check = now + kLossCheckGap;
    }
    if (now >= next_clock_check) {
      kernel_.follow_clock();
      next_clock_check = now + Worker::kIdleBatchGap;
    }
    admit(now);
    send();
    if (now >= next_device_check) {
      restore_taps();
      next_device_check = now + kDeviceCheckGap;
    }
    if (emptied && !worker_.has_releases()) sleep();
  }
  worker_.rest();
}

bool TapPort::hangs(Instant now) {
  const Instant since = std::max(std::exchange(asked_at_, now), now - kLongestCountedTurn);
  silence_ = has_turned_.exchange(false, std::memory_order_relaxed) ? 0s : silence_ + (now - since);
  return silence_ >= kHangsAfter;
}

void TapPort::restore_taps() {
  const absl::Status status = taps_.restore();
  if (is_whole_.exchange(status.ok()) && !status.ok()) spdlog::error("{}", message_of(status));
}

// The worker does not know the peer, and the exemption may be over by the packet's turn.
void TapPort::forget_exempt() {
  for (TakenPacket& packet : held_) {
    if (!packet.bytes.empty() && is_exempt(worker_, packet))
      held_bytes_ -= std::exchange(packet.bytes, {}).room();
  }
}

void TapPort::release(Instant now) {
  if (const std::uint32_t version = worker_.table_version();
      std::exchange(table_version_, version) != version && worker_.has_exemptions())
    forget_exempt();
  decisions_.resize(std::min(worker_.held(), kMostReleased));
  decisions_.resize(worker_.release(now, decisions_));
  for (const Decision& decision : decisions_) {
    TakenPacket& packet = held_[decision.ticket];
    held_bytes_ -= packet.bytes.room();
    if (is_exempt(worker_, packet)) packet.bytes = {};  // Later ones may have passed it since.
    carry_out(std::move(packet), decision);
  }
}

void TapPort::admit(Instant now) {
  counters_.received.add(arrived_.size());
  std::erase_if(arrived_, std::bind_front(&TapPort::joins_first_copy, this));
  headers_.clear();
  for (TakenPacket& packet : arrived_) {
    if (is_exempt(worker_, packet)) member_of(packet) = kNoAddress;
    taps_.take_on_debt(packet);
    headers_.push_back(packet.header);
  }
  decisions_.resize(headers_.size());
  worker_.admit(now, headers_, decisions_);
  for (std::size_t i = 0; i < arrived_.size(); ++i) carry_out(std::move(arrived_[i]), decisions_[i]);
  arrived_.clear();
}

void TapPort::keep(TakenPacket& packet) {
  if (held_bytes_ + packet.bytes.room() > kMaxHeldBytes) packet.bytes = {};
  held_bytes_ += packet.bytes.room();
}

// A copy that comes long after the first has gone pays for itself.
bool TapPort::joins_first_copy(TakenPacket& packet) {
  if (packet.flood == 0) return false;
  if (const Fate& fate = fate_of(packet);
      fate.flood == packet.flood && local_now() < fate.at + kLossCheckGap) {
    share_fate(packet, fate);
    return true;
  }
  const auto [others, is_first] = copies_.try_emplace(packet.flood);
  if (is_first) return false;
  keep(packet);
  others->second.push_back(std::move(packet));
  return true;
}

void TapPort::share_fate(TakenPacket& copy, const Fate& fate) {
  if (fate.has_passed && !copy.bytes.empty())
    has_passed(taps_.write_copy(copy, fate.marks_congestion, local_now() + kLongestReturn));
  taps_.finish(copy);
}

// Without a Release, the first has been dropped.
void TapPort::end_copies(const TakenPacket& first, Release* release) {
  if (first.flood == 0) return;
  Fate& fate = fate_of(first) = {.flood = first.flood, .at = local_now()};
  if (release != nullptr) {
    fate.marks_congestion = release->marks_congestion;
    fate.has_passed = has_passed(*release);
  }
  const auto others = copies_.extract(first.flood);
  for (TakenPacket& copy : others.mapped()) {
    held_bytes_ -= copy.bytes.room();
    share_fate(copy, fate);
  }
}

void TapPort::carry_out(TakenPacket packet, Decision decision) {
  if (decision.verdict != Verdict::kHold) taps_.settle_debt(packet, passes(decision.verdict));
  if (decision.verdict == Verdict::kDrop) {
    if (const Toll toll = packet.origin.toll; toll.costs_other_end())
      worker_.count_refused_for(packet.peer, packet.header, toll.direction);
    end_copies(packet, nullptr);
    return taps_.finish(packet);
  }
  if (passes(decision.verdict))
    return leaving_.push_back({std::move(packet), decision.verdict == Verdict::kMark});
  keep(packet);
  if (decision.ticket >= held_.size()) held_.resize(decision.ticket + 1);
  held_[decision.ticket] = std::move(packet);
}

Instant TapPort::deadline_of(const TakenPacket& packet) {
  const auto wait = [&](Instant until) { return host_.reminders().sleep_until_read(until); };
  const Instant deadline = worker_.send_deadline(wait);
  const Instant now = local_now();
  const Instant latest = now + kLongestReturn;
  return deadline >= latest || worker_.may_leave_late(now, packet.header, wait) ? latest : deadline;
}

// The kernel bills a packet as it crosses its port, so the worker bills only what the kernel cannot.
void TapPort::write(Leaving& leaving, const Charge& charge) {
  const CapId cap = cap_of(charge, leaving.packet.origin.toll.direction);
  leaving.is_billed_here = !kernel_.knows(cap);
  leaving.release = &taps_.write(leaving.packet, leaving.is_billed_here ? kUnpagedCap : cap,
                                 leaving.marks_congestion, deadline_of(leaving.packet));
}

// Only a packet with a receipt names the cap that it has paid.
void TapPort::note_wait(TakenPacket& packet, const Release& release) {
  Origin& origin = packet.origin;
  if (release.left_at == origin.tick || !kernel_.comes_second(origin.toll)) return;
  const Direction end = opposite(origin.toll.direction);
  const CapId first =
      origin.paid.at(end) != 0 ? origin.paid.at(end) : cap_of(charge_of_both_ends(worker_, packet), end);
  if (first == 0) return;
  for (const CapId cap : {first, kernel_.pages().parent_of(first)}) {
    if (cap != 0)
      kernel_.second_waits().add(local_now(), cap, origin.tick, release.left_at, packet.header.length);
  }
}

void TapPort::send() {
  for (Leaving& leaving : leaving_) {
    const Charge charge = leaving.charge = worker_.postpone(leaving.packet.header);
    if (!leaving.packet.bytes.empty() && !has_changed_cap(leaving.packet, charge)) write(leaving, charge);
    end_copies(leaving.packet, leaving.release);
  }
  for (Leaving& leaving : leaving_) {
    const bool has_left = leaving.release != nullptr && has_passed(*leaving.release);
    (has_left ? counters_.forwarded : counters_.cancelled).add(1);
    if (has_left) note_wait(leaving.packet, *leaving.release);
    const bool is_kernels = has_left && !leaving.is_billed_here;
    worker_.settle(is_kernels ? Charge{kNoGroup, kNoGroup, leaving.charge.length} : leaving.charge, has_left);
    taps_.finish(leaving.packet);
  }
  leaving_.clear();
  worker_.sent(local_now());
}

void TapPort::sleep() {
  worker_.rest();
  std::array<pollfd, kTaps> inputs{};
  std::ranges::transform(taps_.descriptors(), inputs.begin(),
                         [](const Fd& tap) { return pollfd{.fd = tap.get(), .events = POLLIN}; });
  const timespec timeout = to_timespec(worker_.held() > 0 ? kReleasePoll : Worker::kIdleBatchGap);
  ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
}

}  // namespace tidegate::attach
