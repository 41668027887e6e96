#include "lease/clock_stop/detector.h"

#include <algorithm>
#include <utility>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// What a bad network may do to a message: deliver it so late, keep it and its successors for so long and
// then deliver them all at once, or deliver a copy so late.
constexpr Duration kLongestDelay = 600ms;
constexpr Duration kLongestBacklog = 300ms;
constexpr Duration kOldestCopy = 2s;

// The allowance for drift since an older one would hide a stop.
constexpr Duration kOldestEcho = 1s;

// No path for which the floor is owed delays one message by so much more than another.
constexpr Duration kDoubtfulLead = kQuickRoundTrip;

constexpr std::size_t kMostSpells = 4096;

}  // namespace

bool Contact::is_outlived_by(Instant now, std::uint64_t stamp, std::uint32_t up_us) const {
  return !Stamper::are_related(stamp, echo) && shows_stopped_clock(now - answered, up_us);
}

bool Contact::is_outrun_by(Instant now, std::uint64_t stamp) const {
  const Duration since = Stamper::between(echo, stamp);
  return since < Stamper::kLeap && shows_stopped_clock(now - answered, to_wire(since));
}

bool Contact::is_outrun_by(Instant now, std::uint64_t stamp, std::uint32_t held_us) const {
  return std::ranges::any_of(answers, [&](const Sighting& answer) {
    const Duration since = Stamper::between(answer.stamp, stamp);
    return answer.at != kLongAgo && since > 0s && since < Stamper::kLeap &&
           shows_stopped_clock(now - answer.at, to_wire(since + micros(held_us)));
  });
}

// After a stall, one step may come before the socket is read.
void ClockStopDetector::step(Instant now) {
  read_through_ = std::exchange(last_step_, now);
  if (now >= context_.terms.vouched_until) last_unvouched_ = now;
  if (now >= context_.proved_headless_until) last_unproved_ = now;
}

bool ClockStopDetector::are_in(Instant now, const wire::Reminder& reminder, const Contact* contact) {
  const auto sent = context_.stamper.read(now, reminder.echo());
  if (sent && shows_stopped_clock(now - *sent, reminder.held_us())) return true;
  // One that was asked for may echo a heartbeat from after the stop.
  if (reminder.request() != 0 && contact != nullptr && contact->is_outrun_by(now, reminder.stamp()))
    return true;

  if (spells_.size() == kMostSpells) spells_.clear();
  const auto [entry, is_first] = spells_.try_emplace(reminder.spell(), reminder.spell() - 1);
  Spell& spell = entry->second;
  if (!Stamper::is_later(reminder.stamp(), spell.newest)) return false;
  const Duration gap = Stamper::between(std::exchange(spell.newest, reminder.stamp()), reminder.stamp());

  const bool headless = now < context_.proved_headless_until;
  const bool vouched = now < context_.terms.vouched_until;
  const Instant sent_after = now - kLongestDelay;
  // On running clocks, nobody is vouched for and headless at once.
  const bool contradicts = (reminder.vouched() && headless && last_unproved_ < sent_after) ||
                           (reminder.headless() && vouched && last_unvouched_ < sent_after);
  // A process that was young when it was first heard may be a twin of the replica, which still runs.
  const bool restarted =
      is_first && contact != nullptr && reminder.echo() == 0 && contact->met < sent_after &&
      contact->is_outlived_by(now, reminder.stamp(), to_wire(micros(reminder.held_us()) - kLongestBacklog));
  // In any state, as the answer that would give the server a share may be waiting behind these.
  const bool backlog = !has_recent_echo(now, reminder) && ends_backlog(now, gap, spell);
  // A process that has just started does not know which reminders its predecessor had.
  const bool suspect = backlog || ((contradicts || restarted) && now >= started_ + kOldestCopy);
  return suspect && !std::exchange(spell.heeded, true);
}

bool ClockStopDetector::raises_doubt(Instant now, const wire::Reminder& reminder) {
  const auto entry = spells_.find(reminder.spell());
  if (reminder.echo() != 0 || reminder.held_us() == 0 || entry == spells_.end()) return false;
  std::optional<Instant>& began = entry->second.began;
  const Instant began_by = now - micros(reminder.held_us());
  if (!began) began = began_by;
  if (began_by + kDoubtfulLead >= *began) return false;
  began = kLongAgo;
  return true;
}

bool ClockStopDetector::has_recent_echo(Instant now, const wire::Reminder& reminder) const {
  const auto sent = context_.stamper.read(now, reminder.echo());
  return sent && now - *sent < kOldestEcho;
}

// Whether more reminders have come at once than there was time for. Such a backlog may have filled the
// socket, and kept out those that say more. This one was sent `gap` after the last.
bool ClockStopDetector::ends_backlog(Instant now, Duration gap, Spell& spell) const {
  const Duration pace = at_most(std::min(gap, kRoundsPerLateReminder * kReminderGap));
  spell.due = std::max(spell.due + pace, read_through_);
  return spell.due > now + kLongestBacklog;
}

}  // namespace tidegate::lease
