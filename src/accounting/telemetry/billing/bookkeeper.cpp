#include "telemetry/billing/bookkeeper.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

// Taking turns spreads out the statements that all servers close at the end of an interval.
constexpr Duration kTurn = 200ms;
constexpr Duration kShortestRound = 2s;
constexpr Duration kLongestRound = 30s;
constexpr Duration kRepeatGap = 100ms;  // Keeps repeated answers from each starting an exchange of its own.

}  // namespace

void Bookkeeper::set_roster(wire::Roster roster) {
  if (roster.version() != roster_.version()) next_question_ = kLongAgo;
  roster_ = std::move(roster);
}

void Bookkeeper::tick(Instant now, Second second) {
  if (now < next_question_) return;
  const std::int64_t count = std::max<std::int64_t>(roster_.servers_size(), 1);
  next_question_ = now + std::clamp(kTurn * count, kShortestRound, kLongestRound) / count;
  if (roster_.servers().empty()) return;

  book_.set_roster(roster_, second);
  ask(now, server_id(roster_.servers(static_cast<int>(turn_++ % count))));
  region_ids_.note_running(now, second);
}

void Bookkeeper::receive(Instant now, NodeId server, const wire::Answer& answer) {
  const wire::Answer::Statements& list = answer.statements();
  // Otherwise the list was meant for an earlier disk of this replica, and taking it would skip statements.
  if (list.after() <= booked_until(server) && !awaits_addition(server, list)) {
    for (const wire::Statement& statement : list.statements()) book_.add(server.index, statement);
    if (answer.whole()) book_.note_drained(server.index);
  }
  if (!list.urgent()) return;
  Hurry& last = hurries_[server];
  if (last.after == booked_until(server) && now < last.at + kRepeatGap) return;
  last = {booked_until(server), now};
  ask(now, server);
}

std::size_t Bookkeeper::hurry(Instant now, Second until, const std::set<NodeId>& silent) {
  constexpr std::size_t kAtOnce = 4;  // Their answers are booked before any other work.
  std::vector<NodeId> behind;
  for (const std::uint32_t index : roster_.servers()) {
    const NodeId server = server_id(index);
    if (booked_until(server) < until && !silent.contains(server)) behind.push_back(server);
  }
  for (std::size_t asked = 0; asked < std::min(kAtOnce, behind.size()); ++asked)
    ask(now, behind[hurried_++ % behind.size()], until);
  return behind.size();
}

void Bookkeeper::ask(Instant now, NodeId server, Second until) {
  wire::Envelope envelope;
  wire::Question::Statements& question =
      *envelope.mutable_telemetry()->mutable_question()->mutable_statements();
  question.set_after(booked_until(server));
  question.set_until(until);
  region_ids_.add_to(now, question);
  outbox_.send(server, envelope);
}

// The empty seconds of a server outside the roster can wait. Under a removed server's name they would stretch
// the old tenure up to now. Under one that the book has lost, they would pass for that server's beginning.
bool Bookkeeper::awaits_addition(NodeId server, const wire::Answer::Statements& list) const {
  const auto account = book_.accounts().find(server.index);
  const bool is_known = account != book_.accounts().end();
  if (is_known ? account->second.removed == 0 : std::ranges::binary_search(roster_.servers(), server.index))
    return false;
  const Second left = is_known ? account->second.served_until() : 0;
  return !list.statements().empty() &&
         std::ranges::all_of(list.statements(), [&](const wire::Statement& statement) {
           return statement.tallies().bytes().empty() && statement.from() > left;
         });
}

Second Bookkeeper::booked_until(NodeId server) const {
  const auto account = book_.accounts().find(server.index);
  return account == book_.accounts().end() ? 0 : account->second.until;
}

}  // namespace tidegate::telemetry
