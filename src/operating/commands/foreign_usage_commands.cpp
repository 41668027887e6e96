#include <fmt/format.h>

#include <algorithm>

#include "commands/families.h"
#include "commands/printing.h"

namespace tidegate::commands {
namespace {

void print_entries(std::string_view heading, const Json& entries) {
  if (entries.empty()) return;
  TextTable rows = {{"REGION", "SERVER", "FROM", "UNTIL", "BYTES", "LARGEST, BY THE GROUPS' NAMES HERE"}};
  for (const Json& entry : entries) {
    std::vector<std::string> largest;
    for (const Json& share : entry.at("largest"))
      largest.push_back(fmt::format("{} {} {}", text(share.at("group")), text(share.at("direction")),
                                    bytes(share.at("bytes"))));
    rows.push_back({text(entry.at("region")), text(entry.at("server")), plain_time(entry.at("from")),
                    plain_time(entry.at("until")), bytes(entry.at("bytes")),
                    fmt::format("{}", fmt::join(largest, ", "))});
  }
  say("{}:\n{}", heading, align_columns(rows));
}

void print_what_is_left(const Json& answer) {
  print_entries("Kept aside", answer.at("kept_aside"));
  if (answer.at("silent").empty()) return;
  const auto silent = answer.at("silent").get<std::vector<std::string>>();
  say("No answer from {}; repeat this command when they are back.\n",
      printable(fmt::format("{}", fmt::join(silent, " "))));
}

void add_list(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("list", "Show what is kept aside, and which groups it would be billed to");
  command.callback([target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json answer = get_json(client, "/v1/foreign-usage");
    if (target->json) return print(to_text(answer));
    if (answer.at("kept_aside").empty()) say("No usage is known to be kept aside.\n");
    print_what_is_left(answer);
  });
}

Json send_decision(const Target& target, std::uint32_t region, std::string_view verb,
                   const http::Fields& query) {
  const http::Request request{
      .method = "POST", .path = fmt::format("/v1/foreign-usage/{}/{}", region, verb), .query = query};
  return Json::parse(or_fail(connect(target).call(request)).body);
}

void print_decision(const Json& answer, std::uint32_t region, std::string_view heading) {
  // An earlier attempt, whose answer was lost, may have decided it.
  if (answer.at("decided").empty()) say("No usage of region {} was found left to decide on.\n", region);
  print_entries(heading, answer.at("decided"));
  print_what_is_left(answer);
}

// Whether a server that was asked may still keep usage of the region aside.
bool is_pending(const Json& answer, std::uint32_t region) {
  return !answer.at("silent").empty() ||
         std::ranges::any_of(answer.at("kept_aside"),
                             [region](const Json& entry) { return entry.at("region") == region; });
}

void add_decision(CLI::App& parent, const char* verb, const char* heading, const char* help) {
  CLI::App& command = *parent.add_subcommand(verb, help);
  const auto region = std::make_shared<std::uint32_t>();
  const auto query = std::make_shared<http::Fields>();
  command.add_option("region", *region, "The other region's id, as `status` shows it")
      ->type_name("ID")
      ->required();
  add_parameter(command, query, "server", "Only what this server keeps (default: every server)")
      ->type_name("SERVER");
  command.callback([=, target = add_target_options(command)] {
    const Json answer = send_decision(*target, *region, verb, *query);
    target->json ? print(to_text(answer)) : print_decision(answer, *region, heading);
    if (is_pending(answer, *region)) still_pending();
  });
}

}  // namespace

void add_foreign_usage_commands(CLI::App& app) {
  CLI::App& family =
      *app.add_subcommand("foreign-usage", "Adopt or discard usage that servers recorded in another region");
  family.require_subcommand(1);
  add_list(family);
  add_decision(family, "adopt", "Adopted", "Bill a region's usage here, to the groups with the same serials");
  add_decision(family, "discard", "Discarded", "Delete a region's usage from the servers, for good");
}

}  // namespace tidegate::commands
