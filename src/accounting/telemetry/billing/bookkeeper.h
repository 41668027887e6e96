#pragma once

#include <map>
#include <set>

#include "telemetry/billing/recovery/region_ids.h"
#include "telemetry/billing/usage_book.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {

// Asks each server in turn for its new statements, and books them. Every replica does this for itself, so a
// change of leader means nothing to it. Throws StorageError.
class Bookkeeper {
 public:
  Bookkeeper(UsageBook& book, RegionIds& region_ids, Outbox& outbox)
      : book_(book), region_ids_(region_ids), outbox_(outbox) {}

  void set_roster(wire::Roster roster);
  void tick(Instant now, Second second);
  [[nodiscard]] Instant next_deadline() const { return next_question_; }

  // Takes statements, whether or not they were asked for.
  void receive(Instant now, NodeId server, const wire::Answer& answer);

  // Asks the next few servers that are not booked up to `until` to close their statements. Returns how many
  // such servers there are, but for the `silent`.
  std::size_t hurry(Instant now, Second until, const std::set<NodeId>& silent);

 private:
  void ask(Instant now, NodeId server, Second until = 0);
  [[nodiscard]] bool awaits_addition(NodeId server, const wire::Answer::Statements& list) const;
  [[nodiscard]] Second booked_until(NodeId server) const;

  UsageBook& book_;
  RegionIds& region_ids_;
  Outbox& outbox_;
  wire::Roster roster_;
  struct Hurry {
    Second after = 0;
    Instant at = kLongAgo;
  };
  std::map<NodeId, Hurry> hurries_;  // The last question to each server that was out of turn.
  std::size_t turn_ = 0;
  std::size_t hurried_ = 0;
  Instant next_question_ = kLongAgo;
};

}  // namespace tidegate::telemetry
