#include "telemetry/explain/detail_reader.h"

#include <algorithm>

#include "telemetry/explain/blame.h"
#include "telemetry/explain/ceilings.h"

namespace tidegate::telemetry {
namespace {

// The log drops its oldest minute now and then. The first step lists the seconds, and so must read that one.
constexpr int kSecondsPerStep = 128;

}  // namespace

DetailReader::DetailReader(ServerLog& log, const wire::Question::Detail& question, Second recorded_until)
    : log_(log), keys_(keys_of(question.serial(), question.serial())) {
  const Second from = std::clamp<Second>(question.from(), 0, recorded_until);
  span_ = {from, std::min(question.until(), from + kMaxDetailSpan)};
}

std::optional<wire::Answer> DetailReader::step() {
  if (!spells_) spells_ = log_.spells(log_.with_whole_stalls(with_seconds_around(span_)));
  int left = kSecondsPerStep;
  for (const wire::Spell& spell : *spells_) {
    for (next_ = std::max(next_, spell.from()); next_ < spell.until(); ++next_) {
      if (left-- == 0) return std::nullopt;
      read(next_);
    }
  }
  wire::Answer answer;
  wire::Answer::Detail& detail = *answer.mutable_detail();
  detail.mutable_spells()->Add(spells_->begin(), spells_->end());
  detail.set_lines(pack(lines_));
  if (!ceilings_.empty()) detail.set_ceilings(pack(ceilings_));
  if (!talkers_.empty()) detail.set_talkers(pack(largest(std::move(talkers_))));
  return answer;
}

void DetailReader::read(Second second) {
  std::vector<Line> lines = log_.lines(second, keys_);
  std::vector<Line> inside = log_.ceilings(second, keys_);
  thin_ceilings(inside, ceilings_in_answer(span_), lines);
  const auto by_second = [second](Line line) {
    line.key = key_of(second, direction_in(line.key));
    return line;
  };
  std::ranges::transform(lines, std::back_inserter(lines_), by_second);
  std::ranges::transform(inside, std::back_inserter(ceilings_), by_second);
  if (span_.contains(second)) std::ranges::copy(log_.talkers(second, keys_), std::back_inserter(talkers_));
}

}  // namespace tidegate::telemetry
