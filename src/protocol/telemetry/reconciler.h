#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "telemetry/gatherer.h"
#include "telemetry/usage_book.h"

namespace tidegate::telemetry {

// Copies from the other replicas' books what this one lacks: everything after a lost disk, and otherwise what
// they had from servers that are gone. It visits one peer at a time, one question at a time. Throws
// StorageError, after which it starts again.
class Reconciler {
 public:
  Reconciler(UsageBook& book, Gatherer& gatherer) : book_(book), gatherer_(gatherer) {}

  void set_peers(std::vector<NodeId> peers) { peers_ = std::move(peers); }
  void tick(Instant now, Second second);
  [[nodiscard]] Instant next_deadline() const { return next_step_; }

  // The other side.
  [[nodiscard]] wire::Answer answer(const wire::Question& question);

 private:
  using Take = std::function<void(const wire::Answer&)>;

  struct Visit {
    NodeId peer;
    std::optional<Serial> names_after;
    std::optional<Second> inventory_from;
    std::deque<Second> wanted;
  };

  void begin_round(Instant now, Second second);
  void end_round(Instant now);
  void ask_names(Instant now, Second second, Visit& visit);
  void ask_inventory(Instant now, Visit& visit);
  void ask_interval(Instant now, Visit& visit);
  void ask(Instant now, const wire::Question& question, Take take);

  UsageBook& book_;
  Gatherer& gatherer_;
  std::vector<NodeId> peers_;
  std::deque<Visit> visits_;  // What remains of this round. The first is under way.
  bool in_round_ = false;
  bool thorough_ = false;
  std::size_t completed_visits_ = 0;
  Instant next_step_ = kLongAgo;
  Instant next_thorough_round_ = kLongAgo;
};

}  // namespace tidegate::telemetry
