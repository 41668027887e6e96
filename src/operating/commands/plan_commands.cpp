#include "client/cap_words.h"
#include "commands/families.h"
#include "commands/group_write.h"
#include "commands/printing.h"

namespace tidegate::commands {
namespace {

void add_suspension(CLI::App& parent, const char* name, const char* about, const char* method,
                    const char* done) {
  CLI::App& command = *parent.add_subcommand(name, about);
  command.callback([=, write = add_write_options(command)] {
    write->run(done, [&](ApiClient& client) {
      return client.write_state(method, write->group, "suspension", "", write->options);
    });
  });
}

void add_top_up(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("top-up", "Add to a group's quota for this month; its plan stays");
  const auto write = add_write_options(command);
  auto* bytes = command.add_option("volume", "Such as 5TB")->type_name("BYTES");
  const auto* end = command.add_flag("--end")->description("Take back this month's top-ups")->excludes(bytes);
  command.callback([=] {
    const bool ends = end->as<bool>();
    if (!ends && bytes->count() == 0)
      fail(absl::InvalidArgumentError("give a volume, such as 5TB; or give --end"));
    write->run(ends ? "Ended the top-ups of" : "Topped up", [&](ApiClient& client) {
      return client.write_state(ends ? "DELETE" : "POST", write->group, "top-up",
                                ends ? "" : to_text({{"bytes", bytes->as<std::string>()}}), write->options);
    });
  });
}

void print_quota(const Json& quota) {
  const auto volume = [&](const char* field) { return format_bytes(quota.at(field)); };
  const bool is_pooled = !quota.at("quota_pool").is_null();
  say("{} has used {} of {} since {} UTC.\n",
      is_pooled ? "The pool " + text(quota["quota_pool"]) : text(quota.at("group")), volume("used_bytes"),
      volume("allowed_bytes"), plain_time(quota.at("from")));
  say("{} has {} of ingress and {} of egress, and {}.\n", text(quota.at("group")), volume("ingress_bytes"),
      volume("egress_bytes"),
      quota.at("quota_direction") == "both" ? "both count"
                                            : "only " + text(quota["quota_direction"]) + " counts");
  if (quota.at("top_up") != 0) say("It has been topped up by {}.\n", volume("top_up"));
  say("{} {}, until {} UTC.\n",
      quota.at("quota_reached") == true ? "The quota is used up, so the cap is"
                                        : "After the quota, the cap will be",
      printable(cap_in_words(quota.at("over_quota"))), plain_time(quota.at("until")));
}

void add_quota(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("quota", "Show how much of this month's quota a group has used");
  const auto* name = command.add_option("group", "The group's name")->required();
  command.callback([name, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json quota =
        get_json(client, "/v1/groups/" + http::percent_encode(name->as<std::string>()) + "/quota");
    target->json ? print(to_text(quota)) : print_quota(quota);
  });
}

void print_tokens(const Json& list) {
  TextTable rows{{"ID", "EXPIRES"}};
  for (const Json& token : list.at("tokens"))
    rows.push_back(
        {text(token.at("id")), token.at("until").is_null() ? "never" : plain_time(token["until"]) + " UTC"});
  print(align_columns(rows));
}

void add_token(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "token", "Print a new token that reads only this group; or list or revoke its tokens");
  const auto* name = command.add_option("group", "The group's name")->required();
  auto* life = command.add_option("--for", "It expires after so long, such as 90m or 30d; by default never")
                   ->type_name("TIME");
  auto* list = command.add_flag("--list")->description("List its tokens")->excludes(life);
  auto* one = command.add_option("--revoke", "Revoke one of them")->type_name("ID")->excludes(life, list);
  const auto* all =
      command.add_flag("--revoke-all")->description("Revoke all of them")->excludes(life, list, one);
  command.callback([=, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    http::Request request{.method = "POST",
                          .path = "/v1/groups/" + http::percent_encode(name->as<std::string>()) + "/tokens"};
    if (list->as<bool>()) {
      const Json tokens = get_json(client, request.path);
      return target->json ? print(to_text(tokens)) : print_tokens(tokens);
    }
    if (one->count() > 0 || all->as<bool>()) request.method = "DELETE";
    if (one->count() > 0) request.path += "/" + http::percent_encode(one->as<std::string>());
    if (life->count() > 0) request.body = to_text({{"for", life->as<std::string>()}});
    const Json answer = Json::parse(or_fail(client.call(request)).body);
    if (target->json) return print(to_text(answer));
    if (request.method == "DELETE")
      return print(answer.at("changed") == true ? "Revoked.\n" : "It had no token.\n");
    say("{}\n", text(answer.at("token")));
  });
}

}  // namespace

void add_plan_commands(CLI::App& group) {
  add_suspension(group, "suspend", "Block all of a group's traffic; its plan stays", "PUT", "Suspended");
  add_suspension(group, "resume", "End a suspension, so that the plan applies again", "DELETE", "Resumed");
  add_quota(group);
  add_top_up(group);
  add_token(group);
}

}  // namespace tidegate::commands
