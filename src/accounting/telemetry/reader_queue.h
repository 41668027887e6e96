#pragma once

#include <functional>
#include <list>
#include <optional>

#include "base/time.h"
#include "wire/outbox.h"

namespace tidegate::telemetry {

// Whether the question serves somebody who only looks: `explain`, rates, the status page, or a bill's open
// interval. All others keep the books or the clock, and are answered at once.
[[nodiscard]] bool is_for_reader(const wire::Question& question);

// How long its asker waits for the answer to such a question.
[[nodiscard]] Duration patience_for(const wire::Question& question);

// Holds readers' questions until the node has nothing else to do. Each is worked out once, however often it
// is repeated, and is dropped when its asker has given up.
class ReaderQueue {
 public:
  // Each call does a few milliseconds of work, and the last returns the answer.
  using Work = std::function<std::optional<wire::Answer>(Instant now)>;

  explicit ReaderQueue(Outbox& outbox) : outbox_(outbox) {}

  // `message` must hold a question.
  void add(Instant now, NodeId from, const wire::TelemetryMessage& message, Work work);

  // Does one step, and returns false if there was none to do. A question whose work throws is forgotten.
  bool serve(Instant now);

 private:
  struct Entry {
    NodeId from;
    std::uint64_t call = 0;
    Instant deadline;
    Work work;
    wire::Answer answer;
  };

  Outbox& outbox_;
  std::list<Entry> brief_;  // Oldest first. They go before any detail, so `explain` delays no other reader.
  // Newest first. When there are too many for the time, the oldest would all be answered just too late.
  std::list<Entry> details_;
  std::list<Entry> begun_;     // At most one. It is finished before another detail begins.
  std::list<Entry> answered_;  // In case an answer is lost.
};

}  // namespace tidegate::telemetry
