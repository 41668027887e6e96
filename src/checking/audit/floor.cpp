// The 90% floor: of the cap while the replicas have a majority, and of each even share when they have none.

#include <fmt/format.h>

#include <numeric>

#include "audit/checks.h"
#include "audit/ideal.h"

namespace tidegate::audit {
namespace {

constexpr double kRoomPackets = 50;  // The fewest to judge by: of fewer, a few chance losses are a tenth.
constexpr Duration kRoomStep = 100ms;

bool owes_floor(const Run& run, const Segment& segment) {
  return exceeds(segment.prompt_demand, segment.cap) && run.fleet.floor_owed.contains(segment.settled);
}

Span floor_starts(const Segment& segment) {
  return {segment.settled + kTimeToFloor - kWindow, segment.span.until - kWindow + 1ns};
}

// The starts of the seconds that overlap these spans.
Spans starts_touching(const Spans& spans) {
  Spans starts;
  for (const Span span : spans) starts.add({span.from - kWindow + 1ns, span.until});
  return starts;
}

// Tells the faults that give a cap two more seconds from those that do not: one that strikes only servers
// without its traffic, and one that strikes the same nodes as the last. Any replica may be the owner.
class Strikes {
 public:
  explicit Strikes(const Fleet& fleet) : fleet_(fleet) {}

  // Segments must come in order.
  bool begin_anew(const Segment& before, const Segment& segment) {
    const auto concerns = [&](NodeId node) {
      return node.role != Role::kServer || before.prompt_by_server.empty() ||
             before.prompt_by_server[node.index] > 0;
    };
    bool anew = false;
    for (; next_ < fleet_.disturbances.size() && fleet_.disturbances[next_].begun <= segment.span.from;
         ++next_) {
      const std::span<const NodeId> struck = fleet_.disturbances[next_].struck;
      if (std::ranges::any_of(struck, concerns))
        anew |= !std::ranges::equal(struck, std::exchange(last_, struck));
    }
    return anew;
  }

 private:
  const Fleet& fleet_;
  std::size_t next_ = 0;
  std::span<const NodeId> last_;
};

// The times in which one cap is passed by the demand that stays at the same prompt servers throughout,
// whatever else comes and goes.
std::vector<Span> find_lasting_demand(const Run& run, const Account& account) {
  std::vector<Span> found;
  std::vector<double> lasting;
  Strikes strikes(run.fleet);
  const Segment* before = account.segments.data();
  for (const Segment& segment : account.segments) {
    const bool struck = strikes.begin_anew(*std::exchange(before, &segment), segment);
    const std::vector<double>& offered = segment.prompt_by_server;
    if (struck || segment.cause == Cause::kChange || offered.empty()) lasting.clear();
    for (std::size_t s = 0; s < lasting.size(); ++s) lasting[s] = std::min(lasting[s], offered[s]);
    if (exceeds(std::accumulate(lasting.begin(), lasting.end(), 0.0), segment.cap)) {
      found.back().until = segment.span.until;
    } else if (!offered.empty()) {
      lasting = offered;
      found.push_back(segment.span);
    }
  }
  return found;
}

class FloorCheck {
 public:
  FloorCheck(const Run& run, const Account& account, Findings& findings)
      : run_(run),
        account_(account),
        findings_(findings),
        demand_(account.departures([](const Sample& sample) { return sample.prompt && !sample.uncertain; })),
        own_demand_(account.departures([&](const Sample& sample) {
          return !account.hampered.empty() && sample.prompt && !sample.uncertain && !sample.shared;
        })),
        forwarded_(account.arrivals([](const Sample&) { return true; })),
        unhampered_(starts_touching(account.hampered).gaps(kAlways)),
        huge_(starts_touching(account.huge)) {}

  // Every second that ends 2 s or more after the last disturbance.
  void check_calm_seconds() {
    Spans starts;
    for (const Segment& segment : account_.segments) {
      if (owes_floor(run_, segment)) starts.add(starts_over(segment.cap, floor_starts(segment)));
    }
    for (const Span span : starts) findings_.floor_scored.add({span.from, span.until - 1ns + kWindow});
    findings_.floor_judged.add(findings_.floor_scored);
    for (const bool huge : {false, true}) {
      const std::optional<Finding> emptiest =
          emptiest_second(starts.within(huge ? huge_ : huge_.gaps(kAlways)));
      if (!emptiest) continue;
      if (!findings_.floor || emptiest->value < findings_.floor->value) findings_.floor = emptiest;
      if (emptiest->value >= kFloorShare) continue;
      report(*emptiest, huge,
             fmt::format("steady demand over the cap{} got {:.1f}% of it in one second",
                         huge ? ", in huge trains," : "", 100 * emptiest->value));
    }
  }

