// What the control thread learns from the workers of lanes.
#include <algorithm>

#include "datapath/lanes.h"

namespace tidegate {
namespace {

// A report's packet is drawn by its bytes, so it is the harmonic mean that is unbiased. But an offloaded
// packet is no likelier to be drawn than a full one, so it counts for as many as it holds.
[[nodiscard]] float mean_with(float mean, float length) {
  constexpr auto kFull = static_cast<float>(tuning::kFullPacket);
  const float weight = std::max(length, kFull) / std::max(mean, kFull);
  return 1 / (1 / mean + (1 / length - 1 / mean) * weight / (31 + weight));
}

}  // namespace

// As of when they came, or a control thread that is late would take dense flows for thin ones.
void Lanes::read_arrivals(Instant now) {
  arrivals_.clear();
  for (LanePolicer* const worker : workers_) {
    const std::size_t before = arrivals_.size();
    arrivals_.resize(before + worker->arrivals().read_available());
    if (arrivals_.size() > before) worker->arrivals().pop(&arrivals_[before], arrivals_.size() - before);
  }
  if (options_.kernel != nullptr) options_.kernel->take_arrivals(arrivals_);
  if (credit_holders() > 1) std::ranges::sort(arrivals_, {}, &Arrival::at);
  for (const Arrival& arrival : arrivals_) {
    if (gates_.rate_of(arrival.cap) == kUnlimited) continue;
    Gate& gate = gates_.open(now, arrival.cap);
    if (arrival.key != 0) {
      count_sample(now, gate, arrival);
      continue;
    }
    gate.lane.packet_bytes =
        mean_with(gate.lane.packet_bytes, static_cast<float>(std::max(1U, arrival.length)));
    gate.lane.note_length(now, arrival.length);
    if (arrival.is_tcp)
      gate.lane.tcp_packet_bytes =
          mean_with(gate.lane.tcp_packet_bytes, static_cast<float>(std::max(1U, arrival.length)));
    // Beside a flood, TCP that meets no queue falls into timeouts and stays there.
    if (arrival.is_tcp && gate.lane.is_small && gate.allowance.is_lent()) {
      gate.lane.too_shallow_at = now;
      close(now, gate);
      publish(now, gate);
    }
    const auto bytes = static_cast<double>(arrival.bytes);
    if (gate.lane.screens && gates_.has_pool(gate) && !gate.slice_is_all) gate.unasked_demand += bytes;
    if (gate.allowance.is_lent() ? gate.lane.is_small : gate.lane.screens)
      count_held(now, bytes / gate.lane.packet_bytes);
    gate.tcp.count(now, bytes, arrival.is_tcp, gate.shaper, follow_queue(now, gate, bytes));
    gates_.count_demand(now, gate, static_cast<float>(arrival.bytes), std::min(arrival.at, now));
  }
}

Instant Lanes::queued_until(CapId cap) const {
  Instant until = kLongAgo;
  for (const LanePolicer* const worker : workers_) until = std::max(until, worker->queued_until(cap));
  return until;
}

// Books the wait of the bytes that have been offered, and returns the wait that counts as demand. A paced
// sender builds no queue, however much more it could use. While the cap has room, a bucket that is drawn down
// therefore stands for one.
Duration Lanes::follow_queue(Instant now, Gate& gate, double bytes) const {
  if (queue(gate.cap) == LaneQueue::kNone) return 0s;
  const Duration wait = std::max(queued_until(gate.cap), now) - now;
  gate.waited_byte_seconds +=
      to_seconds(wait) * bytes * std::min(1.0, gate.shaper.rate() / (gate.demand.rate() + 1));
  gate.longest_wait = std::max(gate.longest_wait, wait);
  if (queue(gate.cap) == LaneQueue::kThenDrop) return wait;
  const Bucket& bucket = buckets_[gate.cap];
  return std::max(wait, tuning::kTcpQueue * bucket.backlog(now).count() / bucket.depth().count());
}

void Lanes::count_sample(Instant now, Gate& gate, const Arrival& sample) {
  if (gate.addresses == nullptr) return;
  std::ignore = gates_.odds(now, gate, sample.key);
  gate.addresses->count_offered(sample.key, static_cast<double>(sample.bytes));
  gate.addresses->count_passed(sample.key, sample.passed_bytes);
  gate.addresses->publish(sample.key);
}

Lanes::Totals Lanes::count(CapId cap) const {
  Totals totals{};
  if (options_.kernel != nullptr) {
    const KernelPath::CapTotals kernel = options_.kernel->totals(cap);
    totals = {kernel.spent, kernel.dropped, kernel.marked};
  }
  for (const LanePolicer* const worker : workers_) {
    totals.forwarded_bytes += worker->worker_credit().spent(cap);
    totals.dropped_bytes += worker->counts(cap).dropped_bytes.get();
    totals.marked_bytes += worker->counts(cap).marked_bytes.get();
  }
  return totals;
}

void Lanes::gather(Gate& gate) {
  if (gates_.rate_of(gate.cap) == kUnlimited) return;
  const Totals totals = count(gate.cap);
  Totals& before = gathered_[gate.cap];
  if (totals == before) return;
  gate.forwarded_bytes += totals.forwarded_bytes - before.forwarded_bytes;
  gate.dropped_bytes[static_cast<std::size_t>(gate.lane.cause)] +=
      totals.dropped_bytes - before.dropped_bytes;
  gate.marked_bytes += totals.marked_bytes - before.marked_bytes;
  gate.lane.used_at = polled_at_;
  before = totals;
}

bool Lanes::has_new_drops(CapId cap) const {
  const Totals totals = count(cap);
  const Totals& before = gathered_[cap];
  return (totals.dropped_bytes != before.dropped_bytes || totals.marked_bytes != before.marked_bytes) &&
         gates_.rate_of(cap) != kUnlimited;
}

}  // namespace tidegate
