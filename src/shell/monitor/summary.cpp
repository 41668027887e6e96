#include "monitor/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "client/words.h"

namespace tidegate::monitor {
namespace {

using telemetry::Carrier;
using telemetry::Cause;

constexpr std::size_t kMostEpisodes = 8;
constexpr std::size_t kMostServersNamed = 6;
constexpr std::string_view kNoDrops = "Nothing was dropped.";

std::string name_servers(const std::vector<std::uint16_t>& servers) {
  const auto named = std::span(servers).first(std::min(servers.size(), kMostServersNamed));
  const std::size_t others = servers.size() - named.size();
  return fmt::format("s{}{}", fmt::join(named, ", s"), others > 0 ? fmt::format(" and {} more", others) : "");
}

std::string name_carriers(const telemetry::ExplainedDirection& direction, bool (*involved)(const Carrier&)) {
  std::vector<std::uint16_t> servers;
  for (const Carrier& carrier : direction.carriers) {
    if (involved(carrier)) servers.push_back(carrier.server);
  }
  return name_servers(servers);
}

std::string ceilings_reason(const std::vector<telemetry::Talker>& ceilings, const CeilingNames& names) {
  const auto name = ceilings.empty() ? names.end() : names.find(ceilings.front().ceiling);
  if (name == names.end()) return "members were offered more than their ceilings";
  if (ceilings.size() == 1) return fmt::format("{} was offered more than its ceiling", name->second);
  return fmt::format("{} and other members were offered more than their ceilings", name->second);
}

std::string other_caps_reason(const std::vector<telemetry::NamedGroup>& groups) {
  if (groups.empty()) return "a cap at the packets' other end refused them";
  return fmt::format("a cap of {}{}, at the packets' other end, refused them", groups.front().name,
                     groups.size() > 1 ? " or of another group" : "");
}

// What a shadow group loses for want of a lease is counted with what was not sent.
std::string not_sent_reason(const telemetry::ExplainedDirection& direction) {
  std::vector<std::uint16_t> unleased;
  std::vector<std::uint16_t> others;
  for (const Carrier& carrier : direction.carriers) {
    if (carrier.sum.unsent > 0)
      (carrier.sum.shadow && carrier.seconds_without_lease > 0 ? unleased : others).push_back(carrier.server);
  }
  std::string text;
  if (!unleased.empty())
    text = name_servers(unleased) + " had no lease, and could not tell whether shadow mode was still on";
  if (!others.empty())
    text += (text.empty() ? "" : ", and ") + name_servers(others) + " could not send them to the next hop";
  return text;
}

// A server keeps to a safe share while it has no lease, and also while too few servers are leased to vouch
// for it. Its state is sampled once a second, so a shorter lapse leaves no record of which it was.
std::string safe_share_reason(const telemetry::ExplainedDirection& direction) {
  std::vector<std::uint16_t> unleased;
  std::vector<std::uint16_t> unvouched;
  std::vector<std::uint16_t> brief;
  for (const Carrier& carrier : direction.carriers) {
    if (carrier.sum.dropped[static_cast<std::size_t>(DropCause::kNoLease)] == 0) continue;
    if (carrier.seconds_without_lease > 0) unleased.push_back(carrier.server);
    if (carrier.seconds_on_even_share > 0) unvouched.push_back(carrier.server);
    if (carrier.seconds_without_lease + carrier.seconds_on_even_share == 0) brief.push_back(carrier.server);
  }
  std::vector<std::string> clauses;
  if (!unleased.empty())
    clauses.push_back(name_servers(unleased) + " had no lease, and kept to a safe share");
  if (!unvouched.empty())
    clauses.push_back("too few servers were known to be leased, so every cap was held to even shares on " +
                      name_servers(unvouched));
  if (!brief.empty()) clauses.push_back(name_servers(brief) + " briefly kept to a safe share");
  return fmt::format("{}", fmt::join(clauses, ", and "));
}

std::string reason(Cause cause, const telemetry::ExplainedDirection& direction,
                   const CeilingNames& ceilings) {
  switch (cause) {
    case Cause::kOverCap:
      return "the group was offered more than its cap";
    case Cause::kOverCeiling:
      return ceilings_reason(direction.talkers.ceilings, ceilings);
    case Cause::kOtherCap:
      return other_caps_reason(direction.other_groups);
    case Cause::kSliceLag:
      return "slices lagged behind traffic that rose or moved";
    case Cause::kStrandedShare:
      return fmt::format("part of the cap was stranded on {}, which had fallen silent",
                         name_servers({direction.stranded_on.begin(), direction.stranded_on.end()}));
    case Cause::kNoLease:
      return safe_share_reason(direction);
    case Cause::kBurst:
      return "bursts were longer than a server holds";
    case Cause::kTooBig:
      return fmt::format(
          "packets were too big for the MTU from {} to the next hop",
          name_carriers(direction, [](const Carrier& carrier) { return carrier.sum.too_big > 0; }));
    case Cause::kNotSent:
      return not_sent_reason(direction);
    case Cause::kFullSocket:
      break;
  }
  return fmt::format("the data socket of {} was full", name_carriers(direction, [](const Carrier& carrier) {
                       return carrier.socket_dropped_packets > 0;
                     }));
}

}  // namespace

std::vector<Episode> episodes_of(const telemetry::ExplainedDirection& direction, telemetry::Second from) {
  std::vector<Episode> episodes;
  for (telemetry::Second second = from; const telemetry::ExplainedSecond& explained : direction.seconds) {
    if (const std::optional<Cause> cause = explained.traffic.main_cause()) {
      if (episodes.empty() || episodes.back().span.until != second || episodes.back().cause != *cause) {
        episodes.push_back({{second, second}, *cause});
      }
      ++episodes.back().span.until;
      episodes.back().dropped_bytes += explained.traffic.all_dropped();
    }
    ++second;
  }
  std::ranges::stable_sort(episodes, std::greater{}, &Episode::dropped_bytes);
  episodes.resize(std::min(episodes.size(), kMostEpisodes));
  std::ranges::sort(episodes, {}, [](const Episode& episode) { return episode.span.from; });
  return episodes;
}

std::string summarise(const telemetry::ExplainedDirection& direction, bool shadow,
                      const CeilingNames& ceilings) {
  const telemetry::Traffic& total = direction.total;
  if (total.offered == 0) return "No traffic was recorded.";
  const std::optional<Cause> cause = total.main_cause();
  if (!cause) return shadow ? "Enforcing the cap would have dropped nothing." : std::string(kNoDrops);

  const auto dropped = static_cast<double>(total.all_dropped());
  std::string text = fmt::format(
      "{} {} ({:.3g}% of the traffic), {}because {}.",
      shadow && !hits_shadow(*cause) ? "Enforcing the cap would have dropped" : "Dropped",
      format_bytes(dropped), 100 * dropped / static_cast<double>(total.offered),
      total.dropped_by(*cause) == total.all_dropped() ? "" : "mostly ", reason(*cause, direction, ceilings));
  const std::string below_cap = format_bytes(static_cast<double>(total.dropped_below_cap()));
  for (const Cause lesser : {Cause::kOverCeiling, Cause::kOtherCap}) {
    if (lesser == *cause || total.dropped_by(lesser) == 0) continue;
    text += fmt::format(" For {} of it, {}.", format_bytes(static_cast<double>(total.dropped_by(lesser))),
                        reason(lesser, direction, ceilings));
  }
  if (is_below_cap(*cause)) return fmt::format("{} The cap had room for {} of that.", text, below_cap);

  if (const std::optional<Cause> other = total.below_cap().main_cause()) {
    text +=
        fmt::format(" The cap had room for {} of that: {}.", below_cap, reason(*other, direction, ceilings));
  }
  return text;
}

std::string said_of_group(const std::string& group, const std::string& summary) {
  if (summary.starts_with(kNoDrops))
    return fmt::format("In {}: No drops.{}", group, summary.substr(kNoDrops.size()));
  return fmt::format("In {}: {}", group, summary);
}

std::string summarise_delay(const telemetry::Traffic& traffic) {
  const double mean = mean_wait_millis(traffic);
  if (mean < 1) return "";
  return fmt::format(" Packets waited {:.0f} ms on average, and {:.0f} ms at most.", mean,
                     traffic.longest_wait_micros / 1e3);
}

}  // namespace tidegate::monitor
