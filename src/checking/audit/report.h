#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/group.h"
#include "base/time.h"

// What an audit found. Rates are shares of the cap: 1.0 is the cap, and 0.01 is 1% of it.
namespace tidegate::audit {

enum class Promise : std::uint8_t {
  kStrictCap,    // No second passes the cap plus 1%.
  kLooseExcess,  // Any excess ends within 3 s.
  kSafeShare,    // A server without a lease forwards at most cap / N.
  kChanges,      // An acknowledged change binds within 2 s and is never undone.
  kFloor,        // Steady demand over the cap gets 90% of it within 2 s, or of cap / N without a majority.
  kWait,         // No packet is held for over 300 ms, or for over 1 s under huge trains.
};
inline constexpr std::size_t kPromiseCount = 6;

[[nodiscard]] std::string_view to_string(Promise promise);

[[nodiscard]] constexpr std::string_view direction_name(Direction direction) {
  return direction == Direction::kIngress ? "ingress" : "egress";
}

// A group and direction, at a moment of the run.
struct Place {
  std::string group;
  Direction direction = Direction::kIngress;
  Duration at{};
};

struct Finding {
  double value = 0;
  Place place;
};

struct Range {
  double lowest = 0;
  double highest = 0;
};

// What a breach rests on. A weak harness can cause the last two as well.
enum class Proof : std::uint8_t {
  kSeen,       // Packets that arrived, or an answer.
  kLoss,       // Packets that no cap should have met, and that did not arrive.
  kShortfall,  // Too little of a cap, or too late.
};

// The worst breach of one promise by one group and direction.
struct Breach {
  Promise promise = Promise::kStrictCap;
  Place place;
  double measured = 0;
  double limit = 0;
  std::string detail;        // A sentence with the figures.
  bool huge_trains = false;  // The floor was missed under them. A cap may have one breach of each kind.
  Proof proof = Proof::kSeen;
  bool headless = false;  // The floor was that of one server's even share.
};

// Seconds in which a promise could have applied, summed over what it covers, and those in which it was
// checked.
struct Coverage {
  double possible_seconds = 0;
  double scored_seconds = 0;

  [[nodiscard]] double unscored() const {
    return possible_seconds > 0 ? 1 - scored_seconds / possible_seconds : 1;
  }
};

// Bytes that were not forwarded, of those that a reference passes: the ideal policer, or a plain wire.
struct Loss {
  double ideal_bytes = 0;
  double short_bytes = 0;

  [[nodiscard]] double shortfall() const { return ideal_bytes > 0 ? short_bytes / ideal_bytes : 0; }
  void operator+=(const Loss& other) {
    ideal_bytes += other.ideal_bytes;
    short_bytes += other.short_bytes;
  }
};

// The classes of each breakdown, in the order of its array.
inline constexpr std::array<std::string_view, 4> kLoadClasses = {"under_half", "50_to_90", "90_to_110",
                                                                 "over"};
inline constexpr std::array<std::string_view, 4> kThicknessClasses = {  // Packets a second on each server.
    "under_10_pps", "10_to_100_pps", "100_to_1000_pps", "over_1000_pps"};
inline constexpr std::array<std::string_view, 4> kAgeClasses = {  // Time since the last disturbance.
    "under_50_ms", "50_to_250_ms", "250_to_1000_ms", "over_1000_ms"};
inline constexpr std::array<std::string_view, 3> kPacingClasses = {"even", "poisson", "burst"};
inline constexpr std::array<std::string_view, 2> kModeClasses = {"strict", "loose"};

struct GroupLoss {
  Place place;  // At the start of its worst second.
  Loss loss;
  Rate cap;
  double peak_load = 0;
  std::uint32_t most_servers = 0;
};

struct Shortfall {
  Loss total;
  std::array<Loss, kLoadClasses.size()> by_load;
  std::array<Loss, kThicknessClasses.size()> by_thickness;
  std::array<Loss, kAgeClasses.size()> by_age;
  std::array<Loss, kPacingClasses.size()> by_pacing;
  std::array<Loss, kModeClasses.size()> by_mode;
  std::vector<Loss> by_second;
  std::vector<GroupLoss> worst_busy;  // Of those ever offered half their cap, the largest share lost first.
  std::vector<GroupLoss> most_bytes;  // Of all, the most bytes lost first.
};

struct Quantiles {
  std::uint64_t count = 0;
  Duration p50{};
  Duration p99{};
  Duration max{};
};

// A packet between two groups goes by the lumpier cap, and by the fuller. One that meets no cap is neither
// smooth nor lumpy. The last three are parts of kLumpy.
enum DelayClass : std::uint8_t { kAllPackets, kHeld, kSmooth, kLumpy, kLumpyFull, kLumpyUnder90, kHuge };
inline constexpr std::array<std::string_view, 7> kDelayClasses = {
    "all", "held", "smooth", "lumpy", "lumpy_full", "lumpy_under_90", "huge"};

struct GroupDelay {
  Place place;  // At the sending of the packet that waited longest.
  Quantiles delay;
};

// Of packets through reachable servers.
struct Delays {
  std::array<Quantiles, kDelayClasses.size()> by_class;
  std::array<GroupDelay, kDelayClasses.size()> worst;  // The cap with the highest p99.
  GroupDelay worst_busy_smooth;

