#include "slices/token_desk.h"

#include <algorithm>

#include "slices/sitting.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kMaxWaiting = 4096;
constexpr Duration kLongestHandedQueue = 25ms;
constexpr Duration kLongestRoomyHandedQueue = 100ms;  // If either cap has room.

constexpr Duration kFarTokenLife = 50ms;

// Under this load, trains of that size leave pauses that no queue bridges. The desk makes up for them at a
// quicker pace.
constexpr float kPausesBelowLoad = 1.6F;
constexpr double kPausingLump = 0.1;
constexpr double kCatchUpPace = 1.03;

// A cap that has been full is not taken to have room in each pause: the guard would turn that lead into a
// hole.
constexpr Duration kFullMemory = 1500ms;

// How far ahead of its share the desk may run.
constexpr Duration kFullDepth = 6ms;
constexpr Duration kRoomyDepth = 25ms;

[[nodiscard]] Instant horizon(Instant now, const Peers& peers) {
  return std::min(now + kLongestTokenDebt, peers.vouched_until);
}

}  // namespace

double TokenDesk::least_rate() const {
  return static_cast<double>(waiting_bytes_ - overflow_bytes_) / to_seconds(kLongestHold);
}

Instant TokenDesk::busy_until() const {
  if (share() == 0) return kLongAgo;
  return paced_until_ + std::min(manner_.patience + manner_.lag, from_seconds(seconds_for(waiting_bytes_)));
}

double TokenDesk::seconds_for(std::uint64_t bytes) const {
  return static_cast<double>(bytes) / std::max(1.0, bytes_per_second(share(), manner_.cap));
}

Share TokenDesk::share_wanted(Rate cap) const {
  constexpr double kPaidWithinSeconds = 0.02;
  const double fraction = static_cast<double>(waiting_bytes_) * 8 / static_cast<double>(cap.bits_per_second);
  return to_share(std::min(1.0, fraction / kPaidWithinSeconds));
}

Instant TokenDesk::set_share(Instant now, Share share, Instant since) {
  if (share > meter_.share()) {
    if (paced_until_ > now) paced_until_ = now + (paced_until_ - now) * meter_.share() / share;
    meter_.raise(now, share, std::max({since, peers_.known_since, peers_.vouched_since}),
                 horizon(now, peers_));
  } else if (share < meter_.share()) {
    meter_.cut(share);
  }
  return meter_.free_from();
}

void TokenDesk::set_manner(Instant now, const Manner& manner) {
  manner_ = manner;
  if (manner.load > 0) full_at_ = now;
}

void TokenDesk::add(Instant now, std::uint16_t server, const Ask& ask, bool overflow) {
  const Peer& peer = peers_[server];
  if (waiting_.size() + ask.lengths.size() > kMaxWaiting) return;
  if (ask.with != 0) first_stage_at_ = now;
  AskedPacket packet{.asked_at = now,
                     .useless_at = now + ask.life - peer.link->slow_round_trip() - 2ms,
                     .session = peer.session,
                     .other = ask.with,
                     .server = server,
                     .stage = ask.with == 0 ? AskedPacket::Stage::kOnly : AskedPacket::Stage::kFirst,
                     .far = peer.shaky(now) || peer.token_life() > kFarTokenLife,
                     .overflow = overflow};
  for (std::size_t i = 0; i < ask.lengths.size(); ++i) {
    packet.length = ask.lengths[i];
    if (ask.with != 0) packet.place = ask.places[i];
    enqueue(now, waiting_, packet);
  }
  waiting_.back().place = ask.last;
}

bool TokenDesk::take_handed(Instant now, const AskedPacket& packet) {
  if (!waiting_.empty() && manner_.load > 1) {
    handed_credit_ += 1 / manner_.load;
    if (handed_credit_ < 1) return false;
    handed_credit_ -= 1;
  }
  // A later refusal would give the first desk its turn back too late to use it.
  const double room =
      bytes_per_second(share(), manner_.cap) *
      to_seconds(manner_.load > 0 && packet.contested ? kLongestHandedQueue : kLongestRoomyHandedQueue);
  const bool awaits_share = share() == 0 && manner_.load == 0;
  const bool overfull = handed_.size() >= 2 && static_cast<double>(handed_bytes_) > room && !awaits_share;
  // On a cap with room, that shows demand to have outgrown its estimate.
  if (overfull && manner_.load == 0) demand_.forget_before(now - kLongestHold);
  if (overfull || handed_.size() >= kMaxWaiting) return false;
  enqueue(now, handed_, packet);
  handed_bytes_ += packet.length;
  return true;
}

