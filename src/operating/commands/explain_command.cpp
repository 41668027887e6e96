#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "client/cap_words.h"
#include "commands/families.h"
#include "commands/printing.h"

namespace tidegate::commands {
namespace {

constexpr std::size_t kServersShown = 12;
constexpr std::size_t kChangesShown = 20;

struct ExplainOptions {
  std::string subject;
  bool all_servers = false;
};

// The cause `no_lease` also covers leased servers that were held to even shares.
std::string cause_in_words(std::string name, const Json& direction) {
  const auto any_has = [&](const char* seconds) {
    return std::ranges::any_of(direction.at("servers"),
                               [&](const Json& server) { return server.value(seconds, 0) != 0; });
  };
  if (name == "no_lease" && any_has("seconds_on_even_share"))
    return any_has("seconds_without_lease") ? "no lease, or even shares" : "even shares";
  std::ranges::replace(name, '_', ' ');
  return printable(std::move(name));
}

std::string millis(const Json& json) { return fmt::format("{:.1f} ms", json.get<double>()); }

void print_table(TextTable rows) {
  for (std::vector<std::string>& row : rows) row.front().insert(0, "  ");
  say("\n{}", align_columns(rows));
}

std::vector<std::string> measure_row(const std::string& label, const Json& measure) {
  return {label, rate(measure.at("mean_bps")), rate(measure.at("peak_bps")), bytes(measure.at("bytes"))};
}

void add_drop_rows(TextTable& rows, const std::string& label, const Json& drops, const Json& direction) {
  const Json& causes = drops.at("dropped_bytes_by_cause");
  rows.push_back(measure_row(label, drops.at("dropped")));
  if (causes.at("blocked") != 0) rows.push_back({"  blocked", "", "", bytes(causes.at("blocked"))});
  // The only cause whose bytes can be partly below the cap and partly over it.
  if (causes.at("too_big") != 0) rows.push_back({"  too big", "", "", bytes(causes.at("too_big"))});
  rows.push_back(measure_row(label + " below the cap", drops.at("dropped_below_cap")));
  for (const auto& [cause, amount] : causes.items()) {
    if (cause != "over_cap" && cause != "blocked" && cause != "over_ceiling" && cause != "other_cap" &&
        cause != "too_big" && amount != 0)
      rows.push_back({"  " + cause_in_words(cause, direction), "", "", bytes(amount)});
  }
}

void print_rates(const Json& direction) {
  TextTable rows = {{"", "MEAN", "1-S PEAK", "TOTAL"},
                    measure_row("offered", direction.at("offered")),
                    measure_row("forwarded", direction.at("forwarded"))};
  add_drop_rows(rows, "dropped", direction.at("real_drops"), direction);
  if (direction.at("shadow") == true || direction.at("shadow_dropped_bytes") != 0)
    add_drop_rows(rows, "would drop", direction.at("shadow_drops"), direction);
  if (direction.at("marked").at("bytes") != 0)
    rows.push_back(measure_row("marked with ECN", direction.at("marked")));
  const Json& delay = direction.at("delay");
  rows.push_back({"added delay", millis(delay.at("mean_ms")), millis(delay.at("longest_ms"))});
  print_table(std::move(rows));
}

// A ceiling's drops are one sum over the whole period.
const char* heading_of_ceiling_drops(const Json& direction) {
  if (direction.at("shadow_drops").at("dropped_bytes_by_cause").at("over_ceiling") == 0) return "DROPPED";
  return direction.at("real_drops").at("dropped_bytes_by_cause").at("over_ceiling") == 0
             ? "WOULD DROP"
             : "DID OR WOULD DROP";
}

void print_talkers(const Json& direction) {
  TextTable rows = {{"TOP TALKER", "OFFERED", "FORWARDED"}};
  for (const Json& talker : direction.at("top_talkers")) {
    rows.push_back(
        {text(talker.at("address")), rate(talker.at("offered_bps")), rate(talker.at("forwarded_bps"))});
  }
  if (rows.size() > 1) print_table(std::move(rows));

  rows = {{"CEILING", heading_of_ceiling_drops(direction), "TOTAL", "CAP"}};
  for (const Json& ceiling : direction.at("ceilings")) {
    rows.push_back({ceiling.at("member").is_null() ? "(since removed)" : text(ceiling.at("member")),
                    rate(ceiling.at("dropped_bps")), bytes(ceiling.at("dropped_bytes")),
                    printable(caps_in_words(ceiling.at("caps")))});
  }
  if (rows.size() > 1) print_table(std::move(rows));
}

void print_episodes(const Json& direction) {
  const Json& episodes = direction.at("episodes");
  if (episodes.empty()) return;
  TextTable rows = {{"DROPS FROM", "FOR", "MAIN CAUSE", "TOTAL"}};
  for (const Json& episode : episodes) {
    rows.push_back({plain_time(episode.at("from")), episode.at("seconds").dump() + " s",
                    cause_in_words(episode.at("cause"), direction),
                    bytes(episode.at("dropped_bytes")) + (episode.at("shadow") ? " (would drop)" : "")});
  }
  print_table(std::move(rows));
}

std::string lease_in_words(const Json& server) {
  const Json& without = server.at("seconds_without_lease");
  const int held = server.value("seconds_on_even_share", 0);
  return text(server.at("lease")) + (without == 0 ? "" : fmt::format(" ({} s without)", without.dump())) +
         (held == 0 ? "" : fmt::format(" ({} s on an even share)", held)) +
         (server.value("far", false) ? ", too far" : "");
}

std::string drops_in_words(const Json& server) {
  const std::uint64_t spared = server.at("shadow_dropped_bps");
  const std::string real = rate(server.at("dropped_bps").get<std::uint64_t>() - spared);
  return spared == 0 ? real : fmt::format("{} (would drop {})", real, rate(spared));
}

std::string slice_in_words(const Json& server) {
  const std::uint64_t pooled = server.value("pool_bps", std::uint64_t{0});
  if (server.at("slice_bps") == 0 && pooled > 0) return fmt::format("none; {} from the pool", rate(pooled));
  return fmt::format("{} ({:.1f}%)", rate(server.at("slice_bps")), 100 * server.at("slice").get<double>());
}

void print_servers(std::vector<Json> servers, bool all) {
  const auto weight = [](const Json& server) {
    return std::tuple{server.at("seconds_without_lease") != 0, server.at("dropped_bps").get<double>(),
                      server.at("offered_bps").get<double>()};
  };
  if (!all && servers.size() > kServersShown) std::ranges::stable_sort(servers, std::greater{}, weight);
  const std::size_t shown = all ? servers.size() : std::min(servers.size(), kServersShown);
  TextTable rows = {{"SERVER", "LEASE", "SLICE", "OFFERED", "1-S PEAK", "FORWARDED", "DROPPED", "DELAY"}};
  for (const Json& server : std::span(servers).first(shown)) {
    rows.push_back({text(server.at("id")), lease_in_words(server), slice_in_words(server),
                    rate(server.at("offered_bps")), rate(server.at("peak_offered_bps")),
                    rate(server.at("forwarded_bps")), drops_in_words(server),
                    millis(server.at("mean_delay_ms"))});
  }
  print_table(std::move(rows));
  if (shown < servers.size()) say("  and {} more, which --all-servers lists\n", servers.size() - shown);
}

void print_direction(const std::string& name, const Json& direction, bool all_servers) {
  const std::string now =
      direction.at("cap") == direction.at("current_cap") || direction.at("current_cap") == 0
          ? ""
          : fmt::format(" (now {})", printable(cap_in_words(direction.at("current_cap"))));
  say("\n{}, cap {}{}\n  {}\n", name, printable(caps_in_words(direction.at("caps"))), now,
      text(direction.at("summary")));
  const bool has_servers = !direction.at("servers").empty();  // A group's own token is shown none.
  if (!has_servers && direction.at("offered").at("bytes") == 0) return;
  print_rates(direction);
  print_talkers(direction);
  print_episodes(direction);
  if (has_servers) print_servers(direction.at("servers"), all_servers);
}

void print_missing(const Json& missing) {
  const std::map<std::string, const char*> phrases = {
      {"no_answer", "did not answer"},
      {"not_recorded", "recorded nothing for part of the time"},
      {"removed", "left the roster"},
      {"averaged", "stalled or restarted, so some seconds are averages"},
      {"estimated", "had a full socket, whose loss is an estimate, and not among the offered bytes"},
      {"changes_unknown",
       "knows of no record of the changes since, so the group and its settings may be today's"}};
  for (const auto& [reason, phrase] : phrases) {
    std::vector<std::string> nodes;
    for (const Json& blank : missing) {
      if (blank.at("reason") == reason)
        nodes.push_back(fmt::format("{} ({} s)", text(blank.at("node")), blank.at("seconds").dump()));
    }
    if (!nodes.empty()) say("Incomplete: {} {}.\n", fmt::join(nodes, ", "), phrase);
  }
}

void print_changes(const Json& answer) {
  const std::vector<Json> changes = answer.at("changes");
  if (changes.empty()) return;
  const std::size_t shown = std::min(changes.size(), kChangesShown);
  const std::size_t left_out = answer.at("changes_left_out").get<std::size_t>() + changes.size() - shown;
  TextTable rows = {{"AT", "CHANGE"}};
  if (left_out != 0) rows.push_back({"earlier", fmt::format("{} more; see `tidegate changes`", left_out)});
  for (const Json& change : std::span(changes).last(shown))
    rows.push_back({plain_time(change.at("at")), text(change.at("summary"))});
  print_table(std::move(rows));
}

// The group, its settings and the period.
std::string heading(const Json& answer) {
  return fmt::format("{} ({}{}{}), {} s from {} UTC", text(answer.at("group")), text(answer.at("mode")),
                     answer.at("shadow") ? ", SHADOW: the cap is not enforced" : "",
                     answer.at("deleted") ? ", since deleted" : "", answer.at("seconds").dump(),
                     plain_time(answer.at("from")));
}

// Another group that had the subject for part of the period.
void print_stay(const Json& stay, bool all_servers) {
  say("\nFor part of the time {} {}\n",
      stay.at("address").is_null() ? "the name was that of another" : "it was in", heading(stay));
  print_changes(stay);
  for (const char* name : kDirectionNames) {
    if (!stay.at(name).at("servers").empty())
      print_direction(fmt::format("{} of {}", name, text(stay.at("group"))), stay.at(name), all_servers);
  }
}

void print_explanation(const Json& answer, bool all_servers) {
  const std::string member = answer.at("address").is_null()
                                 ? ""
                                 : text(answer.at("address")) + (answer.at("moved") ? " was then " : " is ") +
                                       (answer.value("partly", false) ? "partly in " : "in ");
  say("{}{}\n", member, heading(answer));
  if (answer.contains("in_force")) {
    say("It is now {}. Its plan has ingress {} and egress {}.\n", text(answer["in_force"].at("summary")),
        printable(cap_in_words(answer.at("plan").at("ingress_cap"))),
        printable(cap_in_words(answer.at("plan").at("egress_cap"))));
  }
  for (const Json& other : answer.value("on_networks", Json::array()))
    say("{} is in {}, whose traffic is left out.\n", text(other.at("address")), text(other.at("group")));
  print_missing(answer.at("missing"));
  print_changes(answer);
  for (const char* name : kDirectionNames) print_direction(name, answer.at(name), all_servers);
  const Json& stays = answer.at("elsewhere");
  for (const Json& stay : stays) print_stay(stay, all_servers);
  for (const Json& other : answer.at("also_in")) {
    if (std::ranges::none_of(stays, [&](const Json& stay) { return stay.at("group") == other; }))
      say("\nIt has also been in {}, whose traffic is left out.\n", text(other));
  }
}

}  // namespace

void add_explain_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("explain", "Show why a group or an address is dropping packets");
  const auto options = std::make_shared<ExplainOptions>();
  const auto query = std::make_shared<http::Fields>();
  command
      .add_option("subject", options->subject,
                  "A group's name, or an address (a port may follow) or prefix in it")
      ->type_name("IP|GROUP")
      ->required();
  add_parameter(command, query, "at",
                "The period's middle: 2027-01-31T14:05:00Z, 14:05 (UTC), or an age such as 10m")
      ->type_name("TIME");
  add_parameter(command, query, "window", "The period's length, up to 1h (default 60s, or 10s with --at)")
      ->type_name("LENGTH");
  command.add_flag("--all-servers", options->all_servers, "List every server that carried the group");
  const std::shared_ptr<Target> target = add_target_options(command);

  command.callback([options, query, target] {
    const std::string body =
        or_fail(connect(*target).get("/v1/explain/" + http::percent_encode(options->subject), *query));
    if (target->json) return print(body);
    print_explanation(Json::parse(body), options->all_servers);
  });
}

}  // namespace tidegate::commands
