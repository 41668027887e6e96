#include <cstdio>
#include <thread>

#include "base/status.h"
#include "client/cap_words.h"
#include "commands/families.h"
#include "commands/printing.h"
#include "http/parameters.h"

namespace tidegate::commands {
namespace {

constexpr std::chrono::seconds kFollowWait{30};
constexpr std::chrono::seconds kLongAttempt{45};

absl::StatusOr<Json> get_patiently(ApiClient& client, std::string path, http::Fields query) {
  TIDEGATE_ASSIGN(
      const http::Response response,
      client.call({.method = "GET", .path = std::move(path), .query = std::move(query)}, kLongAttempt));
  return Json::parse(response.body);
}

void add_rate_rows(const Json& group, TextTable& rows) {
  for (const char* name : kDirectionNames) {
    const Json& direction = group.at(name);
    if (direction.at("cap").is_null()) continue;
    const double offered = direction.at("offered_bps");
    const double forwarded = direction.at("forwarded_bps");
    const double dropped = direction.at("dropped_bps");
    std::vector<std::string> notes;
    if (direction.at("at_cap") == true) notes.emplace_back("at cap");
    const Json fault = direction.value("cause_below_cap", Json());
    const Json& cause = direction.at("cause");
    if (!cause.is_null() && cause != fault && (notes.empty() || cause != "over_cap"))
      notes.push_back(text(cause));
    if (!fault.is_null())
      notes.push_back(
          fmt::format("provider lost {}: {}", rate(direction.at("dropped_below_cap_bps")), text(fault)));
    if (group.at("shadow") == true)
      notes.push_back("shadow: would drop " + rate(direction.at("shadow_dropped_bps")));
    rows.push_back(
        {text(group.at("group")), name, cap_in_words(direction.at("cap")), rate(offered), rate(forwarded),
         rate(dropped),
         dropped > 0 ? fmt::format("{:.1f}%", 100 * dropped / std::max(offered, forwarded + dropped)) : "-",
         fmt::format("{}", fmt::join(notes, ", "))});
  }
}

void add_rates(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rates", "List the groups that have traffic now, with their rates");
  const auto query = std::make_shared<http::Fields>();
  add_parameter(command, query, "sort",
                "offered, forwarded, dropped, dropped_below_cap, loss, fill or serial")
      ->type_name("ORDER")
      ->default_str("offered");
  add_parameter(command, query, "group", "Only this group")->type_name("NAME");
  auto* limit =
      add_parameter(command, query, "limit", "List this many")->type_name("COUNT")->default_str("20");
  const auto* all = command.add_flag("--all")->description("List them all")->excludes(limit);
  const auto* at_cap = command.add_flag("--at-cap")->description("Only those that a cap holds back");
  command.callback([=, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    query->try_emplace("limit", all->count() > 0 ? std::to_string(http::kMaxPage) : "20");
    if (at_cap->count() > 0) (*query)["at_cap"] = "true";
    Json answer = or_fail(get_patiently(client, "/v1/rates", *query));
    TextTable rows{{"GROUP", "DIRECTION", "CAP", "OFFERED", "FORWARDED", "DROPPED", "LOSS", "NOTE"}};
    std::string groups;  // As text, which takes a fraction of the memory.
    const auto take = [&](const Json& page) {
      for (const Json& group : page.at("groups")) {
        if (target->json) groups += (groups.empty() ? "" : ",") + group.dump();
        if (!target->json) add_rate_rows(group, rows);
      }
    };
    take(answer);
    answer.erase("groups");
    while (all->count() > 0 && !answer.at("next").is_null()) {
      (*query)["after"] = answer.at("next");
      const Json page = or_fail(get_patiently(client, "/v1/rates", *query));
      take(page);
      answer["next"] = page.at("next");
    }
    if (target->json) return say("{{\"groups\":[{}],{}", groups, to_text(answer).substr(1));
    say("At {} UTC: {} busy, {} at a cap, {} losing packets.\n", plain_time(answer.at("at")),
        text(answer.at("busy_groups")), text(answer.at("groups_at_cap")), text(answer.at("groups_losing")));
    if (answer.at("complete") != true) {
      const std::vector<std::string> missing = answer.at("missing");
      say("Incomplete: this leaves out the traffic of {}.\n",
          missing.empty() ? "some servers" : printable(fmt::format("{}", fmt::join(missing, " "))));
    }
    if (rows.size() > 1) say("\n{}", align_columns(rows));
    if (!answer.at("next").is_null()) say("--all lists the rest.\n");
  });
}

// Columns have fixed widths, since lines are printed as they come.
void print_event(const Json& event) {
  const std::string group = event.contains("group") ? text(event.at("group")) + ": " : "";
  const std::string actor = event.contains("actor") ? fmt::format(" (by {})", text(event.at("actor"))) : "";
  say("{:19.19}  {:21}  {}{}{}\n", plain_time(event.at("time")), text(event.at("kind")), group,
      text(event.at("summary")), actor);
}

void print_events(ApiClient& client, http::Fields query, bool follow, bool as_json) {
  for (bool has_begun = false, is_lost = false;;) {
    absl::StatusOr<Json> answer = get_patiently(client, "/v1/events", query);
    const absl::Status status = answer.status();
    if (follow && has_begun &&
        (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) ||
         absl::IsResourceExhausted(status))) {
      if (!std::exchange(is_lost, true))
        remark(fmt::format("Still trying: {}\n", printable(message_of(status))));
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      continue;
    }
    const Json page = or_fail(std::move(answer));
    has_begun = true;
    is_lost = false;
    for (const Json& event : page.at("events")) as_json ? print(to_text(event)) : print_event(event);
    query.erase("last");
    query["after"] = page.at("next");
    if (follow) {
      query["wait"] = std::to_string(kFollowWait.count());
    } else if (page.at("more") != true) {
      if (!as_json) say("Later ones: --after {}\n", text(page.at("next")));
      return;
    }
  }
}

void add_events(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "events", "Show changes, full caps, the provider's drops, and nodes that come and go, oldest first");
  const auto query = std::make_shared<http::Fields>();
  auto* last = add_parameter(command, query, "last", "Start with this many of the newest")
                   ->type_name("COUNT")
                   ->default_str("20");
  auto* after =
      add_parameter(command, query, "after", "Start after this cursor")->type_name("CURSOR")->excludes(last);
  const auto* all =
      command.add_flag("--all")->description("Start with the oldest that is kept")->excludes(last, after);
  add_parameter(command, query, "group", "Only those about this group")->type_name("NAME");
  const auto* follow = command.add_flag("--follow")->description("Go on printing events as they happen");
  command.callback([=, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    if (after->count() + all->count() == 0) query->try_emplace("last", "20");
    print_events(client, *query, follow->count() > 0, target->json);
  });
}

}  // namespace

void add_watch_commands(CLI::App& app) {
  add_rates(app);
  add_events(app);
}

}  // namespace tidegate::commands
