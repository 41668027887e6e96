#include "monitor/explainer.h"

#include <algorithm>
#include <limits>

#include "base/status.h"
#include "config/state/machine.h"
#include "monitor/summary.h"

namespace tidegate::monitor {

using telemetry::Second;

absl::StatusOr<Second> horizon_of(telemetry::Hub* hub, Instant now) {
  if (hub == nullptr) return absl::UnavailableError("this replica cannot open its telemetry file");
  return hub->horizon(now);
}

absl::Status Explainer::check_room(Instant now) {
  TIDEGATE_TRY(horizon_of(keeper_.core(), now).status());
  return keeper_.core()->check_room_to_explain();
}

void Explainer::explain(const Subject& subject, std::optional<Second> moment, telemetry::Span span,
                        const http::Reply& reply) {
  thread_.visit_node(
      [=](Instant, AllocatorNode& node) {
        return subject.question(node.config(), moment.value_or(std::numeric_limits<Second>::max()), span);
      },
      [=, this](Instant later, const wire::Question::Holder& question) {
        if (const absl::Status status = check_room(later); !status.ok())
          return reply(http::error_response(status));
        keeper_.core()->holder(later, question,
                               [=, this](const absl::StatusOr<wire::Answer::Holder>& holder) {
                                 if (!holder.ok()) return reply(http::error_response(holder.status()));
                                 explain_holder(subject, subject.within_view(*holder), moment, span, reply);
                               });
      });
}

void Explainer::explain_holder(const Subject& subject, const wire::Answer::Holder& holder,
                               std::optional<Second> moment, telemetry::Span span, const http::Reply& reply) {
  thread_.visit_node(
      [=](Instant now, AllocatorNode& node) -> absl::StatusOr<std::vector<ExplainedStay>> {
        absl::StatusOr<ExplainedGroup> found = subject.find(node.config(), holder, span);
        if (absl::IsNotFound(found.status()) && !node.serving(now))
          return absl::UnavailableError("this replica knows of no such group, but has yet to catch up");
        TIDEGATE_ASSIGN(ExplainedGroup group, std::move(found));
        std::vector<ExplainedStay> stays =
            subject.find_elsewhere(node.config(), holder, span, group.limits.serial);
        stays.insert(stays.begin(), {std::move(group), {.span = span}});
        return stays;
      },
      [this, moment, span, reply, watched = holder.watched(), is_private = subject.is_private()](
          Instant later, absl::StatusOr<std::vector<ExplainedStay>> stays) {
        const absl::Status status = stays.ok() ? check_room(later) : stays.status();
        if (!status.ok()) return reply(http::error_response(status));
        ExplainedGroup& group = stays->front().group;
        // A period that would reach into the future ends now, and only its own middle names it for good.
        if (moment) group.at = std::min(*moment, span.until - (span.length() + 1) / 2);
        if (moment && !watched) group.unsure = thread_.host().self;
        explain_stays(later, *std::move(stays), is_private, reply);
      });
}

// Asks about all stays at once, and replies when the last is in. The first is the answer's own group.
void Explainer::explain_stays(Instant now, std::vector<ExplainedStay> stays, bool is_private,
                              const http::Reply& reply) {
  struct Progress {
    std::size_t awaited = 0;
    std::vector<ExplainedStay> stays;
    absl::Status status;
  };
  const auto progress = std::make_shared<Progress>(Progress{stays.size(), std::move(stays)});
  const auto render = [progress] {
    const std::span<const ExplainedStay> all = progress->stays;
    return explanation_json(all.front().group, all.front().explanation, all.subspan(1));
  };
  for (ExplainedStay& stay : progress->stays) {
    const auto take = [progress, &stay, is_private, reply,
                       render](absl::StatusOr<telemetry::Explanation> explanation) {
      progress->status.Update(explanation.status());
      if (explanation.ok()) stay.explanation = *std::move(explanation);
      if (is_private) forget_others(stay.explanation);
      if (--progress->awaited > 0) return;
      progress->status.ok() ? reply({.render = render}) : reply(http::error_response(progress->status));
    };
    keeper_.core()->explain(now, stay.group.limits.serial, stay.explanation.span, take);
  }
}

}  // namespace tidegate::monitor
