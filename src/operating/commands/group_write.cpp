#include "commands/group_write.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "commands/text_table.h"

namespace tidegate::commands {

void Write::run(std::string_view done,
                const std::function<absl::StatusOr<std::uint64_t>(ApiClient&)>& change) const {
  ApiClient client = connect(*target);
  const std::uint64_t version = or_fail(change(client));
  const bool changed = client.last_write_changed();
  report_rollout(client, *target, *wait,
                 fmt::format("{} {} at version {}.\n", changed ? done : "Nothing to change in",
                             printable(group), version),
                 {{"name", group}, {"version", version}, {"changed", changed}});
}

std::shared_ptr<Write> add_write_options(CLI::App& command) {
  auto write = std::make_shared<Write>();
  command.add_option("group", write->group, "The group's name")->required();
  command.add_option("--if-version", write->options.if_version,
                     "Only if the group is at this version; 0 if it must be new");
  command.add_option("--idempotency-key", write->options.idempotency_key,
                     "A repeat of this command with the same key changes nothing");
  write->wait = add_wait_options(command);
  write->target = add_target_options(command);
  return write;
}

}  // namespace tidegate::commands
