#include "lab/observer.h"

#include <ctime>

namespace tidegate::lab {
namespace {

std::uint64_t total(const std::vector<NodeReport>& nodes, std::uint64_t NodeCounters::* counter) {
  std::uint64_t sum = 0;
  for (const NodeReport& node : nodes) sum += node.gauges.counters.*counter;
  return sum;
}

std::uint64_t entries(const std::vector<NodeReport>& nodes) {
  return total(nodes, &NodeCounters::slice_entries) + total(nodes, &NodeCounters::demand_entries);
}

// A total can dip for a moment while a node that has ended is being accounted for.
std::uint64_t rise(std::uint64_t before, std::uint64_t after) { return std::max(before, after) - before; }

}  // namespace

Observer::Observer(const scenario::Scenario& scenario, const Site& site, Duration now)
    : scenario_(scenario),
      site_(site),
      first_(take_look(now)),
      recent_{first_},
      entries_{entries(first_.nodes)} {}

Observer::Look Observer::take_look(Duration now) const {
  Look look{now, from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC)};
  for (std::uint16_t i = 0; i < scenario_.servers + scenario_.allocators; ++i) {
    const auto report =
        site_.report(i < scenario_.servers ? server_id(i) : allocator_id(i - scenario_.servers));
    if (report) look.nodes.push_back(*report);
  }
  return look;
}

Duration Observer::core_wait(std::size_t server, const Look& now) const {
  return now.nodes[server].cpu_wait - recent_.front().nodes[server].cpu_wait;
}

void Observer::look(Duration now) {
  Look next = take_look(now);
  const Look& last = recent_.back();
  for (std::size_t s = 0; s < scenario_.servers && s < next.nodes.size(); ++s) {
    const std::uint64_t before = last.nodes[s].gauges.counters.packets_overflowed;
    std::uint64_t& after = next.nodes[s].gauges.counters.packets_overflowed;
    after = std::max(before, after);
    longest_core_wait_ = std::max(longest_core_wait_, core_wait(s, next));
    if (after > before)
      overflows_.push_back({static_cast<std::int32_t>(s), false, last.at, now, after - before});
  }
  entries_.push_back(std::max(entries_.back(), entries(next.nodes)));
  recent_.push_back(std::move(next));
  if (std::ssize(recent_) > 1 + Overflow::kCounterLag / kPeriod) recent_.pop_front();
}

std::uint64_t Observer::crashes() const {
  std::uint64_t crashes = 0;
  for (const NodeReport& node : take_look({}).nodes) crashes += node.crashes;
  return crashes;
}

std::optional<Costs> Observer::costs() const {
  const Look& last = recent_.back();
  if (last.nodes.empty()) return std::nullopt;
  const double seconds = to_seconds(last.at - first_.at);
  const auto added = [&](std::uint64_t NodeCounters::* counter) {
    return rise(total(first_.nodes, counter), total(last.nodes, counter));
  };
  Costs costs{
      .control_bytes_per_second = static_cast<double>(added(&NodeCounters::control_bytes_sent)) / seconds,
      .control_messages_per_second =
          static_cast<double>(added(&NodeCounters::control_messages_sent)) / seconds,
      .entries_per_second = static_cast<double>(entries_.back() - entries_.front()) / seconds,
      .token_requests_per_second = static_cast<double>(added(&NodeCounters::token_requests)) / seconds,
      .lab_cpu_seconds = to_seconds(last.lab_cpu - first_.lab_cpu),
      .leases_lost = added(&NodeCounters::leases_lost),
      .packets_cancelled = added(&NodeCounters::packets_cancelled)};
  constexpr std::size_t kLooksInASecond = 1s / kPeriod;
  for (std::size_t i = 1; i < entries_.size(); ++i) {
    const std::uint64_t in_a_second = entries_[i] - entries_[i - std::min(i, kLooksInASecond)];
    costs.most_entries_in_a_second =
        std::max(costs.most_entries_in_a_second, static_cast<double>(in_a_second));
  }
  for (std::size_t i = 0; i < last.nodes.size(); ++i) {
    const NodeReport& node = last.nodes[i];
    const bool server = i < scenario_.servers;
    const double cpu = to_seconds(node.cpu_time - first_.nodes[i].cpu_time);
    (server ? costs.server_cpu_seconds : costs.allocator_cpu_seconds) += cpu;
    if (!server) costs.busiest_allocator_cores = std::max(costs.busiest_allocator_cores, cpu / seconds);
    std::uint64_t& largest = server ? costs.largest_server_bytes : costs.largest_allocator_bytes;
    largest = std::max(largest, node.peak_memory_bytes);
  }
  return costs;
}

}  // namespace tidegate::lab
