#include "audit/delay.h"

#include <bitset>

namespace tidegate::audit {
namespace {

std::optional<std::uint32_t> delay_within(const Spans& spans, const PacketCount& packet) {
  if (!packet.received()) return std::nullopt;
  const std::uint32_t received_us = std::max(packet.received_us, packet.sent_us);
  if (!spans.covers({micros(packet.sent_us), micros(received_us)})) return std::nullopt;
  return received_us - packet.sent_us;
}

// None for a packet that may have waited for a paused server.
std::optional<std::uint32_t> delay_us(const Run& run, const PacketCount& packet) {
  return delay_within(run.fleet.servers[packet.server].reachable, packet);
}

// Visits the account of every cap that the packet may have met.
template <typename Visit>
void for_each_cap(const Run& run, std::span<const Account> tangle, const PacketCount& packet, Visit visit) {
  for (const Direction direction : kDirections) {
    const Tenures& all = run.contract.tenures(packet.row, direction);
    for (const Tenure& tenure : all.size() == 1 ? std::span(all) : possible_tenures(all, packet)) {
      for (const std::uint32_t holder : tenure.holders()) visit(account_of(tangle, holder, direction));
    }
  }
}

using Classes = std::bitset<kDelayClasses.size()>;

Classes classes_of(const Run& run, std::span<const Account> tangle, const PacketCount& packet,
                   Duration delay) {
  const Duration sent = micros(packet.sent_us);
  bool capped = false;
  bool lumpy = false;
  bool huge = false;
  bool full = false;
  bool under_90 = true;
  for_each_cap(run, tangle, packet, [&](const Account& account) {
    capped = true;
    lumpy |= account.lumpy.contains(sent);
    huge |= account.huge.contains(sent);
    full |= account.full.contains(sent);
    under_90 &= account.under_90;
  });
  Classes classes;
  classes[kAllPackets] = true;
  classes[kHeld] = delay > kHeldAfter;
  classes[kSmooth] = capped && !lumpy;
  classes[kLumpy] = lumpy;
  classes[kLumpyFull] = lumpy && full;
  classes[kLumpyUnder90] = lumpy && under_90;
  classes[kHuge] = huge;
  return classes;
}

// The limit on waiting binds a server that is cut off too. Such a server may go by an old cap or an old
// member list, under which the trains are huge.
bool is_overdue(const Run& run, std::span<const Account> tangle, const PacketCount& packet) {
  const Duration held = micros(packet.received_us) - micros(packet.sent_us) - run.history.longest_stall -
                        run.history.path_jitter;
  if (!packet.received() || held <= kLongestWait) return false;
  const ServerTimeline& server = run.fleet.servers[packet.server];
  if (!delay_within(server.running, packet)) return false;
  const Span wait{micros(packet.sent_us), micros(packet.received_us)};
  bool huge = false;
  for_each_cap(run, tangle, packet, [&](const Account& account) {
    const bool changes =
        account.settings.size() > 1 || run.contract.tenures(packet.row, account.direction).size() > 1;
    huge |= account.huge.overlaps(wait) || (changes && !server.informed.covers(wait));
  });
  return !huge || held > kLongestHugeWait;
}

}  // namespace

void count_delays(const Run& run, std::span<const Account> tangle, std::span<const PacketCount> packets,
                  DelayCounts& counts) {
  for (const PacketCount& packet : packets) {
    if (is_overdue(run, tangle, packet)) counts.overdue += packet.packets;
    const auto delay = delay_us(run, packet);
    if (!delay) continue;
    const Classes classes = classes_of(run, tangle, packet, micros(*delay));
    for (std::size_t i = 0; i < classes.size(); ++i) {
      if (classes[i]) counts.by_class[i].add(*delay, packet.packets);
    }
  }
}

void measure_delays(const Run& run, std::span<const Account> tangle, const Account& account,
                    Findings& findings) {
  std::array<Histogram, kDelayClasses.size()> histograms;
  std::array<Span, kDelayClasses.size()> longest{};
  for (const Sample& sample : account.samples) {
    const Span wait{sample.sent(), sample.received()};
    if (is_overdue(run, tangle, sample.packet) && to_seconds(wait.length()) > findings.most_overdue.value)
      findings.most_overdue = {to_seconds(wait.length()), account.place(run, wait.from)};
    const auto delay = delay_us(run, sample.packet);
    if (!delay) continue;
    const Classes classes = classes_of(run, tangle, sample.packet, micros(*delay));
    for (std::size_t i = 0; i < classes.size(); ++i) {
      if (!classes[i]) continue;
      histograms[i].add(*delay, sample.packet.packets);
      if (wait.length() > longest[i].length()) longest[i] = wait;
    }
  }
  for (std::size_t i = 0; i < histograms.size(); ++i)
    findings.delays[i] = {account.place(run, longest[i].from), histograms[i].quantiles()};
}

}  // namespace tidegate::audit
