// What a Recorder answers the replicas.
#include <algorithm>

#include "telemetry/billing/recovery/roster_check.h"
#include "telemetry/explain/backlog.h"
#include "telemetry/explain/busiest.h"
#include "telemetry/explain/detail_reader.h"
#include "telemetry/rates/sweep.h"
#include "telemetry/recorder.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kIntervalTimeout = 3s;  // The answer has every group's sums.

}  // namespace

ReaderQueue::Work Recorder::work_for(NodeId from, const wire::Question& question) {
  if (!question.has_detail()) return [=, this](Instant now) { return answer(now, from, question); };
  return [reader = DetailReader(log_, question.detail(), statements_.until())](Instant) mutable {
    return reader.step();
  };
}

wire::Answer Recorder::answer(Instant now, NodeId from, const wire::Question& question) {
  if (question.has_time()) return clock_.answer(now);
  if (question.has_busiest()) return busiest(question.busiest());
  if (question.has_rates()) return answer_rates(question.rates(), log_, roster_size_);
  if (question.has_inventory()) return server_inventory(roster_version_, newest_serial_);
  if (question.has_decision()) return decide(now, from, question.decision());
  if (!question.has_statements()) return {};
  check_origin(now, from, question.statements());
  if (!resumed_) {
    if (!question.statements().preview())
      booked_at_start_ = std::max<Second>(booked_at_start_.value_or(0), question.statements().after());
    return {};
  }
  if (!question.statements().preview()) booked_until_[from] = question.statements().after();
  if (!question.statements().preview() && statements_.close_early(question.statements().until()))
    save(/*durably=*/false);
  wire::Answer list = statements_for(from, question.statements());
  if (question.statements().preview() || !list.has_statements()) return list;
  avoid_booked_second(from);
  if (booked_by_majority() > running_since_) announcer_.note_booked(running_since_);
  list.mutable_statements()->set_urgent(booked_until_[from] < owed_until_ &&
                                        !list.statements().statements().empty());
  return list;
}

void Recorder::check_origin(Instant now, NodeId replica, const wire::Question::Statements& question) {
  if (const std::optional<Second> start = origin_.note_question(replica, question)) {
    Inquiry inquiry{.timeout = kIntervalTimeout, .repeat_after = kIntervalTimeout};
    inquiry.questions[replica].mutable_interval()->set_start(*start);
    gatherer_.ask(now, std::move(inquiry), [this, until = question.after()](Instant, const Answers& answers) {
      for (const auto& [book, heard] : answers)
        survive(complain_, [&] { origin_.note_book(book, until, heard.answer.interval()); });
      follow_origin();
    });
  }
  follow_origin();
  if (!resumed_ || !origin_.may_state_to(replica)) return;
  if (!twins_.shows_twin(replica, question, {clock_.second_at(now), clock_.wall_time(now) / 1s})) return;
  origin_.leave_twin(running_since_);
  forget_last_region();
  save(/*durably=*/true);
}

// A stop on another disk may have stated this run's first second, and no book takes a second twice. The run
// then starts with the next one.
void Recorder::avoid_booked_second(NodeId replica) {
  const bool is_first_answer = answered_.insert(replica).second;
  if ((!is_first_answer && stopped_.has_value()) || booked_until_[replica] != running_since_ + 1) return;
  const Second booked = running_since_++;
  if (statements_.until() < running_since_) {
    statements_.skip_to(running_since_);
    owes_remainder_ = owes_remainder_ || running_since_ % kInterval == 0;
  }
  // Bytes that it has stated for that second stay a gap: a book that lacks the stop may take them, so they
  // cannot be sent again. A book that asks after another may just have copied this run's own second.
  if (began_with_bytes_ && answered_.size() == 1) statements_.add_remainder(booked, {}, /*partial=*/true);
  if (stopped_ == false) stopped_.reset();
}

wire::Answer Recorder::statements_for(NodeId replica, const wire::Question::Statements& question) {
  if (!origin_.may_state_to(replica) || twins_.is_in_doubt()) return {};
  wire::Answer list = statements_.answer(question);
  *list.mutable_statements()->mutable_foreign_usage() = origin_.foreign_usage();
  return list;
}

// The operator gets no answer unless the decision is on the disk.
wire::Answer Recorder::decide(Instant now, NodeId replica, const wire::Question::Decision& decision) {
  if (!resumed_ || !origin_.may_state_to(replica)) return {};
  origin_.save();
  if (decision.region() != consensus::kUnknownRegion) {
    const Second adopted_at = origin_.foreign_usage().adopted_at();
    origin_.decide(decision);
    if (origin_.foreign_usage().adopted_at() != adopted_at) {
      for (auto& [other, until] : booked_until_) until = 0;
      start_urging(now);
    }
    database_.flush();
  }
  wire::Answer answer;
  *answer.mutable_foreign_usage() = origin_.foreign_usage();
  return answer;
}

wire::Answer Recorder::busiest(const wire::Question::Busiest& question) {
  const Second second = std::clamp<Second>(question.second(), 0, statements_.until());
  const std::vector<wire::Spell> spells =
      log_.spells(log_.with_whole_stalls({second + 1 - kOverflowMemory, second + 1}));
  const auto lines = [this](Second one) { return log_.lines(one); };
  const auto ceilings = [this](Second one) { return log_.ceilings(one); };
  return answer_busiest(
      question, without_backlogs(second, spells, lines),
      question.keys().empty() ? std::vector<Line>{} : without_backlogs(second, spells, ceilings), spells,
      std::uniform_real_distribution<double>()(random_));
}

}  // namespace tidegate::telemetry
