#pragma once

#include <compare>
#include <map>

#include "telemetry/billing/coverage.h"

namespace tidegate::telemetry {

// The end of one of a server's statements.
struct Ending {
  Second until = 0;      // 0 before its first statement.
  bool drained = false;  // It forwarded nothing afterwards. After any other stop it may have run unheard.

  auto operator<=>(const Ending&) const = default;
};

// How far a server's statements have been booked, and in what time it may have forwarded.
struct ServerAccount {
  Second began = 0;      // Its first statement's start; before that, when it was first seen in the roster.
  Second until = 0;      // The end of the last statement that this book has taken.
  bool stopped = false;  // A planned stop followed that.
  Second removed = 0;    // It had left the roster by then. 0 while it is not known to have.
  Ending hearsay;  // A drained server's word, or that of a book with statements that this one may never get.

  bool operator==(const ServerAccount&) const = default;

  // Of the last statement that is known of.
  [[nodiscard]] Ending last() const { return hearsay.until >= until ? hearsay : Ending{until}; }

  // For a server that is not in the roster: it forwarded nothing from this second on.
  [[nodiscard]] Second served_until() const;

  // The moments in which a drained server was still in the roster. Empty if its removal was not seen soon, as
  // it may then have left and come back meanwhile.
  [[nodiscard]] Span awaited_removal() const;

  // Moves past the statement, and notes it in the coverage of its interval. False if it must not be added.
  bool admit(std::uint16_t server, const wire::Statement& statement, Coverage& coverage);

  // A replica that was away has missed when a server came and went.
  [[nodiscard]] wire::Answer::Tenure tenure(std::uint16_t server) const;
  void learn(const wire::Answer::Tenure& theirs);
};
using ServerAccounts = std::map<std::uint16_t, ServerAccount>;

}  // namespace tidegate::telemetry
