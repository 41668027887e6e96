#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/outage_policy.h"
#include "commands/families.h"
#include "commands/output.h"
#include "commands/text_table.h"

namespace tidegate::commands {
namespace {

constexpr const char* kPath = "/v1/outage-policy";

std::string describe(const Json& policy) {
  const Json& waives = policy.at("waives");
  std::string text =
      fmt::format("The outage policy is {}. It waives{}\n", printable(cell(policy.at("policy"))),
                  waives.empty() ? " nothing." : ", on a server that can prove nothing:");
  for (const Json& promise : waives) text += fmt::format("  {}\n", printable(cell(promise)));
  return text;
}

}  // namespace

void add_outage_policy_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("outage-policy", "Show or set what servers forward when the control network fails");
  std::vector<std::string> names;
  names.reserve(kOutagePolicies.size());
  for (const OutagePolicy policy : kOutagePolicies) names.emplace_back(to_string(policy));
  const auto* chosen = command.add_option("policy", "The new policy; without it, the present one is shown")
                           ->check(CLI::IsMember(names));
  const auto wait = add_wait_options(command);
  command.callback([chosen, wait, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    if (chosen->empty()) {
      const Json policy = get_json(client, kPath);
      return print(target->json ? to_text(policy) : describe(policy));
    }
    const std::string body = to_text({{"policy", chosen->as<std::string>()}});
    Json answer = Json::parse(or_fail(client.call({.method = "PUT", .path = kPath, .body = body})).body);
    answer.update(get_json(client, kPath));
    report_rollout(client, *target, *wait,
                   fmt::format("{}Saved at version {}.\n", describe(answer), cell(answer.at("version"))),
                   answer);
  });
}

}  // namespace tidegate::commands
