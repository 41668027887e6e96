#include "telemetry/gatherer.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidegate::telemetry {
namespace {

bool awaits_somebody(const Inquiry& inquiry) {
  return std::ranges::any_of(inquiry.questions,
                             [&](const auto& entry) { return !inquiry.optional.contains(entry.first); });
}

}  // namespace

void Gatherer::ask(Instant now, Inquiry inquiry, Done done) {
  const Instant deadline = inquiry.questions.empty() ? now : now + inquiry.timeout;
  const std::uint64_t id = ++last_call_;
  Call& call = calls_[id] = {.unanswered = std::move(inquiry), .deadline = deadline, .done = std::move(done)};
  send(now, id, call);
}

void Gatherer::receive(Instant now, NodeId from, const wire::TelemetryMessage& message) {
  const auto found = calls_.find(message.call());
  if (found == calls_.end() || found->second.unanswered.questions.erase(from) == 0) return;
  found->second.answers[from] = {now, message.answer()};
  const Inquiry& rest = found->second.unanswered;
  if (!awaits_somebody(rest) || (rest.suffices && rest.suffices(found->second.answers)))
    finish(now, found->first);
}

void Gatherer::tick(Instant now) {
  std::vector<std::uint64_t> over;
  for (auto& [id, call] : calls_) {
    if (call.deadline <= now) {
      over.push_back(id);
    } else if (call.next_sending <= now) {
      send(now, id, call);
    }
  }
  for (const std::uint64_t id : over) finish(now, id);
}

Instant Gatherer::next_deadline() const {
  Instant next = kNever;
  for (const auto& [id, call] : calls_) next = std::min({next, call.deadline, call.next_sending});
  return next;
}

void Gatherer::send(Instant now, std::uint64_t id, Call& call) {
  wire::Envelope envelope;
  envelope.mutable_telemetry()->set_call(id);
  for (const auto& [node, question] : call.unanswered.questions) {
    *envelope.mutable_telemetry()->mutable_question() = question;
    outbox_.send(node, envelope);
  }
  call.next_sending = now + call.unanswered.repeat_after;
}

void Gatherer::finish(Instant now, std::uint64_t id) {
  const auto call = calls_.extract(id);
  call.mapped().done(now, call.mapped().answers);
}

void send_answer(Outbox& outbox, NodeId to, std::uint64_t call, wire::Answer answer) {
  wire::Envelope envelope;
  envelope.mutable_telemetry()->set_call(call);
  *envelope.mutable_telemetry()->mutable_answer() = std::move(answer);
  outbox.send(to, envelope);
}

}  // namespace tidegate::telemetry