  // One disturbance can spoil the seconds that start in a span of 2 s. No series of them may spoil more.
  void check_poor_runs() {
    Span longest;
    for (const Span lasting : find_lasting_demand(run_, account_)) {
      for (const Span owed : run_.fleet.floor_owed) {
        const Span both = owed.within(lasting);
        if (both.length() <= kTimeToFloor + kWindow) continue;
        const Spans over = starts_over(account_.cap_at(both.from), {both.from, both.until - kWindow + 1ns});
        for (const Span starts : over.within(huge_.gaps(kAlways))) {
          if (starts.length() <= kTimeToFloor) continue;
          findings_.floor_judged.add({starts.from + kTimeToFloor - kWindow, starts.until - 1ns + kWindow});
          longest = std::max(longest, longest_poor_run(starts),
                             [](Span a, Span b) { return a.length() < b.length(); });
        }
      }
    }
    if (longest.length() <= kTimeToFloor) return;
    Spans starts;
    starts.add(longest);
    const Finding emptiest = *emptiest_second(starts);
    report(emptiest, false,
           fmt::format("steady demand over the cap got under 90% of it in every second from {:.2f} to {:.2f} "
                       "s, and at worst {:.1f}%",
                       to_seconds(longest.from), to_seconds(longest.until + kWindow), 100 * emptiest.value));
  }

 private:
  // The starts of the seconds in which the packets really sent were over the cap.
  [[nodiscard]] Spans starts_over(double cap, Span starts) const {
    const auto over = [&](const Series& demand) {
      Spans found;
      demand.slide(starts, kWindow, [&](Span some, std::uint64_t bytes) {
        if (static_cast<double>(bytes) > cap) found.add(some);
      });
      return found;
    };
    Spans result = over(demand_).within(unhampered_);
    result.add(over(own_demand_));
    return result;
  }

  // Packets that are changing group use up the cap too, so they count here although they are not demand.
  template <typename Visit>
  void slide_shares(Span starts, Visit visit) const {
    for (const Phase& phase : account_.phases) {
      if (starts.within(phase.starts).empty()) continue;
      forwarded_.slide(starts.within(phase.starts), kWindow, [&](Span some, std::uint64_t bytes) {
        visit(some, static_cast<double>(bytes) / phase.lowest_cap);
      });
    }
  }

  [[nodiscard]] std::optional<Finding> emptiest_second(const Spans& scored) const {
    if (scored.empty()) return std::nullopt;
    double lowest = std::numeric_limits<double>::infinity();
    Duration lowest_at{};
    for (const Span span : scored) {
      slide_shares(span, [&](Span starts, double share) {
        if (share < lowest) std::tie(lowest, lowest_at) = std::pair{share, starts.from};
      });
    }
    return Finding{lowest, account_.place(run_, lowest_at)};
  }

  [[nodiscard]] Span longest_poor_run(Span starts) const {
    Span poor{-kForever, -kForever};
    Span longest;
    slide_shares(starts, [&](Span some, double share) {
      if (share >= kFloorShare) return;
      poor = {poor.until == some.from ? poor.from : some.from, some.until};
      if (poor.length() > longest.length()) longest = poor;
    });
    return longest;
  }

  void report(const Finding& emptiest, bool huge, std::string detail) {
    if (!huge && std::exchange(reported_, true)) return;
    findings_.breaches.push_back({Promise::kFloor, emptiest.place, emptiest.value, kFloorShare,
                                  std::move(detail), huge, Proof::kShortfall});
  }

