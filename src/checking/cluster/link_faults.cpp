#include "cluster/link_faults.h"

namespace tidegate {

std::optional<std::size_t> LinkFaults::position_of(NodeId node) {
  if (node.role == Role::kServer && node.index < kServers) return node.index;
  if (node.role == Role::kAllocator && node.index < kAllocators) return kServers + node.index;
  return std::nullopt;
}

void LinkFaults::cut(NodeId from, NodeId to) {
  const auto row = position_of(from);
  const auto column = position_of(to);
  if (!row || !column || from == to) return;
  cuts_[*row][*column / 64] |= std::uint64_t{1} << (*column % 64);
}

void LinkFaults::degrade(NodeId node, Duration delay, Duration jitter, double loss) {
  const auto position = position_of(node);
  if (!position) return;
  Link& link = links_[*position];
  link.delay += delay.count();
  link.jitter += jitter.count();
  double before = link.loss;
  while (!link.loss.compare_exchange_weak(before, 1 - (1 - before) * (1 - loss))) {
  }
}

void LinkFaults::heal() {
  for (auto& row : cuts_) {
    for (auto& word : row) word.store(0, std::memory_order_release);
  }
  for (Link& link : links_) {
    link.delay = 0;
    link.jitter = 0;
    link.loss = 0;
  }
}

bool LinkFaults::is_cut(NodeId from, NodeId to) const {
  const auto row = position_of(from);
  const auto column = position_of(to);
  return row && column && (cuts_[*row][*column / 64] >> (*column % 64) & 1U) != 0;
}

std::optional<Duration> LinkFaults::cross(NodeId from, NodeId to, std::mt19937_64& random) const {
  if (is_cut(from, to)) return std::nullopt;
  Duration delay{};
  if (from == to) return delay;
  for (const auto position : {position_of(from), position_of(to)}) {
    if (!position) continue;
    const Link& link = links_[*position];
    if (const double loss = link.loss; loss > 0 && std::bernoulli_distribution(loss)(random))
      return std::nullopt;
    delay += Duration{link.delay};
    if (const Duration::rep jitter = link.jitter; jitter > 0) {
      delay += Duration{std::uniform_int_distribution<Duration::rep>(0, jitter)(random)};
    }
  }
  return delay;
}

}  // namespace tidegate
