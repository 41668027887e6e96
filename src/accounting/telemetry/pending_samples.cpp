#include "telemetry/pending_samples.h"

#include <algorithm>
#include <utility>

#include "telemetry/explain/ceilings.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kStartingTime = 50ms;  // No server has a lease and a table sooner.
constexpr std::size_t kMostLines = 200'000;

}  // namespace

void Sample::add_earlier(const Sample& earlier) {
  lines.insert(lines.begin(), earlier.lines.begin(), earlier.lines.end());
  if (!between_groups) {
    between_groups = earlier.between_groups;
  } else if (earlier.between_groups) {
    between_groups->add(*earlier.between_groups);
  }
  ceilings.insert(ceilings.begin(), earlier.ceilings.begin(), earlier.ceilings.end());
  talkers.insert(talkers.begin(), earlier.talkers.begin(), earlier.talkers.end());
  incomplete = incomplete || earlier.incomplete;
  unconfirmed = unconfirmed || earlier.unconfirmed;
  unconfirmed_before = std::max(unconfirmed_before, earlier.unconfirmed_before);
  last_packet = std::max(last_packet, earlier.last_packet);
  unpoliced = unpoliced || earlier.unpoliced;
  if (is_leased(condition.lease_state) && earlier.condition.lease_state != LeaseState::kLeased)
    condition.lease_state = earlier.condition.lease_state;
  condition.stalled = condition.stalled || earlier.condition.stalled;
  condition.received_packets += earlier.condition.received_packets;
  condition.socket_dropped_packets += earlier.condition.socket_dropped_packets;
}

PendingSamples::PendingSamples(Instant started, Duration wall_time)
    : from_(started + kStartingTime), next_sample_(started - wall_time % 1s + 1s) {}

void PendingSamples::hold(Instant taken, Sample sample) {
  while (next_sample_ <= taken) next_sample_ += 1s;
  sample.talkers = {};
  sample.lines = sorted_and_merged(std::move(sample.lines));
  thin_ceilings(sample.ceilings, 0, sample.lines);
  sample.ceilings.shrink_to_fit();
  lines_ += sample.lines.size() + 1;
  held_.push_back({taken, std::move(sample)});
  for (; lines_ > kMostLines; held_.pop_front()) {
    lines_ -= held_.front().sample.lines.size() + 1;
    from_ = held_.front().taken;
    has_lost_some_ = true;
  }
}

Instant PendingSamples::until() const { return held_.empty() ? from_ : held_.back().taken + kStartingTime; }

bool PendingSamples::end_an_idle_run() const {
  const auto is_billable = [](const Held& held) {
    return held.sample.is_doubtful() || std::ranges::any_of(held.sample.lines, &Line::forwarded);
  };
  return !held_.empty() && held_.back().sample.stopping && !has_lost_some_ &&
         std::ranges::none_of(held_, is_billable);
}

std::deque<PendingSamples::Held> PendingSamples::take() {
  lines_ = 0;
  return std::exchange(held_, {});
}

}  // namespace tidegate::telemetry