  // The packets that a running server held for over 300 ms, or under huge trains 1 s.
  std::uint64_t overdue = 0;
  Finding most_overdue;  // Its wait, in seconds.
};

struct GroupDrops {
  Place place;  // At its first drop.
  Loss loss;
};

// One server's loss rate and its cap's, in the 5 s from `place`.
struct Unfairness {
  Place place;
  std::uint16_t server = 0;
  double server_loss = 0;
  double cap_loss = 0;

  [[nodiscard]] double gap() const { return std::abs(server_loss - cap_loss); }
};

enum class Cause : std::uint8_t { kTraffic, kFault, kChange };

[[nodiscard]] std::string_view to_string(Cause cause);

struct Recovery {
  Place place;
  Cause cause = Cause::kTraffic;
  Duration took{};
  bool interrupted = false;  // The next disturbance came first.
  std::uint32_t servers_before = 0;
  std::uint32_t servers_after = 0;
  double load = 0;
};

// One server's traffic of one group and direction, while it surely had no lease. Shares are of cap / N.
struct UnleasedSpell {
  Place place;
  std::uint16_t server = 0;
  Duration length{};
  bool majority_lost =
      false;  // It lost its lease with every other server, and could reach all but K of them.
  bool huge_trains = false;
  double worst_window = 0;
  double mean_share = 0;       // Its bytes over those that cap / N would have passed.
  double allowed_packets = 0;  // The number that cap / N would have passed.
  double allowed_bytes = 0;
  double after_grace = 0;  // What it would have passed from the end of the grace, over all of that.
  bool floor_scored = false;

  // After the grace, and with one packet allowed for. None unless every second was offered over cap / N.
  std::optional<double> poorest_second;
  std::optional<double> poorest_calm_second;  // Of those with ample demand, 2 s after a disturbance.
};

// Offered and forwarded rates in bits a second, and the cap, for each step of a run.
struct Trace {
  std::string group;
  Direction direction = Direction::kIngress;
  Mode mode = Mode::kStrict;
  Duration step{};
  std::vector<float> offered;
  std::vector<float> forwarded;
  std::vector<float> cap;  // Infinite while it is unlimited.
};

// A group's recoveries from one number of carrying servers to another. Those cut short before the shortest
// window had passed are steps of a single move, and are left out.
struct MoveTimes {
  std::uint32_t servers_before = 0;
  std::uint32_t servers_after = 0;
  Quantiles took;
};

// The figures of a group that Scenario::watched names, for one direction that had traffic.
struct Watched {
  std::string group;
  Direction direction = Direction::kIngress;
  Loss loss;
  double worst_window = 0;
  std::optional<double> floor;
  double floor_seconds = 0;       // Covered by the windows in which the floor was scored.
  Duration floor_scored_until{};  // The end of the last of them.
  double mean_rate = 0;           // From 2 s after its first packet to its last.
  Duration longest_excess{};
  Quantiles delay;
  std::vector<Recovery> recoveries;
  std::vector<MoveTimes> moves;
};

struct Totals {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
  std::uint64_t lost_by_harness = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t marked =
      0;  // Of those received. The records do not show it, so whoever ran them fills it in.
};

struct Report {
  std::vector<Breach> breaches;  // Empty if every promise held. By promise, then by time.
  std::array<Coverage, kPromiseCount> coverage;
  Totals totals;

  Shortfall shortfall;
  Quantiles recovery;
  std::array<Quantiles, 3> recovery_by_cause;
  std::vector<Recovery> slowest_recoveries;

  Finding worst_strict_window;
  Range worst_strict_range;  // Where that truly lies, given the doubt about clocks and paths.
  Finding worst_loose_window;
  Finding longest_loose_excess;  // In seconds.
  std::optional<Finding> floor;
  std::vector<UnleasedSpell> unleased;  // Only those in which the server was sent packets.

  Delays delays;
  Loss under_cap;
  std::vector<GroupDrops> worst_under_cap;  // The most bytes lost first.
  std::optional<Unfairness> unfairness;

  Quantiles change_delay;
  std::uint32_t changes_acknowledged = 0;
  std::uint32_t lost_changes = 0;

  std::vector<Watched> watched;
  std::vector<Trace> traces;  // The busiest first.

  [[nodiscard]] bool held(Promise promise) const;
};

}  // namespace tidegate::audit
