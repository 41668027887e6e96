#include "lab/clock_fit.h"

#include <algorithm>
#include <vector>

namespace tidegate::lab {
namespace {

using Stretch = std::span<const ClockExchange>;

// The last stretch takes what is left over, so that a few slow exchanges cannot make one by themselves.
std::vector<Stretch> split(Stretch exchanges) {
  std::vector<Stretch> stretches;
  while (!exchanges.empty()) {
    const Duration end = exchanges.front().asked + kClockStretch;
    const auto next = end + kClockStretch / 2 > exchanges.back().asked
                          ? exchanges.end()
                          : std::ranges::lower_bound(exchanges, end, {}, &ClockExchange::asked);
    stretches.emplace_back(exchanges.begin(), next);
    exchanges = {next, exchanges.end()};
  }
  return stretches;
}

// Least squares through each stretch's quickest exchange.
ClockFit line_through(const std::vector<Stretch>& stretches) {
  std::vector<std::pair<double, double>> points;
  double mean_time = 0;
  double mean_offset = 0;
  for (const Stretch stretch : stretches) {
    const ClockExchange best = std::ranges::min(stretch, {}, &ClockExchange::round_trip);
    points.emplace_back(to_seconds(best.asked), to_seconds(best.offset()));
    mean_time += points.back().first / static_cast<double>(stretches.size());
    mean_offset += points.back().second / static_cast<double>(stretches.size());
  }
  double spread = 0;
  double rise = 0;
  for (const auto& [time, offset] : points) {
    spread += (time - mean_time) * (time - mean_time);
    rise += (time - mean_time) * (offset - mean_offset);
  }
  const double drift = spread > 0 ? rise / spread : 0;
  return {from_seconds(mean_offset - drift * mean_time), drift};
}

// If the clock jumped within the stretch, the limits cross, and the larger in size still covers the jump.
Duration error_of(const ClockFit& fit, Stretch stretch) {
  Duration at_least = Duration::min();
  Duration at_most = Duration::max();
  for (const ClockExchange& exchange : stretch) {
    at_least = std::max(at_least, exchange.lab - fit.on_lab_clock(exchange.answered));
    at_most = std::min(at_most, exchange.lab - fit.on_lab_clock(exchange.asked));
  }
  return std::max(std::chrono::abs(at_least), std::chrono::abs(at_most));
}

}  // namespace

void ClockFit::correct(std::span<audit::PacketRecord> packets) const {
  const auto corrected = [&](std::uint32_t time_us) {
    return audit::PacketRecord::time_of(on_lab_clock(micros(time_us)));
  };
  for (audit::PacketRecord& packet : packets) {
    packet.sent_us = corrected(packet.sent_us);
    if (packet.received()) packet.received_us = corrected(packet.received_us);
  }
}

std::optional<ClockFit> fit_clock(std::span<const ClockExchange> exchanges, Duration from, Duration until) {
  if (exchanges.empty() || exchanges.front().asked > from || exchanges.back().answered < until)
    return std::nullopt;
  const std::vector<Stretch> stretches = split(exchanges);
  ClockFit fit = line_through(stretches);
  for (const Stretch stretch : stretches) fit.error = std::max(fit.error, error_of(fit, stretch));
  return fit;
}

}  // namespace tidegate::lab
