#pragma once

#include <map>
#include <vector>

#include "base/region.h"
#include "telemetry/lines.h"
#include "wire/outbox.h"

namespace tidegate::telemetry {

// In place of a second that the sender does not know. The hearer takes its own.
inline constexpr Second kThisSecond = 0;

// How long a server waits before it repeats word of its run. It starts from no gap.
[[nodiscard]] Duration next_urging_gap(Duration last);

// A server that has yet to be added may get no answers, and so have no table and no time. But a trial or an
// override lets it forward. It sends this after each such second: a partial statement without a time.
[[nodiscard]] wire::Answer word_of_unbilled_second();
[[nodiscard]] bool is_word_of_unbilled_second(const wire::Answer& answer);

// Tells other nodes of a run that this server's disk may forget. See telemetry/billing/recovery/sightings.h.
class RunAnnouncer {
 public:
  RunAnnouncer(NodeId self, Outbox& outbox) : self_(self), outbox_(outbox) {}

  void set_region(const Region& region);
  void tell_peers(Second running_since);

  // The books may go back to images along with this server's disk. So it also tells of a start
  // that is booked, once, and then tells each peer that starts later of a second in which it has run.
  void note_booked(Second running_since);
  void greet(Instant now, NodeId peer, Second recorded);

  // For as long as the disk has no mark of the run. Tells the replicas too, and returns when to call it
  // again.
  Instant keep_telling(Instant now);

 private:
  NodeId self_;
  Outbox& outbox_;
  std::vector<NodeId> peers_;
  std::vector<NodeId> replicas_;
  bool is_booked_ = false;
  std::map<NodeId, Instant> greeted_;
  std::size_t peers_told_ = 0;
  Instant next_telling_ = kNever;
  Duration gap_{};
};

}  // namespace tidegate::telemetry
