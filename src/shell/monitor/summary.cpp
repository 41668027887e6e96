#include "monitor/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "client/words.h"
#include "lease/timing.h"

namespace tidegate::monitor {
namespace {

using telemetry::Carrier;
using telemetry::Cause;
using telemetry::ExplainedSecond;
using telemetry::Traffic;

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
    // A lease is sampled once a second, so the first and last of such losses may lie in a second with one.
    if (carrier.unsent_without_lease > 0) unleased.push_back(carrier.server);
    if (carrier.sum.unsent > 2 * carrier.unsent_without_lease) others.push_back(carrier.server);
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
  const auto dropped_here = [](const Carrier& carrier) {
    return carrier.sum.dropped[static_cast<std::size_t>(DropCause::kNoLease)] > 0;
  };
  const bool is_own_cap = std::ranges::any_of(direction.carriers, dropped_here);
  for (const Carrier& carrier : direction.carriers) {
    if (is_own_cap ? !dropped_here(carrier) : carrier.sum.refused_elsewhere == 0) continue;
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
  constexpr std::array kOfServers = {Cause::kStrandedShare, Cause::kNoLease, Cause::kNotSent,
                                     Cause::kFullSocket};
  if (direction.carriers.empty() && cause == Cause::kTooBig) return "packets were too big for the path's MTU";
  if (direction.carriers.empty() && std::ranges::count(kOfServers, cause) > 0)
    return "part of the provider's network was impaired";
  switch (cause) {
    case Cause::kOverCap:
      return "the group was offered more than its cap";
    case Cause::kBlocked:
      return "the group was blocked";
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

// Sentences on some drops, of which there must be any. The first starts with `verb`.
std::string describe_drops(std::string_view verb, const Traffic& drops,
                           const telemetry::ExplainedDirection& direction, const CeilingNames& ceilings) {
  const Cause cause = drops.leading_cause().value_or(Cause::kOverCap);
  const bool is_most = cause == drops.main_cause();
  const auto dropped = static_cast<double>(drops.all_dropped());
  std::string_view extent = is_most ? "mostly " : "partly ";
  if (drops.dropped_by(cause) == drops.all_dropped()) extent = "";
  std::string text =
      fmt::format("{} {} ({:.3g}% of the traffic), {}because {}.", verb, format_bytes(dropped),
                  100 * dropped / static_cast<double>(drops.offered + drops.dropped_by(Cause::kFullSocket)),
                  extent, reason(cause, direction, ceilings));
  for (const Cause lesser : {Cause::kOverCap, Cause::kBlocked, Cause::kOverCeiling, Cause::kOtherCap}) {
    if (lesser == cause || drops.dropped_by(lesser) == 0) continue;
    if (lesser == Cause::kOverCap && lesser != drops.main_cause()) continue;
    text += fmt::format(" For {} of it, {}.", format_bytes(static_cast<double>(drops.dropped_by(lesser))),
                        reason(lesser, direction, ceilings));
  }
  return text;
}

// A sentence to append, or nothing if the cap had room for none of the drops.
std::string describe_room(const Traffic& drops, const telemetry::ExplainedDirection& direction,
                          const CeilingNames& ceilings) {
  const std::optional<Cause> cause = drops.below_cap().main_cause();
  if (!cause) return "";
  return fmt::format(" The cap had room for {} of the drops, which are the provider's fault{}.",
                     format_bytes(static_cast<double>(drops.dropped_below_cap())),
                     cause == drops.leading_cause() ? "" : ": " + reason(*cause, direction, ceilings));
}

bool drops_from_afar(const Carrier& carrier) { return carrier.is_far && carrier.sum.all_dropped() > 0; }

// A far server's tokens come too late, so it loses to nearer ones even where the cap has no room.
std::string describe_distance(const telemetry::ExplainedDirection& direction) {
  const std::string far = name_carriers(direction, drops_from_afar);
  return fmt::format(
      "The provider is at fault for the distance of {} from the allocators: with a round trip of over {} ms, "
      "a server may get too little of a cap.",
      far, lease::kQuickRoundTrip / 1ms);
}

// Either of the real drops, or of those that shadow mode spared.
std::vector<Episode> all_episodes(const telemetry::ExplainedDirection& direction, telemetry::Second from,
                                  bool shadow) {
  std::vector<Episode> episodes;
  for (telemetry::Second second = from; const ExplainedSecond& explained : direction.seconds) {
    const Traffic drops = shadow ? explained.shadow_drops() : explained.real_drops();
    if (const std::optional<Cause> cause = drops.leading_cause()) {
      if (episodes.empty() || episodes.back().span.until != second || episodes.back().cause != *cause) {
        episodes.push_back({.span = {second, second}, .cause = *cause, .shadow = shadow});
      }
      ++episodes.back().span.until;
      episodes.back().dropped_bytes += drops.all_dropped();
    }
    ++second;
  }
  return episodes;
}

}  // namespace

std::vector<Episode> episodes_of(const telemetry::ExplainedDirection& direction, telemetry::Second from) {
  std::vector<Episode> episodes = all_episodes(direction, from, /*shadow=*/false);
  std::ranges::copy(all_episodes(direction, from, /*shadow=*/true), std::back_inserter(episodes));
  std::ranges::stable_sort(episodes, std::greater{}, &Episode::dropped_bytes);
  episodes.resize(std::min(episodes.size(), kMostEpisodes));
  std::ranges::sort(episodes, {}, [](const Episode& episode) { return episode.span.from; });
  return episodes;
}

std::string summarise(const telemetry::ExplainedDirection& direction, bool shadow,
                      const CeilingNames& ceilings) {
  if (direction.total.offered == 0) return "No traffic was recorded.";
  Traffic spared;
  for (const ExplainedSecond& second : direction.seconds) spared.add(second.shadow_drops());
  const Traffic real = direction.total.without_drops_of(spared);

  std::vector<std::string> parts;
  if (std::ranges::any_of(direction.carriers, drops_from_afar)) parts.push_back(describe_distance(direction));
  if (real.all_dropped() > 0) {
    // A cap that is not enforced has room for everything, which is not worth saying.
    parts.push_back(describe_drops("Dropped", real, direction, ceilings) +
                    (shadow ? "" : describe_room(real, direction, ceilings)));
  }
  if (spared.all_dropped() > 0) {
    const char* const verb = real.all_dropped() == 0 ? "Enforcing the cap would have dropped"
                                                     : "Enforcing the cap would have dropped another";
    parts.push_back(describe_drops(verb, spared, direction, ceilings) +
                    describe_room(spared, direction, ceilings));
  }
  if (parts.empty()) return shadow ? "Enforcing the cap would have dropped nothing." : std::string(kNoDrops);
  return fmt::to_string(fmt::join(parts, " "));
}

void forget_others(telemetry::Explanation& explanation) {
  for (telemetry::ExplainedDirection& direction : explanation.directions) {
    direction.carriers.clear();
    direction.stranded_on.clear();
    direction.other_groups.clear();
  }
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