void TokenDesk::forget_joint(std::uint16_t server) {
  const auto before = static_cast<double>(waiting_bytes_);
  for (Ring<AskedPacket>* queue : {&waiting_, &handed_}) {
    for (std::uint32_t left = queue->size(); left > 0; --left) {
      const AskedPacket packet = queue->front();
      queue->pop_front();
      if (packet.server == server && packet.other != 0) {
        count_out(packet);
      } else {
        queue->push_back(packet);
      }
    }
  }
  demand_.rescale(before > 0 ? static_cast<double>(waiting_bytes_) / before : 0);
}

void TokenDesk::count_out(const AskedPacket& packet) {
  waiting_bytes_ -= packet.length;
  if (packet.overflow) overflow_bytes_ -= packet.length;
  if (packet.far) far_bytes_ -= packet.length;
  if (packet.stage == AskedPacket::Stage::kSecond) handed_bytes_ -= packet.length;
}

void TokenDesk::enqueue(Instant now, Ring<AskedPacket>& queue, const AskedPacket& packet) {
  if (!has_waiting()) regret_.idled(now, meter_.idle(now, paced_until_));
  queue.push_back(packet);
  waiting_bytes_ += packet.length;
  if (packet.overflow) overflow_bytes_ += packet.length;
  if (packet.far) far_bytes_ += packet.length;
}

void TokenDesk::charge_late(Instant now, std::uint32_t bytes, Rate cap) {
  const Area cost = std::min(area(share(), kWindow) / area_per_byte(cap), Area{bytes}) * area_per_byte(cap);
  meter_.spend_again(now, cost);
}

Instant TokenDesk::serve(Instant now, Desks& desks) {
  return manner_.cap.bits_per_second == 0 && !has_waiting() ? kNever : Sitting(*this, now, desks).run();
}

Area TokenDesk::cost_of(const AskedPacket& packet) const {
  return packet.length * area_per_byte(manner_.cap);
}

Duration TokenDesk::token_life(const AskedPacket& packet) const { return peers_[packet.server].token_life(); }

// The guard loses a token's life of each second. Pacing takes that evenly, or it would be one hole.
Duration TokenDesk::time_of(const AskedPacket& packet) const {
  const bool catches_up = manner_.lump > kPausingLump && manner_.load < kPausesBelowLoad;
  const double stretch = catches_up ? 1 / kCatchUpPace : 1 + to_seconds(token_life(packet));
  return from_seconds(to_seconds(Duration{cost_of(packet) / share()}) * stretch);
}

// When the next packet is due; kNever if the desk has no share.
Instant TokenDesk::paced_turn(Instant now) const {
  if (share() == 0 || manner_.cap.bits_per_second == 0) return kNever;
  return std::max(
      now, paced_until_ - (manner_.load > 0 || now < full_at_ + kFullMemory ? kFullDepth : kRoomyDepth));
}

void TokenDesk::use_turn(Instant turn, const AskedPacket& packet) {
  paced_until_ = std::max(paced_until_, turn) + time_of(packet);
}

// The first time from `from` on at which the meter allows tokens for the packet; kNever if that is not in
// sight.
Instant TokenDesk::first_payable(Instant now, Instant from, const AskedPacket& packet, Duration life) {
  if (from == kNever || paced_turn(now) == kNever) return kNever;
  const Area cost = cost_of(packet);
  const Instant turn = std::max(from, meter_.guard_opens(now, cost));
  if (turn > now + kBookAhead) return turn;
  const bool allowed =
      meter_.unspent_at(turn) >= cost && meter_.payable(turn + life, horizon(now, peers_)) >= cost;
  return allowed ? turn : kNever;
}

}  // namespace tidegate
