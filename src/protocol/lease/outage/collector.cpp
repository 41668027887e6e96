#include "lease/outage/collector.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// Servers that find no proof go round the collectors. Each turn alone has too few reminders for a backlog.
constexpr Duration kLongestBreak = 10s;

// The budget: one poll in this time, and so many for each request. Enough for one turn can be saved up.
constexpr Duration kTimePerPoll = 4ms;
constexpr int kPollsPerRequest = 4;
constexpr int kRoundsSaved = kPledgeLength / kPledgeGap;

// A round that the budget does not cover still goes to so many servers that may be asleep.
constexpr int kSilentServersWatched = 8;

}  // namespace

void Collector::roster_changed() {
  pledges_.assign(context_.roster.index_limit(), {});
  answered_.resize(pledges_.size(), kLongAgo);
  waiting_.clear();
  next_poll_ = kLongAgo;
  tally_ = context_.roster.pledges();
}

void Collector::version_changed(Instant now) {
  if (now >= wanted_until_) return;
  for (std::size_t server = 0; server < pledges_.size(); ++server) {
    pledges_[server].advance(context_.version);
    count(now, server);
  }
}

void Collector::on_request(Instant now, NodeId from, const wire::PledgeRequest& request) {
  if (now >= wanted_until_) {
    next_poll_ = std::max(next_poll_, now);
    std::ranges::fill(answered_, now);
  }
  if (now >= wanted_until_ + kLongestBreak) spell_ = context_.stamper.stamp(now);
  wanted_until_ = now + 3 * kPledgeGap;
  paid_by_ = std::max(paid_by_, now) - kPollsPerRequest * kTimePerPoll;
  wanted_length_.note(now, micros(request.wanted_us()));
  if (now >= tally_.until()) waiting_[from] = request.stamp();
  answer(now, from, request.stamp());
}

void Collector::on_pledge(Instant now, NodeId from, const wire::Pledges& pledge) {
  const auto asked = context_.stamper.read(now, pledge.echo());
  if (asked) answered_[from.index] = std::max(answered_[from.index], *asked + micros(pledge.rest_us()));
  if (pledge.hold_us() == 0) return;
  if (!asked || pledge.roster_version() != context_.roster.version()) return;
  pledges_[from.index].offer(pledge.version(), holds_until(*asked, pledge.hold_us()), context_.version);
  newest_version_ = std::max(newest_version_, pledge.version());
  count(now, from.index);
}

void Collector::count(Instant now, std::uint16_t server) {
  const bool had_proof = now < tally_.until();
  tally_.add(server, pledges_[server].passed());
  if (now >= tally_.until()) return;
  if (!had_proof) {
    spell_ = context_.stamper.stamp(now);
    remind(now);
  }
  for (const auto& [asker, stamp] : waiting_) answer(now, asker, stamp);
  waiting_.clear();
}

// A server that has not pledged may be asleep with its slices, and the replicas with it. So may one that does
// not even decline, on this side of a partition, where no replica's reminders come.
void Collector::remind(Instant now) {
  const bool headless = tally_.until() > now + kReminderMargin;
  wire::Reminder& reminder = *reminders_.message().mutable_reminder();
  reminder.set_stamp(context_.stamper.stamp(now));
  reminder.set_headless(headless);
  reminder.set_spell(spell_);
  for (const NodeId server : context_.roster.servers()) {
    if (!headless && now - answered_[server.index] < kLately) continue;
    if (now >= pledges_[server.index].passed()) reminders_.send(server);
  }
}

void Collector::answer(Instant now, NodeId asker, std::uint64_t stamp) {
  wire::Pledges& proof = *proofs_.message().mutable_proof();
  proof.set_echo(stamp);
  proof.set_hold_us(to_wire(tally_.until() - now));
  proof.set_roster_version(context_.roster.version());
  // No pledge that counts is for a later version than either.
  proof.set_version(std::min(newest_version_, context_.version));
  proofs_.send(asker);
}

// Takes all to have answered this round, but for a few that missed the last.
void Collector::excuse_most(Instant now) {
  int silent = 0;
  for (const NodeId server : context_.roster.servers()) {
    Instant& answered = answered_[server.index];
    if (now < answered + kPledgeGap * 3 / 2 || ++silent > kSilentServersWatched)
      answered = std::max(answered, now + 1us);
  }
}

void Collector::tick(Instant now) {
  if (now < next_deadline()) return;
  next_poll_ = now + kPledgeGap;
  wire::PledgeRequest& request = *polls_.message().mutable_pledge_request();
  request.set_stamp(context_.stamper.stamp(now));
  request.set_outage_version(context_.outage_version);
  request.set_wanted_us(to_wire(wanted_length_.at(now)));
  const Duration most_owed = kRoundsSaved * std::ssize(context_.roster.servers()) * kTimePerPoll;
  if (now < tally_.until()) paid_by_ = now;
  const bool is_covered = paid_by_ <= now + most_owed;
  if (!is_covered) excuse_most(now);
  for (const NodeId server : context_.roster.servers()) {
    if (now < answered_[server.index]) continue;
    polls_.send(server);
    if (is_covered) paid_by_ = std::max(paid_by_, now) + kTimePerPoll;
  }
  remind(now);
}

}  // namespace tidegate::lease
