#include "slices/token_desk.h"

#include <algorithm>

namespace tidegate {
namespace {

constexpr std::uint32_t kMaxWaiting = 4096;
constexpr Duration kRetry = 4ms;

// A packet's turn is booked up to this far ahead, so that one message answers all that a server has asked.
constexpr Duration kBookAhead = 60ms;

// Packets whose turns are this close share their tokens.
constexpr Duration kSharedTurn = 1500us;

// How far ahead of its share the desk may run.
constexpr Duration kFullDepth = 8ms;
constexpr Duration kRoomyDepth = 50ms;
constexpr Duration kHurriedDepth = 150ms;

// Tokens count against the cap until they expire, so they live no longer than it takes to reach a busy
// server, unless their packets must wait for another cap too.
[[nodiscard]] Duration token_life(const Peer& peer, bool paired, bool full) {
  const Duration for_pair = full ? 30ms : 140ms;
  return peer.link->slow_round_trip() + (paired ? for_pair : 6ms);
}

[[nodiscard]] Instant horizon(Instant now, const Peers& peers) {
  return std::min(now + kLongestTokenDebt, peers.vouched_until);
}

}  // namespace

double TokenDesk::least_rate() const {
  return static_cast<double>(waiting_bytes_) / to_seconds(kLongestHold);
}

Share TokenDesk::share_wanted(Rate cap) const {
  constexpr double kPaidWithinSeconds = 0.02;
  const double fraction = static_cast<double>(waiting_bytes_) * 8 / static_cast<double>(cap.bits_per_second);
  return to_share(std::min(1.0, fraction / kPaidWithinSeconds));
}

Instant TokenDesk::set_share(Instant now, Share share, Instant since, const Peers& peers) {
  if (share > meter_.share()) {
    if (paced_until_ > now) paced_until_ = now + (paced_until_ - now) * meter_.share() / share;
    meter_.raise(now, share, std::max({since, peers.known_since, peers.vouched_since}), horizon(now, peers));
  } else if (share < meter_.share()) {
    meter_.cut(share);
  }
  return meter_.free_from();
}

void TokenDesk::add(Instant now, std::uint16_t server, const Ask& ask, const Peers& peers) {
  const Peer& peer = peers[server];
  Ring<Waiting>& queue = ask.prepaid ? hurried_ : waiting_;
  if (queue.size() + ask.lengths.size() > kMaxWaiting) return;
  const Instant useless_at = now + ask.life - peer.link->slow_round_trip() - 2ms;
  if (!has_waiting()) regret_.idled(now, meter_.idle(now, paced_until_));
  for (const std::uint32_t length : ask.lengths) {
    queue.push_back({now, useless_at, 0, peer.session, length, server, ask.paired});
    waiting_bytes_ += length;
  }
  // A refusal drops everything older too, so only the main queue, which is in order, gives one.
  if (!ask.prepaid) queue.back().ends_ask = ask.last;
}

void TokenDesk::charge_late(Instant now, std::uint32_t bytes, Rate cap) {
  const Area cost = std::min(area(share(), kWindow) / area_per_byte(cap), Area{bytes}) * area_per_byte(cap);
  meter_.spend_again(now, cost);
}

Instant TokenDesk::serve(Instant now, CapId id, Rate cap, const Manner& manner, Peers& peers) {
  Answers answers;
  Instant next = book(now, hurried_, kHurriedDepth, cap, manner, peers, answers);
  if (next == kNever)
    next = book(now, waiting_, manner.load > 0 ? kFullDepth : kRoomyDepth, cap, manner, peers, answers);
  for (const auto& [server, tokens] : answers) peers.give_tokens(server, id, tokens);
  return next;
}

// Gives each packet its turn or refuses it, until one must wait. Returns when to look at that one again.
Instant TokenDesk::book(Instant now, Ring<Waiting>& queue, Duration depth, Rate cap, const Manner& manner,
                        const Peers& peers, Answers& answers) {
  // Tokens pay for a server's oldest packets, so the rest of an ask goes the way of its first refused packet.
  bool refusing = false;
  Instant next = kNever;
  for (; !queue.empty(); queue.pop_front()) {
    const Waiting& packet = queue.front();
    const Peer& peer = peers[packet.server];
    const Instant give_up_at =
        std::min(packet.useless_at, packet.asked_at + manner.patience + regret_.extra(now));
    const bool wanted =
        !refusing && peer.answering() && peer.prompt() && peer.session == packet.session && now <= give_up_at;
    const Area cost = packet.length * area_per_byte(cap);
    const Duration life = wanted ? token_life(peer, packet.paired, manner.load > 0) : 0s;
    const Instant turn = wanted ? next_turn(now, cost, life, depth, peers) : kNever;
    if (turn <= std::min(give_up_at, now + kBookAhead)) {
      meter_.spend(turn + life, cost);
      paced_until_ = std::max(paced_until_, turn) + Duration{cost / share()};
      answer(packet,
             {.bytes = packet.length,
              .wait = turn - now,
              .until = turn + life - at_least(kTokenSendTime),
              .debt = meter_.paid_until() - now,
              .load = manner.load},
             answers);
    } else if (wanted && (turn <= give_up_at || turn == kNever || manner.patience == kLongestHold)) {
      // Its turn is far off, or depends on the desk's share being raised.
      next = std::min(std::max(turn == kNever ? now : turn - kBookAhead / 2, now + kRetry), give_up_at + 1us);
      break;
    } else {
      regret_.dropped(now);
      refusing = &queue == &waiting_ && packet.ends_ask == 0;
      if (packet.ends_ask != 0) refused_[packet.server] = {packet.session, packet.ends_ask};
    }
    waiting_bytes_ -= packet.length;
  }
  return next;
}

// Adds a packet's tokens to the last answer, if they can share it.
void TokenDesk::answer(const Waiting& packet, Tokens tokens, Answers& answers) const {
  const auto refused = refused_.find(packet.server);
  if (refused != refused_.end() && refused->second.first == packet.session)
    tokens.refused_through = refused->second.second;
  if (!answers.empty()) {
    const auto& [server, last] = answers.back();
    if (server == packet.server && last.refused_through == tokens.refused_through &&
        std::chrono::abs(tokens.until - last.until) <= kSharedTurn) {
      tokens.bytes += last.bytes;
      tokens.wait = std::max(tokens.wait, last.wait);
      tokens.until = std::min(tokens.until, last.until);
      answers.pop_back();
    }
  }
  answers.emplace_back(packet.server, tokens);
}

// The first time at which tokens for `cost` may be used; kNever if that is not in sight.
Instant TokenDesk::next_turn(Instant now, Area cost, Duration life, Duration depth, const Peers& peers) {
  if (share() == 0) return kNever;
  const Instant turn = std::max({now, paced_until_ - depth, meter_.guard_opens(now, cost)});
  if (turn > now + kBookAhead) return turn;
  return meter_.unspent_at(turn) >= cost && meter_.payable(turn + life, horizon(now, peers)) >= cost ? turn
                                                                                                     : kNever;
}

}  // namespace tidegate
