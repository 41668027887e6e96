#include "session/path_gauge.h"

#include <cmath>
#include <utility>

#include "policy/derived.h"

namespace tidegate {

void PathGauge::start_from(Instant now, const wire::SliceBundle& bundle) {
  heard_ = {bundle.stamp(), now};
  count_->start_from(bundle.number());
}

bool PathGauge::hear(Instant now, const wire::SliceBundle& bundle) {
  const std::pair datagram(bundle.stamp(), bundle.number());
  if (std::exchange(last_datagram_, datagram) == datagram) return false;
  if (const Heard heard{bundle.stamp(), now}; !heard_ || heard_->is_outdated_by(heard)) heard_ = heard;
  sample_.reset();
  if (bundle.has_echo()) {
    sample_ = now - instant_of(bundle.echo(), now);
    measure_delay(now, *sample_);
  }
  others_lost_ = bundle.lost();
  if (!clear_round_trip_) copies_ = 1 + std::min(bundle.more_copies(), tuning::kMostCopies - 1);
  count_->count(now, bundle.number());
  return true;
}

std::optional<Duration> PathGauge::note_answer() {
  if (!sample_) return std::nullopt;
  // One stall says little about the path.
  const Duration sample = std::clamp<Duration>(*sample_, 0s, 2 * round_trip_ + tuning::kOverdue);
  sample_.reset();
  const bool much_shorter = sample < round_trip_ / 2;
  spread_ += (std::max<Duration>(0s, sample - round_trip_) - spread_) / (much_shorter ? 4 : 8);
  round_trip_ += (sample - round_trip_) / (much_shorter ? 2 : 8);
  return sample;
}

void PathGauge::choose_copies(Instant now, bool may_copy) {
  if (!clear_round_trip_) return;
  copies_ = 1;
  // Copies would add to the owner's backlog.
  if (round_trip_ >= 2 * *clear_round_trip_ + tuning::kCheapRoundTrip || !may_copy) return;
  const double loss = std::max(others_lost_, lost(now)) / tuning::kLossDatagrams;
  const double allowed =
      *clear_round_trip_ < tuning::kCheapRoundTrip ? tuning::kBriefStallChance : tuning::kStallChance;
  for (double all_lost = loss; all_lost > allowed && copies_ < tuning::kMostCopies; all_lost *= loss)
    ++copies_;
}

void PathGauge::label(Instant now, wire::SliceBundle& bundle) {
  bundle.set_stamp(stamp_of(now));
  if (heard_) bundle.set_echo(heard_->reading(now));
  bundle.set_lost(lost(now));
  bundle.set_number(count_->next_number());
  if (clear_round_trip_) bundle.set_more_copies(copies_ - 1);
}

bool PathGauge::lags(const PathGauge& other) const {
  return heard_ && other.heard_ &&
         micros(static_cast<std::int32_t>(heard_->stamp - other.heard_->stamp)) <
             heard_->at - other.heard_->at;
}

// A path that has grown longer stops counting as delay by and by.
void PathGauge::measure_delay(Instant now, Duration round_trip) {
  const Instant before = std::exchange(delay_measured_at_, now);
  best_round_trip_ = before == kLongAgo
                         ? round_trip
                         : std::min(round_trip, best_round_trip_ + (now - before) / tuning::kBacklogFade);
  delay_ = round_trip - best_round_trip_;
}

std::uint32_t PathGauge::lost(Instant now) const {
  if (!count_->has_lost_lately(now)) return 0;
  return std::max(1U, static_cast<std::uint32_t>(std::ceil(count_->loss() * tuning::kLossDatagrams)));
}

}  // namespace tidegate
