#include "wire/paths.h"

#include <algorithm>

namespace tidegate {
namespace {

// Between the races of a pair while all is well, and while one network fails.
constexpr Duration kRaceGap = 2s;
constexpr Duration kFailingRaceGap = kRaceGap / 4;

// A network that has lost a race is used again after this long without another loss.
constexpr Duration kRest = 2 * kRaceGap;

// An answer is waited for this long at least, and for no more than a quarter of a lease. Hints that are
// weaker than an overdue answer start a race only that often.
constexpr Duration kLeastPatience = 1ms;
constexpr Duration kMostPatience = 100ms;

// A race lasts for two round trips and this long.
constexpr Duration kRaceSlack = 25ms;

// So many misses in a row move the connections, and so many are shown to operators. One may be chance.
constexpr std::uint32_t kMissesToMove = 2;
constexpr std::uint32_t kMissesToShow = 4;

constexpr std::uint32_t kRacesPerLongOne = 4;

bool any_frame(const wire::Envelope& message, const auto& matches) {
  return std::ranges::any_of(message.slice().messages(),
                             [&](const wire::SliceMessage& each) { return matches(each.frame()); });
}

// Whether a peer answers it at once.
bool is_question(const wire::Envelope& message) {
  const wire::LeaseMessage& lease = message.lease();
  return lease.has_heartbeat() || lease.has_roll_call() || lease.has_pledge_request() ||
         lease.has_proof_request() || message.consensus().has_heartbeat() ||
         any_frame(message, [](const wire::SliceFrame& frame) { return !frame.batch().asks().empty(); });
}

// Other messages show only that the way here works.
bool is_answer(const wire::Envelope& message) {
  const wire::LeaseMessage& lease = message.lease();
  return lease.has_answer() || lease.has_roll_call_reply() || lease.has_pledge() || lease.has_proof() ||
         message.consensus().has_heartbeat_ack() || any_frame(message, [](const wire::SliceFrame& frame) {
           return frame.sequence() == 0 || !frame.batch().answers().empty();
         });
}

}  // namespace

bool Paths::is_repeat(const wire::Envelope& message) {
  return any_frame(message, [](const wire::SliceFrame& frame) { return frame.repeated(); });
}

// Only on the first network, as a second one that passes short datagrams is better than none. For the same
// reason a blind race is short. Few are long while all is well, as a stalled allocator gets one from every
// server.
bool Paths::is_long(const wire::PathCheck& check) {
  if (check.is_answer()) return !check.padding().empty();
  return !check.is_on_second() && !check.is_blind() && check.number() != 0 &&
         (check.first_misses() > 0 || check.number() % kRacesPerLongOne == 0);
}

Paths::Choice Paths::choice(NodeId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? Choice{} : found->second.choice;
}

std::map<NodeId, Paths::Choice> Paths::choices() const {
  std::map<NodeId, Choice> all;
  for (const auto& [id, peer] : peers_) all.emplace_hint(all.end(), id, peer.choice);
  return all;
}

Paths::Peer& Paths::peer_for(NodeId id) {
  return peers_.try_emplace(id, Peer{.patience = kLeastPatience}).first->second;
}

void Paths::forget(NodeId peer) { changes_ += peers_.erase(peer); }

// A reminder takes both networks anyway, and is for a peer that is thought to be asleep.
void Paths::note_sent(Instant now, NodeId to, const wire::Envelope& message) {
  if (message.lease().has_reminder()) return;
  Peer& peer = peer_for(to);
  if (now >= peer.next_race) {
    if (now >= peer.checked_at + kRest) choose(peer, {peer.choice.datagrams, peer.choice.streams});
    begin_race(now, to, peer);
  } else if (is_repeat(message)) {
    suspect(now, to);
  }
  if (peer.asked_at != kNever || peer.choice.is_blind || !is_question(message)) return;
  peer.asked_at = now;
  wake_for(peer);
}

// Patience rises by a quarter with each alarm. So where answers are uneven, one in 60 raises one at most.
void Paths::note_received(Instant now, NodeId from, const wire::Envelope& message) {
  const auto found = peers_.find(from);
  if (found == peers_.end() || found->second.asked_at == kNever || !is_answer(message)) return;
  Peer& peer = found->second;
  const Duration wait = now - std::exchange(peer.asked_at, kNever);
  if (wait + wait / 2 < peer.patience) peer.patience = std::max(kLeastPatience, peer.patience * 255 / 256);
}

void Paths::note_arrival(Instant now, NodeId from, std::size_t network) {
  const auto found = peers_.find(from);
  if (found != peers_.end() && found->second.choice.datagrams != network) suspect(now, from);
}

void Paths::suspect(Instant now, NodeId peer) {
  Peer& known = peer_for(peer);
  if (now >= std::max(known.checked_at, known.race.began) + kMostPatience) begin_race(now, peer, known);
}

void Paths::begin_race(Instant now, NodeId id, Peer& peer) {
  if (peer.race.ends_at != kNever) return;
  peer.race = {.number = peer.race.number % UINT8_MAX + 1,
               .began = now,
               .ends_at = now + 2 * (peer.choice.is_blind ? kMostPatience : peer.patience) + kRaceSlack};
  // The one in use goes first, so that it wins a tie.
  tell(id, peer, peer.choice.datagrams, peer.race.number);
  tell(id, peer, 1 - peer.choice.datagrams, peer.race.number);
  wake_for(peer);
}

void Paths::on_check(Instant now, NodeId from, const wire::PathCheck& check) {
  const std::size_t network = check.is_on_second() ? 1 : 0;
  Peer& peer = peer_for(from);
  if (check.is_answer()) {
    if (check.number() == peer.race.number && peer.race.ends_at != kNever)
      take_answer(now, from, peer, network);
    return;
  }
  if (check.number() != 0) {
    wire::PathCheck answer;
    answer.set_number(check.number());
    answer.set_is_on_second(check.is_on_second());
    answer.set_is_answer(true);
    answer.set_padding(check.padding());
    send_(from, answer);
  }
  // The peer sees to the regular races from now on.
  peer.checked_at = now;
  peer.next_race = now + kRaceGap + kFailingRaceGap;
  if (check.is_blind()) return;
  if (check.datagrams_take_second() && check.number() == 0) peer.returns_at = now + kRest;
  peer.misses = {check.first_misses(), check.second_misses()};
  peer.silences = 0;
  choose(peer, {check.datagrams_take_second(), check.streams_take_second(), /*is_blind=*/false});
}

void Paths::take_answer(Instant now, NodeId id, Peer& peer, std::size_t network) {
  Race& race = peer.race;
  if (std::exchange(race.answered.at(network), true)) return;
  if (race.answered.at(1 - network)) return end_race(now, id, peer);
  race.decided_at = now + (now - race.began) / (race.is_alarm ? 8 : 1) + kLeastPatience / 2;
  race.ends_at = race.decided_at + kRaceSlack;
  wake_for(peer);
}

void Paths::end_race(Instant now, NodeId id, Peer& peer) {
  const std::array<bool, kNetworks> answered = peer.race.answered;
  peer.race.ends_at = peer.race.decided_at = kNever;
  Choice choice = peer.choice;
  choice.is_blind = !answered[0] && !answered[1];
  if (choice.is_blind) {
    peer.next_race = now + std::min<Duration>(kRaceGap, kRaceSlack * (1 << std::min(peer.silences++, 8U)));
    return choose(peer, choice);
  }
  const std::array<std::uint32_t, kNetworks> before = peer.misses;
  for (std::size_t network = 0; network < kNetworks; ++network)
    peer.misses.at(network) = answered.at(network) ? 0 : std::min(before.at(network) + 1, kMissesToShow);
  if (answered[0] && now >= peer.returns_at) choice.datagrams = 0;
  if (answered[0] && choice.datagrams == 0) choice.streams = 0;
  if (peer.misses.at(choice.streams) >= kMissesToMove) choice.streams ^= 1U;

  const std::uint32_t misses = std::ranges::max(peer.misses);
  peer.silences = 0;
  peer.checked_at = now;
  peer.next_race = now + (misses == 0 ? kRaceGap : kFailingRaceGap);
  const bool is_news = choice != peer.choice || before != peer.misses;
  choose(peer, choice);
  if (is_news) tell(id, peer, answered.at(choice.datagrams) ? choice.datagrams : 1 - choice.datagrams, 0);
  if (misses > 0 && misses < kMissesToMove) begin_race(now, id, peer);
}

void Paths::tick(Instant now) {
  if (now < next_deadline_) return;
  next_deadline_ = kNever;
  for (auto& [id, peer] : peers_) {
    if (now >= peer.race.decided_at) {
      peer.race.decided_at = kNever;
      const std::uint8_t winner = peer.race.answered[1] ? 1 : 0;
      if (winner == 1) peer.returns_at = now + kRest;
      choose(peer, {winner, peer.choice.is_blind ? winner : peer.choice.streams, /*is_blind=*/false});
      tell(id, peer, winner, 0);
    }
    if (now >= peer.race.ends_at) end_race(now, id, peer);
    if (peer.asked_at != kNever && now >= peer.asked_at + peer.patience) {
      peer.asked_at = kNever;
      peer.patience = std::min(kMostPatience, peer.patience * 5 / 4);
      if (!peer.choice.is_blind) begin_race(now, id, peer);
      peer.race.is_alarm = true;
    }
    wake_for(peer);
  }
}

void Paths::choose(Peer& peer, Choice choice) {
  if (std::exchange(peer.choice, choice) != choice) ++changes_;
}

void Paths::tell(NodeId id, const Peer& peer, std::size_t network, std::uint32_t number) const {
  wire::PathCheck check;
  check.set_number(number);
  check.set_is_on_second(network == 1);
  check.set_is_blind(peer.choice.is_blind);
  check.set_datagrams_take_second(peer.choice.datagrams == 1);
  check.set_streams_take_second(peer.choice.streams == 1);
  check.set_first_misses(peer.misses[0]);
  check.set_second_misses(peer.misses[1]);
  send_(id, check);
}

void Paths::wake_for(const Peer& peer) {
  next_deadline_ = std::min({next_deadline_, peer.race.decided_at, peer.race.ends_at});
  if (peer.asked_at != kNever) next_deadline_ = std::min(next_deadline_, peer.asked_at + peer.patience);
}

std::vector<NodeId> Paths::failing(Instant now, std::size_t network) const {
  std::vector<NodeId> ids;
  for (const auto& [id, peer] : peers_) {
    if (peer.misses.at(network) >= kMissesToShow && now < peer.checked_at + kRest) ids.push_back(id);
  }
  return ids;
}

}  // namespace tidegate
