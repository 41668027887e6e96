#include "scenario/schedule.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "scenario/script.h"

namespace tidegate::scenario {

Lane::Lane(const Scenario& scenario, std::uint32_t row, std::uint16_t server)
    : packet_{.row = row, .server = server, .bytes = scenario.rows[row].bytes},
      random_(scenario.seed, std::uint64_t{row} << 16U | server),
      end_(std::min(scenario.rows[row].end, scenario.duration)),
      at_ns_(static_cast<double>(scenario.rows[row].start.count())),
      gap_ns_(1e9 * static_cast<double>(scenario.rows[row].servers.size()) * scenario.rows[row].burst /
              scenario.rows[row].packets_per_second()),
      burst_(scenario.rows[row].burst),
      left_in_burst_(burst_),
      poisson_(scenario.rows[row].pacing == Pacing::kPoisson),
      imix_(scenario.rows[row].bytes == kImix) {
  at_ns_ += gap_ns_ * (poisson_ ? random_.exponential() : random_.unit());
  settle();
}

void Lane::advance() {
  if (--left_in_burst_ == 0) {
    left_in_burst_ = burst_;
    at_ns_ += poisson_ ? gap_ns_ * random_.exponential() : gap_ns_;
  }
  settle();
}

void Lane::settle() {
  // A row with a rate of zero has an infinite gap, which fails this comparison.
  packet_.at =
      at_ns_ < static_cast<double>(end_.count()) ? Duration{static_cast<std::int64_t>(at_ns_)} : end_;
  if (imix_) packet_.bytes = kImixLengths[random_.below(kImixLengths.size())];
}

Schedule::Schedule(const Scenario& scenario) : Schedule(scenario, server_range(0, scenario.servers)) {}

Schedule::Schedule(const Scenario& scenario, std::span<const std::uint16_t> servers)
    : scenario_(&scenario), carried_(scenario.servers), waiting_rows_(scenario.rows.size()) {
  for (const std::uint16_t server : servers) carried_.at(server) = true;
  std::iota(waiting_rows_.begin(), waiting_rows_.end(), 0);
  std::ranges::stable_sort(waiting_rows_, std::greater{},
                           [&](std::uint32_t row) { return scenario.rows[row].start; });
  open_started_rows();
}

void Schedule::advance() {
  Lane& lane = lanes_[due_.front().lane];
  lane.advance();
  if (lane.done()) {
    free_lanes_.push_back(due_.front().lane);
    due_.front() = due_.back();
    due_.pop_back();
  } else {
    due_.front().at = lane.packet().at;
  }
  if (!due_.empty()) sink_front();
  if (due_.empty() || next_start_ <= due_.front().at) open_started_rows();
}

void Schedule::open_started_rows() {
  for (; !waiting_rows_.empty(); waiting_rows_.pop_back()) {
    const std::uint32_t row = waiting_rows_.back();
    next_start_ = scenario_->rows[row].start;
    if (!due_.empty() && next_start_ > due_.front().at) return;
    for (const std::uint16_t server : scenario_->rows[row].servers) {
      if (carried_[server]) open(Lane(*scenario_, row, server));
    }
  }
  next_start_ = Duration::max();
}

void Schedule::open(const Lane& lane) {
  if (lane.done()) return;
  auto slot = static_cast<std::uint32_t>(lanes_.size());
  if (free_lanes_.empty()) {
    lanes_.push_back(lane);
  } else {
    slot = free_lanes_.back();
    free_lanes_.pop_back();
    lanes_[slot] = lane;
  }
  due_.push_back({lane.packet().at, slot});
  std::ranges::push_heap(due_, std::greater{}, &Due::at);
}

// Unlike pop_heap and push_heap, this stops at once for the next packet of a burst, and keeps it in front.
void Schedule::sink_front() {
  const Due moving = due_.front();
  std::size_t hole = 0;
  for (std::size_t child = 1; child < due_.size(); child = 2 * hole + 1) {
    if (child + 1 < due_.size()) child += static_cast<std::size_t>(due_[child + 1].at < due_[child].at);
    if (due_[child].at >= moving.at) break;
    due_[hole] = due_[child];
    hole = child;
  }
  due_[hole] = moving;
}

double expected_packets(const Scenario& scenario) {
  double packets = 0;
  for (const Row& row : scenario.rows) {
    const Duration length = std::min(row.end, scenario.duration) - row.start;
    packets += row.packets_per_second() * std::max(0.0, to_seconds(length));
  }
  return packets;
}

}  // namespace tidegate::scenario
