#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "commands/families.h"
#include "commands/output.h"
#include "commands/text_table.h"

namespace tidegate::commands {
namespace {

constexpr std::size_t kServersAlwaysShown = 16;

// Such as "0-7,16".
std::string as_ranges(const std::vector<int>& numbers) {
  std::vector<std::string> ranges;
  for (auto first = numbers.begin(); first != numbers.end();) {
    auto last = first;
    while (last + 1 != numbers.end() && last[1] == *last + 1) ++last;
    ranges.push_back(last == first ? std::to_string(*first) : fmt::format("{}-{}", *first, *last));
    first = last + 1;
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

std::string shards_of(const Json& holder) { return as_ranges(holder.value("shards", std::vector<int>{})); }

std::string as_percent(double busy) { return fmt::format("{:.0f}%", 100 * busy); }

TextTable allocator_rows(const Json& status) {
  TextTable rows{{"ALLOCATOR", "ADDRESS", "STATE", "HEALTHY", "ROLE", "SHARDS", "THREADS", "BUSIEST"}};
  for (const Json& allocator : status.at("allocators")) {
    const std::string healthy = allocator.at("healthy") == true ? "yes" : "no";
    const Json threads = allocator.value("slice_threads", Json::array());
    std::size_t used = 0;
    double busiest = 0;
    for (const Json& thread : threads) {
      used += thread.at("shards").empty() ? 0 : 1;
      busiest = std::max(busiest, thread.at("busy").get<double>());
    }
    rows.push_back({cell(allocator.at("id")), cell(allocator.at("address")), cell(allocator.at("state")),
                    status.at("leader").is_null() ? "unknown" : healthy,
                    allocator.at("id") == status.at("leader") ? "leader" : "", shards_of(allocator),
                    used == 0 ? "" : fmt::format("{} of {}", used, threads.size()),
                    used == 0 ? "" : as_percent(busiest)});
  }
  return rows;
}

TextTable thread_rows(const Json& status) {
  TextTable rows{{"ALLOCATOR", "THREAD", "SHARDS", "BUSY"}};
  for (const Json& allocator : status.at("allocators")) {
    const Json threads = allocator.value("slice_threads", Json::array());
    for (std::size_t i = 0; i < threads.size(); ++i) {
      if (threads[i].at("shards").empty() && threads[i].at("busy") == 0) continue;
      rows.push_back({cell(allocator.at("id")), std::to_string(i), shards_of(threads[i]),
                      as_percent(threads[i].at("busy"))});
    }
  }
  return rows;
}

std::string describe_servers(const Json& servers, bool all) {
  TextTable rows{{"SERVER", "ADDRESS", "STATE", "LEASE", "READY", "VERSION", "LAST HEARD"}};
  for (const Json& server : servers) {
    const bool well =
        server.at("state") == "active" && server.at("lease") == "leased" && server.at("ready") == true;
    if (well && !all && servers.size() > kServersAlwaysShown) continue;
    const Json& heard = server.at("last_heard_ms");
    const std::string ready = server.at("ready") == true ? "yes" : "no";
    rows.push_back({cell(server.at("id")), cell(server.at("address")), cell(server.at("state")),
                    cell(server.at("lease")), server.at("lease") == "unknown" ? "unknown" : ready,
                    cell(server.at("applied_version")), heard.is_null() ? "never" : cell(heard) + " ms ago"});
  }
  const std::size_t hidden = servers.size() + 1 - rows.size();
  if (hidden == 0) return align_columns(rows);
  if (hidden == servers.size())
    return fmt::format("All {} servers are leased and ready; --all lists them.\n", hidden);
  return align_columns(rows) + fmt::format("The other {} are leased and ready; --all lists them.\n", hidden);
}

bool counts_zone(const Json& limits, const std::string& name) {
  const Json& zones = limits.at("counted_zones");
  return !zones.is_null() && std::ranges::count(zones.at("names"), Json(name)) > 0;
}

// `staying` counts the zone's servers that are not leaving.
std::string zone_note(const Json& status, const std::string& name, int servers, int staying) {
  const Json& next = status.at("next_limits");
  const bool counts = counts_zone(status, name);
  if (!next.is_null() && counts != counts_zone(next, name))
    return counts ? "being removed from the zones that count" : "being added to the zones that count";
  if (staying == 0 && counts)
    return "being removed, and still counts: run `tidegate fleet limits --tolerated-dead zone`";
  if (staying == servers) return "";
  return staying == 0 ? "being removed" : fmt::format("{} leaving", servers - staying);
}

// Empty unless zones are named.
std::string describe_zones(const Json& status) {
  struct Zone {
    int servers = 0;
    int ready = 0;
    int staying = 0;
    std::vector<std::string> allocators;
  };
  std::map<std::string, Zone> zones;
  for (const Json& server : status.at("servers")) {
    Zone& zone = zones[server.value("zone", "")];
    ++zone.servers;
    zone.staying += server.at("state") == "draining" || server.at("state") == "drained" ? 0 : 1;
    zone.ready += server.at("ready") == true ? 1 : 0;
  }
  for (const Json& allocator : status.at("allocators"))
    zones[allocator.value("zone", "")].allocators.push_back(cell(allocator.at("id")));
  if (const Json& counted = status.at("counted_zones"); !counted.is_null()) {
    for (const Json& name : counted.at("names")) zones.try_emplace(cell(name));
  }
  if (zones.size() == zones.count("")) return "";
  std::string notes;
  TextTable rows{{"ZONE", "SERVERS", "READY", "ALLOCATORS"}};
  for (const auto& [name, zone] : zones) {
    rows.push_back({name.empty() ? "(none)" : printable(name), std::to_string(zone.servers),
                    std::to_string(zone.ready), fmt::format("{}", fmt::join(zone.allocators, " "))});
    if (const std::string note = zone_note(status, name, zone.servers, zone.staying); !note.empty())
      notes += fmt::format("Zone {}: {}.\n", rows.back().front(), note);
  }
  return align_columns(rows) + notes + "\n";
}

std::string counted(const Json& count, std::string_view noun) {
  return fmt::format("{} {}{}", cell(count), noun, count == 1 ? "" : "s");
}

void print_status(const Json& status, bool all) {
  print(fmt::format("{}, as seen from {}: {}, {}, version {}. Level {}.\n",
                    status.at("healthy") == true ? "Healthy" : "NOT HEALTHY",
                    printable(cell(status.at("replica"))), counted(status.at("groups"), "group"),
                    counted(status.at("members"), "member"), cell(status.at("version")),
                    cell(status.value("level", Json()))));
  for (const Json& problem : status.at("problems")) print(fmt::format("  {}\n", printable(cell(problem))));
  for (const Json& note : status.value("notes", Json::array())) print(printable(cell(note)) + "\n");
  if (status.value("upgrade", "finished") != "finished") {
    print(fmt::format("An upgrade is {}: see `tidegate upgrade status`.\n",

                      status["upgrade"] == "ready" ? "ready to finish" : "under way"));
  }
  if (const std::string policy = status.value("outage_policy", "stop"); policy != "stop")
    print(fmt::format("The outage policy is {}: `tidegate outage-policy` says what that waives.\n",
                      printable(policy)));
  if (!status.at("next_limits").is_null()) print("The limits are changing: see `tidegate fleet limits`.\n");
  const auto on_trial = [](const Json& server) { return server.value("override", "") == "trial"; };
  if (std::ranges::any_of(status.at("servers"), on_trial))
    print("On trial: a server without a lease forwards everything.\n");
  print(fmt::format("\n{}\n{}{}", align_columns(allocator_rows(status)), describe_zones(status),
                    describe_servers(status.at("servers"), all)));
  if (all) print("\n" + align_columns(thread_rows(status)));
}

void add_status(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show the health of a region's allocators and servers");
  const auto* all =
      command.add_flag("--all")->description("Also list slice threads, and a large region's healthy servers");
  const auto* check =
      command.add_flag("--check")->description("Exit with code 1 unless the region is healthy");
  command.callback([all, check, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json status = get_json(client, "/v1/status");
    target->json ? print(to_text(status)) : print_status(status, all->count() > 0);
    if (check->count() > 0 && status.at("healthy") != true) throw CLI::RuntimeError(1);
  });
}

void print_changes(const Json& page) {
  TextTable rows{{"VERSION", "TIME", "BY", "GROUP", "CHANGE"}};
  for (const Json& change : page.at("changes")) {
    rows.push_back({cell(change.at("version")), cell(change.at("time")), cell(change.at("actor")),
                    cell(change.at("group")), cell(change.at("summary"))});
  }
  print(align_columns(rows));
  if (!page.at("next").is_null()) print(fmt::format("Older ones: --before {}\n", cell(page.at("next"))));
}

void add_changes(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("changes", "Show who changed what, newest first");
  const auto* group = command.add_option("group", "Only this group's changes");
  const auto* before = command.add_option("--before", "Only those before this version")
                           ->type_name("VERSION")
                           ->default_str("0");
  const auto* limit =
      command.add_option("--limit", "Show about this many changes")->type_name("COUNT")->default_str("20");
  command.callback([=, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json page = get_json(client, "/v1/changes",
                               {{"group", group->as<std::string>()},
                                {"before", before->as<std::string>()},
                                {"limit", limit->as<std::string>()}});
    target->json ? print(to_text(page)) : print_changes(page);
  });
}

void add_rollout(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rollout", "Show which servers have applied a saved change");
  const auto version = std::make_shared<std::optional<std::uint64_t>>();
  command.add_option("version", *version, "The change's version; by default the newest");
  const auto wait = add_wait_options(command);
  command.callback([version, wait, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json wanted = *version ? Json(**version) : get_json(client, "/v1/rollout/newest").at("version");
    or_fail(client.rollout(wanted));  // With nothing saved, no answer is an error.
    report_rollout(client, *target, *wait, fmt::format("Version {}. ", cell(wanted)), {{"version", wanted}});
  });
}

}  // namespace

void add_status_commands(CLI::App& app) {
  add_status(app);
  add_changes(app);
  add_rollout(app);
}

}  // namespace tidegate::commands
