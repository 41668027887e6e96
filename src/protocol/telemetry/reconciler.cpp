#include "telemetry/reconciler.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

constexpr Duration kRoundInterval = 30s;
constexpr Duration kThoroughInterval = 1h;  // Of rounds that look at the whole book.
constexpr Second kRecent = 2 * 3600;        // What the other rounds look at.
constexpr Duration kRetryInterval = 500ms;
constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kPausePerByte = 1us;  // Copying takes 1 MB a second at most.
constexpr int kNamesPerAnswer = 2048;

}  // namespace

void Reconciler::tick(Instant now, Second second) {
  if (now < next_step_) return;
  next_step_ = now + kRoundInterval;  // Stands only if this step throws.
  if (!in_round_) begin_round(now, second);

  for (; !visits_.empty(); visits_.pop_front(), ++completed_visits_) {
    Visit& visit = visits_.front();
    if (visit.names_after) return ask_names(now, second, visit);
    if (!visit.wanted.empty()) return ask_interval(now, visit);
    if (visit.inventory_from) return ask_inventory(now, visit);
  }
  end_round(now);
}

void Reconciler::begin_round(Instant now, Second second) {
  in_round_ = true;
  thorough_ = now >= next_thorough_round_;
  completed_visits_ = 0;
  for (const NodeId peer : peers_) {
    // Intervals that are about to expire are left, lest two books hand them to and fro.
    Visit visit{.peer = peer, .inventory_from = second - (thorough_ ? kBookRetention - 3600 : kRecent)};
    if (next_thorough_round_ == kLongAgo) visit.names_after = 0;
    visits_.push_back(visit);
  }
  book_.prune(second);
}

void Reconciler::end_round(Instant now) {
  in_round_ = false;
  // With this replica, that many make a majority.
  if (thorough_ && completed_visits_ >= (peers_.size() + 1) / 2) {
    book_.mark_whole();
    next_thorough_round_ = now + kThoroughInterval;
  }
  next_step_ = now + (book_.is_whole() ? kRoundInterval : kRetryInterval);
}

void Reconciler::ask_names(Instant now, Second second, Visit& visit) {
  wire::Question question;
  question.mutable_names()->set_after(*visit.names_after);
  ask(now, question, [this, second, &visit](const wire::Answer& answer) {
    const wire::Answer::Names& names = answer.names();
    book_.adopt(names, second);
    visit.names_after.reset();
    if (names.serials_size() == kNamesPerAnswer) visit.names_after = *names.serials().rbegin();
  });
}

void Reconciler::ask_inventory(Instant now, Visit& visit) {
  wire::Question question;
  question.mutable_inventory()->set_from(*visit.inventory_from);
  ask(now, question, [this, &visit](const wire::Answer& answer) {
    const wire::Answer::Inventory& inventory = answer.inventory();
    visit.inventory_from.reset();
    if (inventory.names() > book_.name_count()) visit.names_after = 0;
    for (int row = 0; row < std::min(inventory.starts_size(), inventory.covered_seconds_size()); ++row) {
      const Second start = inventory.starts(row);
      if (std::cmp_greater(inventory.covered_seconds(row), book_.covered_seconds(start))) {
        visit.wanted.push_back(start);
      }
      if (inventory.more()) visit.inventory_from = start + 1;
    }
  });
}

void Reconciler::ask_interval(Instant now, Visit& visit) {
  wire::Question question;
  question.mutable_interval()->set_start(visit.wanted.front());
  *question.mutable_interval()->mutable_held() = book_.coverage(visit.wanted.front()).to_wire();
  ask(now, question, [this, &visit](const wire::Answer& answer) {
    Tallies tallies;
    add_to(tallies, answer.interval().tallies());
    book_.adopt(visit.wanted.front(), Coverage(answer.interval().coverage()), tallies);
    visit.wanted.pop_front();
  });
}

void Reconciler::ask(Instant now, const wire::Question& question, Take take) {
  Inquiry inquiry{.timeout = kAnswerTimeout, .repeat_after = kAnswerTimeout / 4};
  inquiry.questions[visits_.front().peer] = question;
  next_step_ = kNever;
  gatherer_.ask(now, std::move(inquiry),
                [this, take = std::move(take)](Instant done, const Answers& answers) {
                  next_step_ = done + kRoundInterval;  // Stands only if `take` throws.
                  if (answers.empty()) {
                    visits_.pop_front();
                    next_step_ = done;
                    return;
                  }
                  const wire::Answer& answer = answers.begin()->second.answer;
                  take(answer);
                  next_step_ = done + kPausePerByte * static_cast<std::int64_t>(answer.ByteSizeLong());
                });
}

wire::Answer Reconciler::answer(const wire::Question& question) {
  wire::Answer answer;
  if (question.has_inventory()) {
    *answer.mutable_inventory() = book_.inventory(question.inventory().from());
  } else if (question.has_interval()) {
    const Second start = question.interval().start();
    if (const Coverage coverage = book_.coverage(start);
        coverage.exceeds(Coverage(question.interval().held()))) {
      *answer.mutable_interval()->mutable_coverage() = coverage.to_wire();
      *answer.mutable_interval()->mutable_tallies() = to_wire(book_.tallies(start));
    }
  } else if (question.has_names()) {
    *answer.mutable_names() = book_.names_after(question.names().after(), kNamesPerAnswer);
  }
  return answer;
}

}  // namespace tidegate::telemetry
