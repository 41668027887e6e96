#include "slices/sitting.h"

#include <algorithm>

namespace tidegate {
namespace {

using Stage = AskedPacket::Stage;

constexpr Duration kRetry = 4ms;

// Packets whose turns are this close share their tokens.
constexpr Duration kSharedTurn = 1500us;

// Of the time that a packet between two caps can wait, what the second desk needs is kept for it: up to the
// first, or the second if it has no share yet.
constexpr Duration kLongestSecondDeskTime = 100ms;
constexpr Duration kNewDeskTime = 30ms;
constexpr Duration kSecondDeskSlack = 5ms;

// An overloaded desk's own packets may wait no longer than those that have a second desk ahead of them, or
// they would take every turn.
constexpr Duration kLongestJointPatience = 180ms;

// Far servers get no turn while the packets of near ones fill this part of the wait.
constexpr double kNearBacklog = 0.7;

// Servers without slices have nothing else, so a slice's overflow gets no later turn while their packets
// wait.
constexpr Duration kOverflowPatience = 20ms;

// A desk waits at most this long for the other cap's meter, since its own packets wait too.
constexpr Duration kLongestPartnerWait = kBookAhead;

}  // namespace

Instant TokenDesk::Sitting::run() {
  Instant next = serve(desk_.handed_);
  if (next == kNever) next = serve(desk_.waiting_);
  for (const auto& [server, tokens] : answers_)
    peers_.give_tokens(now_, server, desk_.id_, tokens, desk_.manner_.lumpy());
  return next;
}

Instant TokenDesk::Sitting::serve(Ring<AskedPacket>& queue) {
  for (; !queue.empty(); queue.pop_front()) {
    const AskedPacket packet = queue.front();
    give_up_at_ = latest_turn(packet);
    // A packet is handed over only as its turn comes, which a timer may overshoot.
    const Instant gone_at = give_up_at_ + (packet.stage == Stage::kFirst ? kRetry : 0s);
    if (yields_to_thin(packet)) {
      // Its slice will send it.
    } else if (now_ > gone_at || !is_wanted(packet)) {
      refuse(packet);
    } else if (!(packet.stage == Stage::kOnly    ? book(packet)
                 : packet.stage == Stage::kFirst ? hand_over(packet)
                                                 : book_both(packet))) {
      // Its turn is far off, or depends on the desk's share being raised.
      if (turn_ <= give_up_at_ || turn_ == kNever || desk_.manner_.patience == kLongestHold) {
        const Instant due = turn_ - (packet.stage == Stage::kFirst ? 0s : kBookAhead / 2);
        return std::min(std::max(turn_ == kNever ? now_ : due, now_ + kRetry), gone_at + 1us);
      }
      refuse(packet);
    }
    desk_.count_out(packet);
  }
  return kNever;
}

Instant TokenDesk::Sitting::latest_turn(const AskedPacket& packet) const {
  const Manner& manner = desk_.manner_;
  Duration patience = manner.patience + std::max(manner.lag, desk_.regret_.extra(now_));
  if (manner.patience < kLongestHold && !manner.lumpy() && now_ < desk_.first_stage_at_ + kLongestHold)
    patience = std::min(patience, kLongestJointPatience);
  if (packet.stage == Stage::kSecond) patience += kBookAhead;
  if (packet.far && manner.load > 1 &&
      desk_.seconds_for(desk_.waiting_bytes_ - desk_.far_bytes_) >
          kNearBacklog * to_seconds(std::min(patience, kLongestHold)))
    return kLongAgo;
  const Instant useless_at =
      packet.useless_at - (packet.stage == Stage::kFirst ? second_desk_time(packet) : 0s);
  return manner.lumpy() ? std::min(useless_at, packet.asked_at + patience + kTrainHold)
                        : std::min(useless_at - (packet.stage == Stage::kSecond ? 0s : kTrainHold),
                                   packet.asked_at + patience);
}

bool TokenDesk::Sitting::yields_to_thin(const AskedPacket& packet) const {
  if (!packet.overflow || desk_.least_rate() <= 0) return false;
  const Instant turn = desk_.paced_turn(now_);
  return turn != kNever && turn > packet.asked_at + kOverflowPatience;
}

bool TokenDesk::Sitting::book(const AskedPacket& packet) {
  const Duration life = desk_.token_life(packet);
  turn_ = desk_.first_payable(now_, desk_.paced_turn(now_), packet, life);
  if (!is_bookable(turn_)) return false;
  desk_.meter_.spend(turn_ + life, desk_.cost_of(packet));
  desk_.use_turn(turn_, packet);
  answer(packet, tokens_for(packet, life));
  // Tokens pay for a server's oldest packets. One that missed its own would take those of the next, and with
  // mixed sizes waste some of each from then on. So a full cap's tokens pass over all that was asked before.
  if (packet.place != 0 && desk_.load() > 0) desk_.refused_[packet.server] = {packet.session, packet.place};
  return true;
}

// The packet uses up a turn here, but costs the meter nothing yet.
bool TokenDesk::Sitting::hand_over(const AskedPacket& packet) {
  // A lead would reach the second desk as a burst.
  turn_ = desk_.paced_turn(now_);
  if (turn_ == kNever || desk_.paced_until_ > now_ + 2 * kRetry) return false;
  AskedPacket second = packet;
  second.asked_at = now_;
  second.other = desk_.id_;
  second.stage = Stage::kSecond;
  second.contested = desk_.load() > 0;
  note_yield(packet, packet.length);
  if (desks_.hand_over(now_, packet.other, second)) desk_.use_turn(turn_, packet);
  return true;
}

bool TokenDesk::Sitting::book_both(const AskedPacket& packet) {
  const Duration life = desk_.token_life(packet);
  const Instant own_turn = turn_ = desk_.first_payable(now_, desk_.paced_turn(now_), packet, life);
  if (!is_bookable(turn_)) return false;
  TokenDesk* const first = desks_.find_desk(packet.other);
  turn_ = first == nullptr ? kNever : first->first_payable(now_, own_turn, packet, life);
  // Each meter must allow the very moment that the tokens are for.
  if (!is_bookable(turn_) || turn_ > own_turn + kLongestPartnerWait ||
      desk_.first_payable(now_, turn_, packet, life) != turn_) {
    refuse(packet);
    return true;
  }
  for (TokenDesk* const payer : {&desk_, first}) payer->meter_.spend(turn_ + life, payer->cost_of(packet));
  desk_.use_turn(own_turn, packet);

  Tokens tokens = tokens_for(packet, life);
  tokens.debt = std::max(tokens.debt, first->meter_.paid_until() - now_);
  tokens.other_load = std::exchange(tokens.load, first->manner_.load);
  tokens.with = desk_.id_;
  tokens.place = packet.place;
  peers_.give_tokens(now_, packet.server, packet.other, tokens, desk_.manner_.lumpy());
  return true;
}

Duration TokenDesk::Sitting::second_desk_time(const AskedPacket& packet) const {
  const TokenDesk* const second = desks_.find_desk(packet.other);
  const Instant turn = second == nullptr ? kNever : second->paced_turn(now_);
  if (turn == kNever) return kNewDeskTime;
  return std::min<Duration>(
      kLongestSecondDeskTime,
      (turn - now_) + second->time_of(packet) * (second->handed_.size() + 1) + kSecondDeskSlack);
}

void TokenDesk::Sitting::note_yield(const AskedPacket& packet, std::uint32_t handed_bytes) {
  if (TokenDesk* const second = desks_.find_desk(packet.other))
    second->yield_.observe(now_, part_passed(desk_.load()) * static_cast<float>(packet.length), handed_bytes);
}

bool TokenDesk::Sitting::is_wanted(const AskedPacket& packet) const {
  const Peer& peer = peers_[packet.server];
  return !refusing_ && peer.answering() && peer.prompt() && peer.session == packet.session;
}

Tokens TokenDesk::Sitting::tokens_for(const AskedPacket& packet, Duration life) const {
  return {.bytes = packet.length,
          .wait = turn_ - now_,
          .until = turn_ + life - at_least(kTokenSendTime),
          .debt = desk_.meter_.paid_until() - now_,
          .load = desk_.manner_.load};
}

// Adds a packet's tokens to the last answer, if they can share it.
void TokenDesk::Sitting::answer(const AskedPacket& packet, Tokens tokens) {
  const auto refused = desk_.refused_.find(packet.server);
  if (refused != desk_.refused_.end() && refused->second.first == packet.session)
    tokens.refused_through = refused->second.second;
  if (!answers_.empty()) {
    const auto& [server, last] = answers_.back();
    if (server == packet.server && last.refused_through == tokens.refused_through &&
        std::chrono::abs(tokens.until - last.until) <= kSharedTurn) {
      tokens.bytes += last.bytes;
      tokens.wait = std::max(tokens.wait, last.wait);
      tokens.until = std::min(tokens.until, last.until);
      answers_.pop_back();
    }
  }
  answers_.emplace_back(packet.server, tokens);
}

void TokenDesk::Sitting::refuse(const AskedPacket& packet) {
  desk_.regret_.dropped(now_);
  if (packet.stage == Stage::kOnly) {
    refusing_ = packet.place == 0;
    if (!refusing_) desk_.refused_[packet.server] = {packet.session, packet.place};
  } else if (packet.stage == Stage::kFirst) {
    note_yield(packet, 0);
  } else {
    // The first desk gets its turn back.
    TokenDesk* const first = desks_.find_desk(packet.other);
    if (first != nullptr && first->paced_turn(now_) != kNever) first->paced_until_ -= first->time_of(packet);
  }
}

}  // namespace tidegate
