#pragma once

#include <map>

#include "telemetry/billing/server_account.h"

// Books that were lost, or went back to old disks, do not know which servers ran meanwhile. A second of that
// time is a gap unless the surviving servers prove it whole: one of them must have held a lease in it, which
// shows that its roster was current, and every server of that roster must have accounted for the second.
namespace tidegate::telemetry {

inline constexpr Second kFoundingTime = 5;  // A new region's books all open within this time.

// The periods for which the books may have forgotten servers.
struct LostHistory {
  Second founded = 0;  // Records from before this are of a lost region. 0 in a region of an earlier release.
  std::map<Second, Second> start_by_end;

  bool operator==(const LostHistory&) const = default;

  void add(Span period);

  // Only the servers' statements show that there was a region before the founding, and how far back it went.
  // Call this once the server's account has been offered the statement.
  void note_statement(const wire::Statement& statement, ServerAccount& account);

  [[nodiscard]] Coverage::Seconds seconds_in(Second interval_start) const;
};

}  // namespace tidegate::telemetry
