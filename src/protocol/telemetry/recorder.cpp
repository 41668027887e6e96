#include "telemetry/recorder.h"

#include <algorithm>
#include <utility>

#include "telemetry/busiest.h"

namespace tidegate::telemetry {
namespace {

constexpr std::int64_t kHandIns = 5;

std::vector<Line> sorted_and_merged(std::vector<Line> lines) {
  std::ranges::stable_sort(lines, {}, &Line::key);
  std::size_t kept = 0;
  for (const Line& line : lines) {
    if (kept > 0 && lines[kept - 1].key == line.key) {
      lines[kept - 1].add(line);
      lines[kept - 1].slice_ppm = line.slice_ppm;
    } else {
      lines[kept++] = line;
    }
  }
  lines.resize(kept);
  return lines;
}

// Takes one of `parts` even parts out of `rest`, rounded up, so that the last part leaves nothing.
Sample take_part(Sample& rest, std::uint64_t parts) {
  const auto take = [parts](std::uint64_t& count) {
    const std::uint64_t part = (count + parts - 1) / parts;
    count -= part;
    return part;
  };
  Sample part{.condition = rest.condition};
  part.condition.received_packets = take(rest.condition.received_packets);
  part.condition.socket_dropped_packets = take(rest.condition.socket_dropped_packets);
  for (Line& whole : rest.lines) {
    Line line = whole;
    line.offered = take(whole.offered);
    line.forwarded = take(whole.forwarded);
    line.too_big = take(whole.too_big);
    line.unsent = take(whole.unsent);
    line.over_ceiling = take(whole.over_ceiling);
    line.marked = take(whole.marked);
    line.waited_byte_millis = take(whole.waited_byte_millis);
    std::ranges::transform(whole.dropped, line.dropped.begin(), take);
    if (line.offered + line.forwarded + line.all_dropped() > 0) part.lines.push_back(line);
  }
  for (Talker& whole : rest.talkers) {
    Talker talker = whole;
    talker.forwarded = take(whole.forwarded);
    talker.dropped = take(whole.dropped);
    talker.samples = take(whole.samples);
    part.talkers.push_back(talker);
  }
  return part;
}

}  // namespace

Recorder::Recorder(NodeId self, Database& database, Outbox& outbox, std::uint64_t seed, Complain complain)
    : outbox_(outbox),
      complain_(std::move(complain)),
      gatherer_(outbox, seed),
      clock_(self, gatherer_),
      log_(database),
      statements_(log_),
      random_(seed) {
  clock_.set_recorded_until(statements_.until());
  survive(complain_, [&] { statements_.save(); });
}

void Recorder::set_region(const Region& region) {
  clock_.set_region(region);
  std::map<NodeId, Second> known;
  for (const ReplicaEntry& replica : region.replicas) known[replica.id] = booked_until_[replica.id];
  booked_until_ = std::move(known);
}

void Recorder::receive(Instant now, NodeId from, const wire::TelemetryMessage& message) {
  if (from.role != Role::kAllocator) return;
  if (!message.has_question()) return gatherer_.receive(now, from, message);

  survive(complain_, [&] {
    // A question is repeated when its answer is slow, and working that out again would only slow the next.
    auto& [call, reply] = last_answers_[from];
    if (call == 0 || call != message.call()) reply = answer(now, from, message.question());
    call = message.call();
    send_answer(outbox_, from, call, reply);
  });
}

void Recorder::tick(Instant now) {
  clock_.tick(now);
  gatherer_.tick(now);
  if (!resumed_ && clock_.is_set()) {
    resumed_ = true;
    statements_.resume(std::max(clock_.second_at(now), statements_.until()));
    survive(complain_, [&] { statements_.save(); });
  }
}

Instant Recorder::next_deadline() const {
  if (!resumed_ && clock_.is_set()) return kLongAgo;
  return std::min(clock_.next_deadline(), gatherer_.next_deadline());
}

Instant Recorder::next_sample() const { return resumed_ ? clock_.start_of(statements_.until() + 1) : kNever; }

void Recorder::record(Instant taken, Sample sample) {
  if (!resumed_) return;
  const Second now = clock_.second_at(taken);
  if (now - statements_.until() > kDetailRetention) statements_.resume(now - 1);

  // After a stall nobody knows which second had the traffic, and giving it all to one would invent a peak.
  const Second seconds = std::max<Second>(now - statements_.until(), 1);
  sample.lines = sorted_and_merged(std::move(sample.lines));
  sample.talkers = condense(std::move(sample.talkers), random_);
  sample.condition.averaged = seconds > 1;
  for (Second left = seconds; left > 0; --left) record_second(take_part(sample, left));

  if (sample.stopping) {
    statements_.close(true);
  } else {
    statements_.close_if_due();
  }
  clock_.set_recorded_until(statements_.until());
  survive(complain_, [&] { statements_.save(); });
  stopped_samples_ = sample.stopping ? stopped_samples_ + 1 : 0;
  if (sample.stopping && stopped_samples_ <= kHandIns) survive(complain_, [&] { hand_in_statements(); });
}

void Recorder::record_second(const Sample& sample) {
  const Second second = statements_.until();
  const bool partial = statements_.next_is_partial();
  statements_.add(sample.lines);
  if (partial) return;  // The log lists only whole seconds.
  survive(complain_, [&] {
    if (second % 60 == 0) log_.prune(second);
    log_.append(second, sample.condition, sample.lines, sample.talkers);
  });
}

// The replicas' next question may come too late for a server that is about to exit or leave the roster.
void Recorder::hand_in_statements() {
  for (const auto& [replica, until] : booked_until_) {
    wire::Question::Statements question;
    question.set_after(until);
    send_answer(outbox_, replica, 0, statements_.answer(question));
  }
}

wire::Answer Recorder::answer(Instant now, NodeId from, const wire::Question& question) {
  if (question.has_time()) return clock_.answer(now);
  if (question.has_detail()) return detail(question.detail());
  if (question.has_busiest()) return busiest(question.busiest());
  if (!question.has_statements()) return {};
  if (!question.statements().preview()) booked_until_[from] = question.statements().after();
  return statements_.answer(question.statements());
}

wire::Answer Recorder::detail(const wire::Question::Detail& question) {
  const Second from = std::clamp<Second>(question.from(), 0, statements_.until());
  const Span span{from, std::min(question.until(), from + kMaxDetailSpan)};
  wire::Answer answer;
  const KeyRange keys = keys_of(question.serial(), question.serial());
  std::vector<Line> history;
  std::vector<Talker> talkers;
  for (wire::Spell& spell : log_.spells(span)) {
    for (Second second = spell.from(); second < spell.until(); ++second) {
      for (Line line : log_.lines(second, keys)) {
        line.key = key_of(second, direction_in(line.key));
        history.push_back(line);
      }
      if (span.contains(second)) std::ranges::copy(log_.talkers(second, keys), std::back_inserter(talkers));
    }
    *answer.mutable_detail()->add_spells() = std::move(spell);
  }
  answer.mutable_detail()->set_lines(pack(history));
  if (!talkers.empty()) answer.mutable_detail()->set_talkers(pack(largest(std::move(talkers))));
  return answer;
}

wire::Answer Recorder::busiest(const wire::Question::Busiest& question) {
  const Second second = std::clamp<Second>(question.second(), 0, statements_.until());
  return answer_busiest(question, log_.lines(second), log_.spells({second + 1 - kOverflowMemory, second + 1}),
                        std::uniform_real_distribution<double>()(random_));
}

}  // namespace tidegate::telemetry
