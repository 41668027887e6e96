#include "monitor/stays.h"

#include <algorithm>

namespace tidegate::monitor {
namespace {

constexpr telemetry::Second kSpareSeconds = 1;

Stay* latest_in(std::vector<Stay>& stays, telemetry::Serial serial) {
  const auto stay = std::ranges::find(stays.rbegin(), stays.rend(), serial, &Stay::serial);
  return stay == stays.rend() ? nullptr : &*stay;
}

void leave(const wire::Answer::Holder::Move& move, telemetry::Span period, std::vector<Stay>& stays) {
  Stay* stay = latest_in(stays, move.from().serial());
  if (stay == nullptr) stay = &stays.emplace_back(Stay{move.from().serial(), move.from().name(), period});
  stay->span.until = std::min(move.second() + 1 + kSpareSeconds, period.until);
}

// A quick return continues the last stay, so that no second of a group is counted twice.
void join(const wire::Answer::Holder::Move& move, telemetry::Span period, std::vector<Stay>& stays) {
  const telemetry::Second from = std::max(move.second() - kSpareSeconds, period.from);
  if (Stay* stay = latest_in(stays, move.to().serial()); stay != nullptr && stay->span.until >= from) {
    stay->span.until = period.until;
  } else {
    stays.push_back({move.to().serial(), move.to().name(), {from, period.until}});
  }
}

}  // namespace

std::vector<Stay> stays_in(const wire::Answer::Holder& holder, telemetry::Span period) {
  std::vector<Stay> stays;
  std::vector<telemetry::Serial> joined_later;  // Leaving these again says nothing of the period.
  for (const wire::Answer::Holder::Move& move : holder.moves()) {
    if (move.has_from() && std::ranges::count(joined_later, move.from().serial()) == 0)
      leave(move, period, stays);
    if (!move.has_to()) continue;
    move.second() < period.until ? join(move, period, stays) : joined_later.push_back(move.to().serial());
  }
  std::ranges::stable_sort(stays, {}, [](const Stay& stay) { return stay.span.until; });
  return stays;
}

}  // namespace tidegate::monitor