  const Run& run_;
  const Account& account_;
  Findings& findings_;
  Series demand_;
  Series own_demand_;  // Without the packets that another cap may hold back.
  Series forwarded_;
  Spans unhampered_;  // These two are starts of seconds.
  Spans huge_;
  bool reported_ = false;
};

// By server, when it was sent packets that another cap may refuse, or that may pay another group's.
std::vector<std::vector<Duration>> find_doubtful_packets(const Run& run, const Account& account) {
  std::vector<std::vector<Duration>> times(run.scenario.servers);
  for (const Sample& sample : account.samples) {
    if (!sample.reachable && (sample.shared || sample.uncertain))
      times[sample.packet.server].push_back(sample.sent());
  }
  return times;
}

// Until the end of its grace a server keeps its own slice, which may be nothing. From then on it is owed 90%
// of cap / N, less a packet a second: over the spell, and in each calm second unless its packets are huge for
// it.
std::optional<Breach> headless_miss(const UnleasedSpell& spell, double packet_bytes, bool thin) {
  const double seconds = to_seconds(spell.length);
  const double owed = kFloorShare * std::min(spell.after_grace, 1 - to_seconds(kGrace) / seconds) -
                      seconds * packet_bytes / spell.allowed_bytes;
  const auto miss = [&](double measured, double limit, std::string detail) {
    return Breach{Promise::kFloor,   spell.place,       measured,          limit,
                  std::move(detail), spell.huge_trains, Proof::kShortfall, true};
  };
  if (spell.mean_share < owed) {
    return miss(spell.mean_share, owed,
                fmt::format("s{} forwarded {:.1f}% of the {} packets that cap / N allows in {:.2f} s",
                            spell.server, 100 * spell.mean_share, spell.allowed_packets, seconds));
  }
  if (thin || spell.poorest_calm_second.value_or(1) >= kFloorShare) return std::nullopt;
  return miss(*spell.poorest_calm_second, kFloorShare,
              fmt::format("s{} forwarded {:.1f}% of cap / N in one second of the {:.2f} s without a majority",
                          spell.server, 100 * *spell.poorest_calm_second, seconds));
}

}  // namespace

void check_headless_floor(const Run& run, const Account& account, Findings& findings) {
  if (std::ranges::none_of(findings.unleased, &UnleasedSpell::majority_lost)) return;
  const Spans thin = find_lumps(run, account, kHugeSeconds / run.scenario.servers);
  const std::vector<std::vector<Duration>> doubtful = find_doubtful_packets(run, account);
  double packet_bytes = 0;
  for (const std::uint32_t row : account.rows)
    packet_bytes = std::max(packet_bytes, run.scenario.rows[row].mean_bytes());
  std::array<std::optional<Breach>, 2> worst;  // Apart, so that a miss under huge trains hides no other.
  for (UnleasedSpell& spell : findings.unleased) {
    const Span span{spell.place.at, spell.place.at + spell.length};
    const std::vector<Duration>& times = doubtful[spell.server];
    const bool clear =
        std::ranges::lower_bound(times, span.from) == std::ranges::lower_bound(times, span.until);
    spell.floor_scored = spell.majority_lost && spell.length >= kWindow && clear;
    if (!spell.floor_scored) continue;
    findings.floor_judged.add({span.from + kGrace, span.until});
    std::optional<Breach> miss = headless_miss(spell, packet_bytes, thin.overlaps(span));
    std::optional<Breach>& kept = worst.at(spell.huge_trains ? 1 : 0);
    if (miss && (!kept || miss->measured - miss->limit < kept->measured - kept->limit))
      kept = std::move(miss);
  }
  for (std::optional<Breach>& breach : worst) {
    if (breach) findings.breaches.push_back(*std::move(breach));
  }
}

void check_room(const Run& run, const Account& account, Findings& findings) {
  const auto counts = [](const Sample& sample) { return sample.prompt && !sample.uncertain; };
  const auto is_lost = [&](const Sample& sample) { return counts(sample) && !sample.packet.received(); };
  if (std::ranges::none_of(account.samples, is_lost)) return;
  const Series ideal =
      account.departures([&](const Sample& sample) { return counts(sample) && sample.ideal; });
  const Series passed =
      account.departures([&](const Sample& sample) { return counts(sample) && sample.packet.received(); });
  // A server that is not surely in reach may still be using the cap.
  const Series forwarded = account.arrivals([](const Sample&) { return true; });
  const double least_bytes = kRoomPackets * largest_packet(run, account);
  double lowest = kFloorShare;
  Duration lowest_at{};
  for (const Segment& segment : account.segments) {
    if (exceeds(segment.demand, segment.cap) || !run.fleet.floor_owed.contains(segment.settled)) continue;
    // A packet that still waits may be lost to the next disturbance.
    const Span starts = floor_starts(segment);
    for (Duration start = starts.from; start + kLongestWait < starts.until; start += kRoomStep) {
      // A sparse flow is judged over as many seconds as it takes to send enough packets.
      Span window{start, start + kWindow};
      while (static_cast<double>(ideal.bytes(window)) < least_bytes &&
             window.until + kLongestWait < starts.until)
        window.until += kWindow;
      const auto owed = static_cast<double>(ideal.bytes(window));
      if (owed < least_bytes || account.hampered.overlaps(window) || account.huge.overlaps(window)) continue;
      // While a queue shrinks, more leaves than was let in. While it grows, less.
      const double share =
          static_cast<double>(std::max(passed.bytes(window), forwarded.bytes(window))) / owed;
      if (share < lowest) std::tie(lowest, lowest_at) = std::pair{share, start};
    }
  }
  if (lowest == kFloorShare) return;
  findings.breaches.push_back(
      {Promise::kFloor, account.place(run, lowest_at), lowest, kFloorShare,
       fmt::format("steady demand under the cap got {:.1f}% of what the ideal policer passes", 100 * lowest),
       false, Proof::kShortfall});
}

void check_floor(const Run& run, const Account& account, Findings& findings) {
  Spans pressed;
  for (const Segment& segment : account.segments) {
    if (exceeds(segment.offered, segment.cap)) pressed.add(segment.span);
  }
  if (pressed.empty()) return;
  FloorCheck floor(run, account, findings);
  floor.check_calm_seconds();
  floor.check_poor_runs();
  findings.floor_coverage = {to_seconds(pressed.length()),
                             to_seconds(findings.floor_judged.within(pressed).length())};
}

}  // namespace tidegate::audit
