#include "telemetry/billing/server_account.h"

#include <algorithm>
#include <limits>

namespace tidegate::telemetry {

Second ServerAccount::served_until() const {
  if (last().drained) return last().until;
  return removed == 0 ? std::numeric_limits<Second>::max() : std::max(last().until, removed);
}

Span ServerAccount::awaited_removal() const {
  constexpr Second kLongestRemoval = 30;
  constexpr Second kTimeToLearn = 2;  // For the other servers. Nor can a name that comes back forward sooner.
  if (!last().drained || removed == 0 || removed > last().until + kLongestRemoval) return {};
  return {last().until, removed + kTimeToLearn};
}

bool ServerAccount::admit(std::uint16_t server, const wire::Statement& statement, Coverage& coverage) {
  const bool overlaps = statement.from() < until;
  if (!is_well_formed(statement) || statement.until() <= until || (overlaps && !statement.idle()))
    return false;
  // An empty disk cannot know that its server crashed in the very second that it starts with, nor an old one
  // that its server has run since the stop that it remembers.
  const bool ran_on = overlaps || (statement.from() == until && !stopped);
  const bool belied = statement.idle() && ran_on;
  // Nor is it known when the run on the lost disk ended.
  // A name that has come back owes the time since its addition, in whose first 2 s it could forward nothing.
  const bool has_returned = until != 0 && hearsay.until > until;
  const bool ran_before = last().until != 0 && began < statement.from() && !last().drained && !has_returned;
  // A remainder shows that this process was running before its first second, so no other ran in that.
  const bool may_follow_lost_run = statement.first() && !statement.has_remainder() && (ran_on || ran_before);
  const Coverage::Entry entry{.span = {std::max(statement.from(), until), statement.until()},
                              .idle = statement.idle(),
                              .doubted = statement.partial() || belied || may_follow_lost_run,
                              .stopped = statement.stopped() && !belied};
  const bool newcomer = last().until == 0 && removed == 0 && statement.first();
  began = newcomer || began == 0 ? statement.from() : std::min(began, statement.from());
  until = statement.until();
  stopped = entry.stopped;
  return coverage.admit(server, entry);
}

wire::Answer::Tenure ServerAccount::tenure(std::uint16_t server) const {
  wire::Answer::Tenure tenure;
  tenure.set_server(server);
  tenure.set_began(began);
  tenure.set_removed(removed);
  tenure.set_until(last().until);
  tenure.set_stopped(last().drained);
  return tenure;
}

void ServerAccount::learn(const wire::Answer::Tenure& theirs) {
  if (began == 0) removed = theirs.removed();
  // A statement's word on the beginning outranks the roster's.
  if (began == 0 || (last().until == 0 && theirs.until() != 0)) {
    began = theirs.began();
  } else if (last().until == 0 || theirs.until() != 0) {
    began = std::min(began, theirs.began());
  }
  const Ending ending{theirs.until(), theirs.stopped()};
  if ((removed != 0 || last().until == 0) && ending > last()) hearsay = ending;
  // The replica that noticed a removal first knows best when it was. One from before the server's last
  // statement is of an earlier time in the roster.
  if (removed == 0 || theirs.removed() == 0 || theirs.removed() < last().until) return;
  removed = removed < last().until ? theirs.removed() : std::min(removed, theirs.removed());
}

}  // namespace tidegate::telemetry
