// The upper bounds, which hold for all servers at all times.

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "audit/checks.h"
#include "audit/ideal.h"

namespace tidegate::audit {
namespace {

// Chance leaves gaps in a demand that is under two standard deviations above a share of so many packets.
double ample_load(double packets) { return 1 + std::min(0.25, 2 / std::sqrt(packets)); }

struct Peak {
  double value = 0;
  Duration at{};

  void offer(double candidate, Duration when) {
    if (candidate > value) *this = {candidate, when};
  }
};

// Bytes that reach the sink within this time of each other surely left their servers within a second.
Duration window_width(const Run& run) { return kWindow - run.history.path_jitter; }

double worst_strict_share(const Account& account, const Series& forwarded, Duration width) {
  double worst = 0;
  for (std::size_t i = 0; i < account.phases.size(); ++i) {
    const Phase& phase = account.phases[i];
    if (phase.loose) continue;
    Span scored = phase.starts;  // A lengthened second must not reach into a more generous setting.
    if (const std::size_t next = i + 1;
        next < account.phases.size() &&
        (account.phases[next].loose || account.phases[next].highest_cap > phase.highest_cap))
      scored.until -= std::max(Duration{}, width - kWindow);
    forwarded.slide(scored, width, [&](Span /*starts*/, std::uint64_t bytes) {
      worst = std::max(worst, static_cast<double>(bytes) / phase.highest_cap);
    });
  }
  return worst;
}

void measure_coverage(const Run& run, const Account& account, Findings& findings) {
  Spans doubtful;
  for (const Phase& phase : account.phases) {
    if (!phase.settled) doubtful.add(phase.starts);
  }
  for (const std::uint32_t row : account.rows) {
    for (const Tenure& tenure : run.contract.tenures(row, account.direction)) {
      if (tenure.made_by != nullptr)
        doubtful.add({tenure.made_by->sent, tenure.made_by->acknowledged + kTimeToBind});
    }
  }
  for (const Phase& phase : account.phases) {
    const Span span = phase.starts.within({{}, run.scenario.duration});
    if (span.empty()) continue;
    Coverage& coverage = phase.loose ? findings.loose_coverage : findings.strict_coverage;
    coverage.possible_seconds += to_seconds(span.length());
    coverage.scored_seconds += to_seconds(doubtful.gaps(span).length());
  }
}

// The caps that a server may know of during a window.
Range known_caps(const Account& account, std::uint16_t server, Span window) {
  Range caps{.lowest = std::numeric_limits<double>::infinity()};
  for (std::size_t i = 0; i < account.settings.size(); ++i) {
    const TimedChange* const made_by = account.settings[i].made_by;
    const bool begun = made_by == nullptr || made_by->may_know[server] < window.until;
    const bool over =
        i + 1 < account.settings.size() && account.settings[i + 1].made_by->must_know[server] <= window.from;
    if (!begun || over) continue;
    const double cap = account.cap(account.settings[i]);
    caps = {std::min(caps.lowest, cap), std::max(caps.highest, cap)};
  }
  return caps;
}

// One server's part of an account, while it had no lease.
class LoneServer {
 public:
  LoneServer(const Run& run, const Account& account, std::uint16_t server, std::vector<PacketCount> packets)
      : run_(run), account_(account), server_(server), packets_(std::move(packets)) {
    for (const PacketCount& packet : packets_) {
      offered_.add(micros(packet.sent_us), packet.bytes);
      if (packet.received()) forwarded_.add(micros(packet.received_us), packet.bytes);
    }
    offered_.seal();
    forwarded_.seal();
  }

  // Windows are cut short at the end of the spell, so that a short spell is scored too.
  // With `also`, the packets may have paid either account's cap.
  [[nodiscard]] Peak worst_window(Span spell, const Account* also = nullptr) const {
    Peak worst;
    const Duration width = std::min(window_width(run_), spell.length());
    forwarded_.slide({spell.from, spell.until - width + 1ns}, width, [&](Span starts, std::uint64_t bytes) {
      const Duration last = starts.until - 1ns;
      if (bytes == 0) return;
      const Span window{last, last + width};
      const double share = even_share(account_, window) + (also == nullptr ? 0 : even_share(*also, window));
      worst.offer(static_cast<double>(bytes) / share, last);
    });
    return worst;
  }

