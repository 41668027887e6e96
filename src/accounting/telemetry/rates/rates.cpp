#include "telemetry/rates/rates.h"

#include <cmath>

#include "telemetry/explain/ceilings.h"
#include "telemetry/explain/explanation.h"

namespace tidegate::telemetry {
namespace {

// A cap that drops or marks packets counts as full if it is offered this part of its rate. It is under 1, as
// a sender that backs off seldom offers the whole cap.
constexpr double kFullFrom = 0.9;

// One that only delays packets must forward nearly its whole rate, as packets wait for tokens below it too.
constexpr double kHeldFrom = 0.97;

bool is_full(const Line& sum, const Traffic& traffic) {
  if (sum.cap == kUnlimited || sum.cap == kBlocked) return false;
  const std::uint64_t refused = traffic.dropped_by(Cause::kOverCap);
  if (may_be_held_at_cap(sum, 1)) return true;
  return refused + traffic.marked > 0 &&
         static_cast<double>(sum.passed() + traffic.dropped_below_cap() + refused) >=
             kFullFrom * static_cast<double>(cap_bytes(sum));
}

}  // namespace

bool may_be_held_at_cap(const Line& line, std::size_t servers) {
  return line.cap != kUnlimited && line.cap != kBlocked && line.waited_byte_millis > 0 &&
         static_cast<double>(line.passed() * servers) >= kHeldFrom * static_cast<double>(cap_bytes(line));
}

std::uint64_t socket_bytes_of(const Line& line, double socket_loss) {
  return std::llround(static_cast<double>(line.offered) * socket_loss);
}

void CapSum::add(const Line& more, double socket_loss) {
  line.merge(more);
  profile.spread(more.offered, more.profile);
  socket_bytes += socket_bytes_of(more, socket_loss);
  ++servers;
}

Line CapSum::with_ceilings_judged() const {
  Line judged = line;
  for (const Line& ceiling : sorted_and_merged(ceilings)) blame_ceiling(ceiling, judged);
  return judged;
}

CapSecond CapSum::pooled(bool has_all_servers) const {
  CapSecond second{{line, profile}, socket_bytes};
  second.has_all_servers = has_all_servers;
  for (const Line& ceiling : ceilings) second.ceilings[ceiling.ceiling].merge(ceiling);
  second.has_all_ceilings = second.ceilings.size() < kMostCeilingLines;
  return second;
}

void CapSum::take_labels(const CapSecond& judged) {
  line = judged.sum;
  ceilings.clear();
  for (const auto& [ceiling, pooled] : judged.ceilings) ceilings.emplace_back(pooled.sum).ceiling = ceiling;
}

CapRate rate_of(Key key, const CapSum& sum, const Traffic& traffic) {
  const ExplainedSecond second{.traffic = traffic, .shadow = sum.line.shadow};
  const Traffic real = second.real_drops();
  Traffic beside_lag = real.below_cap();
  beside_lag.dropped_by(Cause::kSliceLag) = 0;
  return {.key = key,
          .cap = sum.line.cap,
          .offered = second.traffic.offered,
          .forwarded = second.traffic.forwarded,
          .dropped = real.all_dropped(),
          .dropped_below_cap = real.dropped_below_cap(),
          .shadow_dropped = second.shadow_drops().all_dropped(),
          .cause = (real.all_dropped() > 0 ? real : second.traffic).main_cause(),
          .cause_below_cap = real.below_cap().main_cause(),
          .cause_beside_lag =
              is_notable(beside_lag.all_dropped(), traffic.offered) ? beside_lag.main_cause() : std::nullopt,
          .servers = static_cast<std::uint16_t>(sum.servers),
          .shadow = sum.line.shadow,
          .full = is_full(sum.line, second.traffic)};
}

}  // namespace tidegate::telemetry
