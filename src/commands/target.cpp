#include "commands/target.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "client/token_file.h"
#include "commands/text_table.h"

namespace tidegate {
namespace {

// Empty if neither a file nor the environment gives one.
absl::StatusOr<std::string> given_token(const Target& target) {
  if (target.token_file.empty()) {
    const char* token = std::getenv("TIDEGATE_TOKEN");
    return token == nullptr || !target.dir.empty() ? "" : token;
  }
  const auto tokens = load_tokens(target.token_file);
  if (!tokens.ok()) return absl::InvalidArgumentError(tokens.status().message());
  return tokens->front().secret;
}

}  // namespace

std::shared_ptr<Target> add_target_options(CLI::App& command) {
  auto target = std::make_shared<Target>();
  command.add_flag("--json", target->json, "Print JSON, for scripts");
  const std::string group = "Region";
  command.add_option("--dir", target->dir, "A local cluster's folder, which gives its endpoints and token")
      ->type_name("DIR")
      ->envname("TIDEGATE_DIR")
      ->group(group);
  command.add_option("--endpoint", target->endpoints, "The allocators' URLs, separated by commas")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->envname("TIDEGATE_ENDPOINT")
      ->group(group);
  command
      .add_option("--token-file", target->token_file,
                  "Holds the API token; TIDEGATE_TOKEN may hold it instead")
      ->type_name("FILE")
      ->envname("TIDEGATE_TOKEN_FILE")
      ->group(group);
  command
      .add_option("--ca-file", target->connection.ca_file,
                  "Trust these certificates rather than the system's")
      ->type_name("FILE")
      ->envname("TIDEGATE_CA_FILE")
      ->group(group);
  command
      .add_flag("--allow-plain-http", target->connection.allow_plain_http,
                "Send the token unencrypted beyond loopback")
      ->group(group);
  command.add_option("--timeout", target->timeout_s, "Stop retrying after this long (default 5)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 86400.0).description(""))
      ->group(group);
  return target;
}

ApiClient connect(const Target& target) {
  ClientOptions options = target.dir.empty() ? ClientOptions{} : or_fail(local_cluster_options(target.dir));
  if (!target.endpoints.empty()) options.endpoints = target.endpoints;
  if (std::string token = or_fail(given_token(target)); !token.empty()) options.token = std::move(token);
  if (options.endpoints.empty()) {
    fail(absl::InvalidArgumentError("name the region: --dir for a local cluster, or --endpoint"));
  }
  if (options.token.empty())
    fail(absl::InvalidArgumentError("give a token: --token-file, or TIDEGATE_TOKEN"));
  options.connection = target.connection;
  options.patience = std::chrono::milliseconds(static_cast<std::int64_t>(target.timeout_s * 1000));
  return or_fail(ApiClient::create(std::move(options)));
}

void fail(const absl::Status& error) {
  fmt::print(stderr, "tidegate: {}\n", printable(std::string(error.message())));
  if (absl::IsInvalidArgument(error) || absl::IsOutOfRange(error)) throw CLI::RuntimeError(2);
  throw CLI::RuntimeError(absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error) ? 3 : 1);
}

}  // namespace tidegate
