#include "telemetry/bookkeeper.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

// Taking turns spreads out the statements that all servers close at the end of an interval.
constexpr Duration kTurn = 200ms;
constexpr Duration kShortestRound = 2s;
constexpr Duration kLongestRound = 30s;

}  // namespace

void Bookkeeper::tick(Instant now, Second second) {
  if (now < next_question_) return;
  const std::int64_t count = std::max<std::int64_t>(std::ssize(servers_), 1);
  next_question_ = now + std::clamp(kTurn * count, kShortestRound, kLongestRound) / count;
  if (servers_.empty()) return;

  for (const NodeId server : servers_) book_.expect(server.index, second);
  const NodeId server = servers_[turn_++ % servers_.size()];
  wire::Envelope envelope;
  envelope.mutable_telemetry()->mutable_question()->mutable_statements()->set_after(booked_until(server));
  outbox_.send(server, envelope);
}

void Bookkeeper::receive(NodeId server, const wire::Answer::Statements& list) {
  // Otherwise the list was meant for an earlier disk of this replica, and taking it would skip statements.
  if (list.after() > booked_until(server)) return;
  for (const wire::Statement& statement : list.statements()) book_.add(server.index, statement);
}

Second Bookkeeper::booked_until(NodeId server) const {
  const auto account = book_.accounts().find(server.index);
  return account == book_.accounts().end() ? 0 : account->second.until;
}

}  // namespace tidegate::telemetry
