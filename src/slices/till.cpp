#include "slices/till.h"

#include <algorithm>
#include <numeric>

#include "slices/shares.h"

namespace tidegate {
namespace {

// A server with more lumps a second, measured over enough of them, is better off with a slice.
constexpr double kMostLumps = 8;
constexpr double kFewArrivals = 8;

// The till pays at kPace and holds a quarter more. It needs no guard, as long as its debt is at most a
// quarter of a window, and of the time for which it has held its share.
constexpr int kHeldForDebt = 4;
constexpr Share kPace = kWholeCap / 4;
constexpr Share kHeld = kPace + kPace / kHeldForDebt;
constexpr Duration kLongestDebt = Duration{1s} / kHeldForDebt;
static_assert(kLongestDebt <= kLongestTokenDebt && kMostDefaultPart + to_fraction(kHeld) < 1);

}  // namespace

bool Till::settle(Instant now, Peers& peers, std::uint16_t server, const Report& report, Rate cap) {
  const Demand& demand = report.demand;
  if (cap.bits_per_second == 0 || !is_tiny_default(Regime::kQuiet, peers.default_slice, cap)) return false;
  if (demand.arrivals >= kFewArrivals && demand.rate > kMostLumps * demand.lump) return false;
  const Ask& ask = report.ask;
  const std::int64_t bytes = std::reduce(ask.lengths.begin(), ask.lengths.end(), std::int64_t{0});
  if (bytes + report.late_bytes == 0) return true;

  const Peer& peer = peers[server];
  // Before and after this span, an earlier owner or headless servers may be using the same share.
  const Instant held_since = std::max(peers.known_since, peers.vouched_since);
  if (!peer.answering() || !peer.prompt() || now <= held_since) return false;
  if (bytes + report.late_bytes > area(kPace, kLongestDebt) / area_per_byte(cap)) return false;
  const Instant spent_by = now + peer.token_life();
  const Instant paid_until = std::max(paid_until_, spent_by) +
                             Duration{(bytes + report.late_bytes) * area_per_byte(cap) / kPace + 1};
  if (paid_until >
      std::min(now + std::min(kLongestDebt, (now - held_since) / kHeldForDebt), peers.vouched_until))
    return false;

  paid_until_ = paid_until;
  if (bytes == 0) return true;
  peers.give_tokens(now, server, report.cap,
                    {.bytes = static_cast<std::uint32_t>(bytes),
                     .until = spent_by - at_least(kTokenSendTime),
                     .debt = paid_until - now});
  return true;
}

std::optional<Holding> Till::debt(Instant now) const {
  if (paid_until_ <= now - kWindow) return std::nullopt;
  return Holding{.owed = kHeld, .owed_until = paid_until_};
}

}  // namespace tidegate
