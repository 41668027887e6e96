#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "base/node_id.h"
#include "base/time.h"
#include "wire/outbox.h"

namespace tidegate::telemetry {

struct Heard {
  Instant at;
  wire::Answer answer;
};
using Answers = std::map<NodeId, Heard>;

struct Inquiry {
  std::map<NodeId, wire::Question> questions;
  std::set<NodeId> optional;  // Asked, but not waited for, as they seem to be down.
  Duration timeout = 700ms;
  Duration repeat_after = 250ms;
  std::function<bool(const Answers&)> suffices;  // If given, such answers end the wait.
};

// Asks several nodes a question each, and hands over whatever answers come in time.
class Gatherer {
 public:
  using Done = std::function<void(Instant now, const Answers& answers)>;

  // `seed` must differ at each start, so that an answer to an earlier process matches no call.
  Gatherer(Outbox& outbox, std::uint64_t seed) : outbox_(outbox), last_call_(seed >> 32) {}

  // `done` runs exactly once, from receive() or tick().
  void ask(Instant now, Inquiry inquiry, Done done);

  void receive(Instant now, NodeId from, const wire::TelemetryMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] std::size_t calls_in_flight() const { return calls_.size(); }

 private:
  struct Call {
    Inquiry unanswered;
    Instant deadline;
    Instant next_sending;
    Answers answers;
    Done done;
  };

  void send(Instant now, std::uint64_t id, Call& call);
  void finish(Instant now, std::uint64_t id);

  Outbox& outbox_;
  std::uint64_t last_call_;
  std::map<std::uint64_t, Call> calls_;
};

void send_answer(Outbox& outbox, NodeId to, std::uint64_t call, wire::Answer answer);

}  // namespace tidegate::telemetry