  [[nodiscard]] std::optional<UnleasedSpell> describe(Span spell, bool majority_lost) const {
    const Sums sums = add_up(spell);
    if (sums.allowed_bytes == 0) return std::nullopt;
    const Span after_grace{spell.from + kGrace, spell.until};
    return UnleasedSpell{.place = account_.place(run_, spell.from),
                         .server = server_,
                         .length = spell.length(),
                         .majority_lost = majority_lost,
                         .huge_trains = account_.huge.overlaps(spell),
                         .worst_window = worst_window(spell).value,
                         .mean_share = sums.passed_bytes / sums.allowed_bytes,
                         .allowed_packets = sums.allowed_packets,
                         .allowed_bytes = sums.allowed_bytes,
                         .after_grace = add_up(after_grace).allowed_bytes / sums.allowed_bytes,
                         .poorest_second = poorest_second(after_grace),
                         .poorest_calm_second = poorest_calm_second(after_grace)};
  }

 private:
  struct Sums {
    double passed_bytes = 0;
    double allowed_bytes = 0;  // By an ideal bucket at cap / N.
    double allowed_packets = 0;
  };

  [[nodiscard]] Sums add_up(Span sent) const {
    Sums sums;
    IdealBucket bucket(largest_packet(run_, account_));
    auto packet = std::ranges::lower_bound(packets_, to_micros(sent.from), {}, &PacketCount::sent_us);
    for (; packet != packets_.end() && micros(packet->sent_us) < sent.until; ++packet) {
      if (packet->received()) sums.passed_bytes += packet->bytes;
      const Duration at = micros(packet->sent_us);
      bucket.refill(at, lowest_share({at, at + 1ns}));
      const PacketCount allowed = packet->first(bucket.room(*packet));
      bucket.take(allowed.bytes);
      sums.allowed_bytes += allowed.bytes;
      sums.allowed_packets += allowed.packets;
    }
    return sums;
  }

  // A full second has room for the next packet only once an old one has surely left it. In between, one of
  // exactly a second lacks both, so these are a little longer.
  [[nodiscard]] std::optional<double> poorest_second(Span span, double load = 1) const {
    constexpr Duration kWidth = kWindow + 10ms;
    const Span starts{span.from, span.until - kWidth};
    if (starts.empty()) return std::nullopt;
    const auto least = [&](const Series& series) {
      std::uint64_t bytes = UINT64_MAX;
      series.slide(starts, kWidth, [&](Span, std::uint64_t held) { bytes = std::min(bytes, held); });
      return static_cast<double>(bytes);
    };
    const double share = lowest_share(span) * to_seconds(kWidth);
    if (least(offered_) <= load * share) return std::nullopt;
    return (least(forwarded_) + largest_packet(run_, account_)) / share;
  }

  // A change that awaits its answer is none to a server without a lease.
  [[nodiscard]] std::optional<double> poorest_calm_second(Span span) const {
    std::optional<double> poorest;
    for (const Segment& segment : account_.segments) {
      const Duration settled = segment.settled < segment.span.until ? segment.settled : segment.span.from;
      const Span calm = span.within({settled + kTimeToFloor - kWindow, segment.span.until});
      if (calm.empty()) continue;
      if (const auto found =
              poorest_second(calm, ample_load(lowest_share(calm) / largest_packet(run_, account_))))
        poorest = std::min(*found, poorest.value_or(*found));
    }
    return poorest;
  }

  [[nodiscard]] double lowest_share(Span window) const {
    return known_caps(account_, server_, window).lowest / run_.scenario.servers;
  }

