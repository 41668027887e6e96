#include "sim/owed_check.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace tidegate::sim {

void check_owed(const Owed& owed, const scenario::Scenario& scenario, World& world) {
  constexpr std::size_t kSecond = 1000;
  std::vector<double> passed(scenario.duration / 1ms + 1);  // By the start of each millisecond.
  for (const audit::PacketRecord& packet : world.packets) {
    const std::size_t next = packet.received_us / 1000 + 1;
    if (next < passed.size() && owed.destination.contains(scenario.rows[packet.row].destination))
      passed[next] += packet.bytes;
  }
  std::partial_sum(passed.begin(), passed.end(), passed.begin());
  std::pair<double, std::size_t> emptiest{owed.bytes, 0};
  for (std::size_t end = std::max<std::size_t>(kSecond, owed.from / 1ms); end < passed.size(); ++end)
    emptiest = std::min(emptiest, {passed[end] - passed[end - kSecond], end - kSecond});
  const auto [bytes, start] = emptiest;
  if (bytes >= owed.bytes) return;
  world.report({std::string(kOwedCheck),
                fmt::format("{}: a second held {:.0f} bytes, {:.1f}% of what it is owed",
                            to_string(owed.destination), bytes, 100 * bytes / owed.bytes),
                1ms * static_cast<std::int64_t>(start), bytes / owed.bytes});
}

}  // namespace tidegate::sim
