// What the rehearsal's own work costs for each packet, on one server of the peak workload at 4 Tbps.
#include <fmt/core.h>

#include <ctime>

#include "rehearsal/acts.h"
#include "rehearsal/counter.h"
#include "rehearsal/loads.h"

namespace tidegate::rehearsal {
namespace {

double nanoseconds_each(const ServerLoad& load, bool counting) {
  const Board board = Board::create(load).value();
  Generator generator(load);
  Counter counter(load, board);
  std::vector<tidegate_decision> decisions;
  double packets = 0;
  const std::clock_t begun = std::clock();
  while (!generator.done()) {
    const Generator::Batch batch = generator.next(scenario::kLongestRun);
    packets += static_cast<double>(batch.packets.size());
    decisions.resize(batch.packets.size());
    if (counting) counter.count_admitted(batch.due, batch, decisions, true);
  }
  return 1e9 * static_cast<double>(std::clock() - begun) / CLOCKS_PER_SEC / packets;
}

}  // namespace
}  // namespace tidegate::rehearsal

int main() {
  using namespace tidegate;  // NOLINT(google-build-using-namespace)
  const scenario::WorkloadOptions peak{.offered = {4'000'000'000'000}, .cap_scale = 1000, .duration = 6s};
  const rehearsal::ServerLoad load =
      rehearsal::share_out(rehearsal::write_acts(peak, {"peak"}).value())->front();
  fmt::print("{} lanes and {} addresses\n", load.lanes.size(), load.addresses.size());
  fmt::print("making a header: {:.1f} ns\n", rehearsal::nanoseconds_each(load, false));
  fmt::print("and counting its verdict: {:.1f} ns\n", rehearsal::nanoseconds_each(load, true));
}
