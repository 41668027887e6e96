#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "absl/time/time.h"
#include "commands/families.h"
#include "commands/printing.h"
#include "csv/table.h"

namespace tidegate::commands {
namespace {

constexpr std::size_t kIntervalsShown = 12;

struct UsageOptions {
  std::string group;
  bool csv = false;
};

std::string csv_cell(const Json& json) { return json.is_null() ? "" : cell(json); }

void print_csv(const TextTable& rows) {
  std::string text;
  for (const std::vector<std::string>& row : rows) {
    csv::append_row(text, std::vector<std::string_view>(row.begin(), row.end()));
  }
  print(text);
}

std::string gaps_in_words(const Json& interval) {
  std::vector<std::string> parts;
  for (const Json& gap : interval.at("gaps"))
    parts.push_back(fmt::format("{} {} s", cell(gap.at("server")), cell(gap.at("seconds"))));
  const std::size_t unlisted = interval.at("servers_with_gaps").get<std::size_t>() - parts.size();
  if (unlisted > 0) parts.push_back(fmt::format("and {} more", unlisted));
  return printable(fmt::format("{}", fmt::join(parts, ", ")));
}

void print_period(const Json& answer) {
  if (answer.at("from").is_null()) return say("Nothing is on record for that period.\n");
  say("{} to {} UTC{}\n", plain_time(answer.at("from")), plain_time(answer.at("until")),
      answer.at("open") ? ", the last interval still open" : "");
  if (answer.at("intervals_with_gaps") != 0) {
    say("Gaps: {} of {} intervals lack some of a server's seconds, so their bytes may be inexact.\n",
        cell(answer.at("intervals_with_gaps")), cell(answer.at("interval_count")));
  }
}

void print_totals(const Json& groups) {
  TextTable rows = {{"GROUP", "SERIAL", "INGRESS", "INGRESS P95", "EGRESS", "EGRESS P95"}};
  for (const Json& group : groups) {
    rows.push_back({text(group.at("group")), cell(group.at("serial"))});
    for (const char* direction : kDirectionNames) {
      rows.back().push_back(bytes(group.at(direction).at("bytes")));
      rows.back().push_back(rate(group.at(direction).at("p95_bps")));
    }
    if (group.value("shadow", false)) rows.back().emplace_back(kShadowNote);
  }
  say("\n{}", align_columns(rows));
}

void print_group(const Json& answer) {
  print_period(answer);
  if (answer.at("serials").size() > 1) {
    say("Groups with serials {} have had this name; --serial picks one.\n", answer.at("serials").dump());
  }
  print_totals(Json::array({answer}));
  const Json& intervals = answer.at("intervals");
  const std::size_t skipped = intervals.size() - std::min(intervals.size(), kIntervalsShown);
  TextTable rows = {{"INTERVAL", "INGRESS", "EGRESS", "GAPS"}};
  for (std::size_t index = skipped; index < intervals.size(); ++index) {
    const Json& interval = intervals.at(index);
    rows.push_back({plain_time(interval.at("start")) + (interval.at("open") ? " (open)" : ""),
                    bytes(interval.at("ingress_bytes")), bytes(interval.at("egress_bytes")),
                    gaps_in_words(interval)});
  }
  if (!intervals.empty()) say("\n{}", align_columns(rows));
  if (skipped > 0) say("and {} earlier intervals, which --csv and --json list\n", skipped);
}

void print_group_csv(const Json& answer) {
  TextTable rows = {{"group", "serial", "start", "ingress_bytes", "egress_bytes", "open", "gaps"}};
  for (const Json& interval : answer.at("intervals")) {
    rows.push_back({cell(answer.at("group")), cell(answer.at("serial")), cell(interval.at("start")),
                    cell(interval.at("ingress_bytes")), cell(interval.at("egress_bytes")),
                    cell(interval.at("open")), gaps_in_words(interval)});
  }
  print_csv(rows);
}

void print_list_csv(const Json& answer) {
  TextTable rows = {{"group", "serial", "from", "until", "ingress_bytes", "ingress_p95_bps", "egress_bytes",
                     "egress_p95_bps", "intervals_with_gaps", "open"}};
  for (const Json& group : answer.at("groups")) {
    rows.push_back({cell(group.at("group")), cell(group.at("serial")), csv_cell(answer.at("from")),
                    csv_cell(answer.at("until")), cell(group.at("ingress").at("bytes")),
                    csv_cell(group.at("ingress").at("p95_bps")), cell(group.at("egress").at("bytes")),
                    csv_cell(group.at("egress").at("p95_bps")), cell(answer.at("intervals_with_gaps")),
                    cell(answer.at("open"))});
  }
  print_csv(rows);
}

Json fetch_all_groups(ApiClient& client, http::Fields query) {
  Json all = get_json(client, "/v1/usage", query);
  // Later pages must cover the same intervals, though the clock has moved on.
  if (!all.at("from").is_null()) query = {{"from", all.at("from")}, {"until", all.at("until")}};
  while (!all.at("next_after").is_null()) {
    query["after"] = all.at("next_after").dump();
    Json page = get_json(client, "/v1/usage", query);
    for (Json& group : page.at("groups")) all.at("groups").push_back(std::move(group));
    all["intervals_with_gaps"] = std::max(all.at("intervals_with_gaps"), page.at("intervals_with_gaps"));
    all["open"] = all.at("open") == true || page.at("open") == true;
    all["next_after"] = page.at("next_after");
  }
  all.erase("next_after");
  return all;
}

// The servers' last second takes a moment to reach the books.
bool is_about_to_close(const Json& answer) {
  absl::Time until;
  if (answer.at("open") != true ||
      !absl::ParseTime(absl::RFC3339_full, answer.at("until").get<std::string>(), &until, nullptr))
    return false;
  const absl::Duration ago = absl::FromChrono(std::chrono::system_clock::now()) - until;
  return ago >= absl::ZeroDuration() && ago < absl::Seconds(5);
}

void run_usage(const UsageOptions& options, const http::Fields& query, const Target& target) {
  ApiClient client = connect(target);
  const bool one = !options.group.empty();
  const auto fetch = [&] {
    return one ? get_json(client, "/v1/usage/" + http::percent_encode(options.group), query)
               : fetch_all_groups(client, query);
  };
  Json answer = fetch();
  for (; is_about_to_close(answer); answer = fetch())
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  if (target.json) return print(to_text(answer));
  if (options.csv) return one ? print_group_csv(answer) : print_list_csv(answer);
  if (one) return print_group(answer);
  print_period(answer);
  print_totals(answer.at("groups"));
}

}  // namespace

void add_usage_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("usage", "Show five-minute forwarded bytes and their 95th percentile");
  const auto options = std::make_shared<UsageOptions>();
  const auto query = std::make_shared<http::Fields>();
  CLI::Option* group = command
                           .add_option("group", options->group,
                                       "One group, interval by interval (default: every group's totals)")
                           ->type_name("GROUP");
  add_parameter(command, query, "month", "A calendar month in UTC (default: this one)")->type_name("YYYY-MM");
  add_parameter(command, query, "from", "The period's start: 2027-01-31T14:05:00Z, or an age such as 2d")
      ->type_name("TIME");
  add_parameter(command, query, "until", "The period's end (default: now)")->type_name("TIME");
  add_parameter(command, query, "serial", "An earlier, deleted group of the same name")
      ->type_name("NUMBER")
      ->needs(group);
  const std::shared_ptr<Target> target = add_target_options(command);
  command.add_flag("--csv", options->csv, "Print CSV, for a billing system")->excludes("--json");

  command.callback([options, query, target] { run_usage(*options, *query, *target); });
}

}  // namespace tidegate::commands