  [[nodiscard]] double even_share(const Account& account, Span window) const {
    std::uint32_t servers = run_.scenario.servers;
    for (const RosterRecord& roster : run_.history.rosters) {
      if (!window.within({roster.from, roster.until}).empty()) servers = std::min(servers, roster.servers);
    }
    return known_caps(account, server_, window).highest / servers;
  }

  const Run& run_;
  const Account& account_;
  std::uint16_t server_;
  std::vector<PacketCount> packets_;
  Series offered_;
  Series forwarded_;
};

// A packet sent to a reachable server may still be held, or lie in its socket, when the lease ends.
bool may_lack_lease(const Sample& sample) {
  return !sample.reachable || (sample.packet.received() && sample.received() - sample.sent() >= kLease);
}

Breach safe_share_breach(Place place, std::uint16_t server, double share) {
  return {
      Promise::kSafeShare, std::move(place), share, 1,
      fmt::format("s{} had no lease and forwarded {:.1f}% of cap / N in one second", server, 100 * share)};
}

// The packets that must have paid one of two groups' caps. None if it is clear of each which it paid.
std::vector<Sample> pool_samples(const Run& run, const Account& one, const Account& other) {
  std::vector<Sample> pooled;
  bool any_uncertain = false;
  const auto pays_either = [&](const Tenure& tenure) {
    return tenure.pays(one.group) || tenure.pays(other.group);
  };
  for (const Sample& sample : one.samples) {
    const Tenures& tenures = run.contract.tenures(sample.packet.row, one.direction);
    if (sample.uncertain && !std::ranges::all_of(possible_tenures(tenures, sample.packet), pays_either))
      continue;
    any_uncertain |= sample.uncertain;
    pooled.push_back(sample);
  }
  if (!any_uncertain) return {};
  std::ranges::copy_if(other.samples, std::back_inserter(pooled),
                       [](const Sample& sample) { return !sample.uncertain; });
  std::ranges::stable_sort(pooled, {}, &Sample::sent);
  return pooled;
}

void check_pooled_windows(const Run& run, const Account& one, const Account& other,
                          std::span<const Sample> pooled, Findings& findings) {
  Series forwarded;
  for (const Sample& sample : pooled) {
    if (sample.packet.received()) forwarded.add(sample.received(), sample.packet.bytes);
  }
  forwarded.seal();
  Peak worst;
  for (const Phase& first : one.phases) {
    for (const Phase& second : other.phases) {
      const Span both = first.starts.within(second.starts);
      if (first.loose || second.loose || both.empty()) continue;
      forwarded.slide(both, window_width(run), [&](Span starts, std::uint64_t bytes) {
        worst.offer(static_cast<double>(bytes) / (first.highest_cap + second.highest_cap),
                    starts.until - 1ns);
      });
    }
  }
  if (worst.value <= kTolerated) return;
  findings.breaches.push_back(
      {Promise::kStrictCap, one.place(run, worst.at), worst.value, kTolerated,
       fmt::format("as an address moved, one second held {:.2f}% of this cap and that of {} together",
                   100 * worst.value, run.contract.name_of(other.group))});
}

void check_pooled_unleased(const Run& run, const Account& one, const Account& other,
                           std::span<const Sample> pooled, Findings& findings) {
  std::map<std::uint16_t, std::vector<PacketCount>> by_server;
  for (const Sample& sample : pooled) {
    if (may_lack_lease(sample)) by_server[sample.packet.server].push_back(sample.packet);
  }
  for (auto& [server, packets] : by_server) {
    const LoneServer lone(run, one, server, std::move(packets));
    for (const Span spell : run.fleet.servers[server].unleased) {
      if (const Peak peak = lone.worst_window(spell, &other); peak.value > 1) {
        findings.breaches.push_back(safe_share_breach(one.place(run, peak.at), server, peak.value));
        return;
      }
    }
  }
}

}  // namespace

void check_moves(const Run& run, std::span<const Account> tangle, Findings& findings) {
  for (const Account& account : tangle) {
    std::set<std::uint32_t> partners;  // Each pair is checked from its lower number.
    for (const std::uint32_t row : account.rows) {
      const Tenures& tenures = run.contract.tenures(row, account.direction);
      for (std::size_t i = 1; i < tenures.size(); ++i) {
        const auto [lower, higher] = std::minmax(tenures[i - 1].group, tenures[i].group);
        if (lower == account.group && higher != kNone) partners.insert(higher);
      }
    }
    for (const std::uint32_t partner : partners) {
      const Account& other = account_of(tangle, partner, account.direction);
      const std::vector<Sample> pooled = pool_samples(run, account, other);
      check_pooled_windows(run, account, other, pooled, findings);
      check_pooled_unleased(run, account, other, pooled, findings);
    }
  }
}

void check_windows(const Run& run, const Account& account, Findings& findings) {
  const Series forwarded = account.arrivals([](const Sample& sample) { return !sample.uncertain; });
  Peak strict;
  Peak loose;
  Span excess{-kForever, -kForever};
  Span longest;
  for (const Phase& phase : account.phases) {
    Peak& worst = phase.loose ? loose : strict;
    forwarded.slide(phase.starts, window_width(run), [&](Span starts, std::uint64_t bytes) {
      const double share = static_cast<double>(bytes) / phase.highest_cap;
      worst.offer(share, starts.until - 1ns);
      if (!phase.loose || share <= kTolerated) return;
      excess = {excess.until == starts.from ? excess.from : starts.from, starts.until};
      if (excess.length() > longest.length()) longest = excess;
    });
  }
  findings.worst_strict = {strict.value, account.place(run, strict.at)};
  findings.worst_strict_range = {strict.value, strict.value};
  if (const Duration error = run.history.clock_error + run.history.path_jitter; error > 0s) {
    findings.worst_strict_range = {worst_strict_share(account, forwarded, kWindow - error),
                                   worst_strict_share(account, forwarded, kWindow + error)};
  }
  findings.worst_loose = {loose.value, account.place(run, loose.at)};
  findings.longest_excess = {to_seconds(longest.length()), account.place(run, longest.from)};
  if (strict.value > kTolerated) {
    findings.breaches.push_back({Promise::kStrictCap, findings.worst_strict.place, strict.value, kTolerated,
                                 fmt::format("one second held {:.2f}% of the cap", 100 * strict.value)});
  }
  if (longest.length() > kLongestExcess) {
    findings.breaches.push_back({Promise::kLooseExcess, findings.longest_excess.place,
                                 to_seconds(longest.length()), to_seconds(kLongestExcess),
                                 fmt::format("over the cap for {:.2f} s, at up to {:.1f}% of it",
                                             to_seconds(longest.length()), 100 * loose.value)});
  }
  measure_coverage(run, account, findings);
}

void check_unleased(const Run& run, const Account& account, Findings& findings) {
  std::map<std::uint16_t, std::vector<PacketCount>> by_server;
  for (const Sample& sample : account.samples) {
    if (!sample.uncertain && may_lack_lease(sample)) by_server[sample.packet.server].push_back(sample.packet);
  }
  Peak worst;
  std::uint16_t culprit = 0;
  for (auto& [server, packets] : by_server) {
    const ServerTimeline& timeline = run.fleet.servers[server];
    const LoneServer lone(run, account, server, std::move(packets));
    for (const Span spell : timeline.unleased) {
      const Peak peak = lone.worst_window(spell);
      if (peak.value > worst.value) culprit = server;
      worst.offer(peak.value, peak.at);
    }
    const Span traffic{{}, run.scenario.duration};
    for (const Span spell : timeline.headless) {
      if (const auto described = lone.describe(spell.within(traffic), true))
        findings.unleased.push_back(*described);
    }
    for (const Span spell :
         timeline.unleased.within(timeline.running).within(timeline.headless.gaps(traffic))) {
      if (const auto described = lone.describe(spell, false)) findings.unleased.push_back(*described);
    }
  }
  if (worst.value > 1)
    findings.breaches.push_back(safe_share_breach(account.place(run, worst.at), culprit, worst.value));
}

}  // namespace tidegate::audit
