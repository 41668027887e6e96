#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "telemetry/lines.h"

// A server that wakes from a stall finds at once all that came meanwhile: the packets in its socket, and the
// number of those that did not fit. It records this backlog just before or just after it wakes, where it
// looks like a flood. The functions here give it back to the seconds of the stall.
//
// Only offered and dropped bytes move. Forwarded bytes stay in the second in which they left.
namespace tidegate::telemetry {

// One cap's or ceiling's traffic on one server in one second.
struct ServerSecond {
  Line line;
  std::uint64_t socket_bytes = 0;  // An estimate of its part in what the full socket lost.

  [[nodiscard]] std::uint64_t arrived() const { return line.offered + line.refused_elsewhere + socket_bytes; }
};

struct Stall {
  Span seconds;  // Those that ended while the server stood still. It woke in the next.
  bool lost_lease = false;

  // The seconds whose records may hold part of the backlog.
  [[nodiscard]] Span with_backlog() const;
};

[[nodiscard]] std::vector<Stall> find_stalls(const wire::Answer::Detail& detail);

// What one server recorded of one cap or ceiling.
struct ServerHistory {
  std::vector<Stall> stalls;
  std::map<Second, ServerSecond> seconds;
};

// Nobody knows when in a stall its packets came, so they are placed where they make the traffic of all these
// servers together most even. That is right for a steady sender, whether or not routers moved it elsewhere.
void spread_backlogs(std::span<ServerHistory> servers);

// The lines that `read` gives for one second, of all caps or all ceilings, less what came during a stall
// before it. `spells` lead up to that second, from the start of any such stall.
[[nodiscard]] std::vector<Line> without_backlogs(Second second, const std::vector<wire::Spell>& spells,
                                                 const std::function<std::vector<Line>(Second)>& read);

// Likewise, the packets that the full socket lost in that second, for each that was read. Nothing if the
// second is not on record.
[[nodiscard]] std::optional<double> socket_loss_in(Second second, const std::vector<wire::Spell>& spells);

}  // namespace tidegate::telemetry
