// The upper bounds, which hold for all servers at all times.

#include <fmt/format.h>

#include <map>

#include "audit/checks.h"
#include "audit/ideal.h"

namespace tidegate::audit {
namespace {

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

// The highest cap that a server may know of during a window.
double highest_known_cap(const Account& account, std::uint16_t server, Span window) {
  double highest = 0;
  for (std::size_t i = 0; i < account.settings.size(); ++i) {
    const TimedChange* const made_by = account.settings[i].made_by;
    const bool begun = made_by == nullptr || made_by->may_know[server] < window.until;
    const bool over =
        i + 1 < account.settings.size() && account.settings[i + 1].made_by->must_know[server] <= window.from;
    if (begun && !over) highest = std::max(highest, account.cap(account.settings[i]));
  }
  return highest;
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
  [[nodiscard]] Peak worst_window(Span spell) const {
    Peak worst;
    const Duration width = std::min(window_width(run_), spell.length());
    forwarded_.slide({spell.from, spell.until - width + 1ns}, width, [&](Span starts, std::uint64_t bytes) {
      const Duration last = starts.until - 1ns;
      if (bytes > 0) worst.offer(static_cast<double>(bytes) / even_share({last, last + width}), last);
    });
    return worst;
  }

  void describe(Span spell, bool majority_lost, std::vector<UnleasedSpell>& spells) const {
    const Sums sums = add_up(spell);
    if (sums.allowed_bytes == 0) return;
    const Span after_grace{spell.from + kGrace, spell.until};
    spells.push_back({.place = account_.place(run_, spell.from),
                      .server = server_,
                      .length = spell.length(),
                      .majority_lost = majority_lost,
                      .huge_trains = account_.huge.overlaps(spell),
                      .worst_window = worst_window(spell).value,
                      .mean_share = sums.passed_bytes / sums.allowed_bytes,
                      .allowed_packets = sums.allowed_packets,
                      .after_grace = add_up(after_grace).allowed_bytes / sums.allowed_bytes,
                      .poorest_second = poorest_second(after_grace)});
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
      bucket.refill(micros(packet->sent_us),
                    account_.cap_at(micros(packet->sent_us)) / run_.scenario.servers);
      const PacketCount allowed = packet->first(bucket.room(*packet));
      bucket.take(allowed.bytes);
      sums.allowed_bytes += allowed.bytes;
      sums.allowed_packets += allowed.packets;
    }
    return sums;
  }

  // A full second has room for the next packet only once an old one has surely left it. In between, one of
  // exactly a second lacks both, so these are a little longer.
  [[nodiscard]] std::optional<double> poorest_second(Span span) const {
    constexpr Duration kWidth = kWindow + 10ms;
    const Span starts{span.from, span.until - kWidth};
    if (starts.empty()) return std::nullopt;
    const auto least = [&](const Series& series) {
      std::uint64_t bytes = UINT64_MAX;
      series.slide(starts, kWidth, [&](Span, std::uint64_t held) { bytes = std::min(bytes, held); });
      return static_cast<double>(bytes);
    };
    const double share = even_share(span) * to_seconds(kWidth);
    if (least(offered_) <= share) return std::nullopt;
    return (least(forwarded_) + largest_packet(run_, account_)) / share;
  }

  [[nodiscard]] double even_share(Span window) const {
    std::uint32_t servers = run_.scenario.servers;
    for (const RosterRecord& roster : run_.history.rosters) {
      if (!window.within({roster.from, roster.until}).empty()) servers = std::min(servers, roster.servers);
    }
    return highest_known_cap(account_, server_, window) / servers;
  }

  const Run& run_;
  const Account& account_;
  std::uint16_t server_;
  std::vector<PacketCount> packets_;
  Series offered_;
  Series forwarded_;
};

}  // namespace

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
    // A packet sent to a reachable server may still be held, or lie in its socket, when the lease ends.
    const bool prompt_answer = !sample.packet.received() || sample.received() - sample.sent() < kLease;
    if (sample.uncertain || (sample.reachable && prompt_answer)) continue;
    by_server[sample.packet.server].push_back(sample.packet);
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
    for (const Span spell : timeline.headless) lone.describe(spell.within(traffic), true, findings.unleased);
    for (const Span spell :
         timeline.unleased.within(timeline.running).within(timeline.headless.gaps(traffic))) {
      lone.describe(spell, false, findings.unleased);
    }
  }
  if (worst.value > 1) {
    findings.breaches.push_back(
        {Promise::kSafeShare, account.place(run, worst.at), worst.value, 1,
         fmt::format("s{} had no lease and forwarded {:.1f}% of cap / N in one second", culprit,
                     100 * worst.value)});
  }
}

}  // namespace tidegate::audit
