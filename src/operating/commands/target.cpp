#include "commands/target.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "client/token_file.h"
#include "commands/text_table.h"

namespace tidegate {
namespace {

// Longer than a replica waits for a majority, so that its reason for failing gets through.
constexpr std::chrono::milliseconds kAttempt{3500};

std::atomic<bool> is_saved = false;

std::string from_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// The environment counts only where the arguments are silent. Otherwise a command typed for a local cluster
// could reach the region that the shell is set up for.
Target with_environment(Target target) {
  if (target.dir.empty() && target.endpoints.empty()) {
    target.endpoints = absl::StrSplit(from_environment("TIDEGATE_ENDPOINT"), ',', absl::SkipEmpty());
    target.dir = from_environment("TIDEGATE_DIR");
    if (!target.dir.empty() && !target.endpoints.empty()) {
      fail(absl::InvalidArgumentError("TIDEGATE_DIR and TIDEGATE_ENDPOINT are both set; unset one"));
    }
  }
  if (target.dir.empty() && target.token_file.empty())
    target.token_file = from_environment("TIDEGATE_TOKEN_FILE");
  return target;
}

std::string first_token_in(const std::string& file) {
  const auto tokens = load_tokens(file);
  if (!tokens.ok()) fail(absl::InvalidArgumentError(tokens.status().message()));
  return tokens->front().secret;
}

}  // namespace

std::shared_ptr<Target> add_target_options(CLI::App& command) {
  auto target = std::make_shared<Target>();
  command.add_flag("--json", target->json, "Print JSON, for scripts");
  const std::string group = "Region";
  command.add_option("--dir", target->dir, "A local cluster's folder (or TIDEGATE_DIR)")
      ->type_name("DIR")
      ->group(group);
  command
      .add_option("--endpoint", target->endpoints,
                  "The allocators' URLs, separated by commas (or TIDEGATE_ENDPOINT)")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(group);
  command
      .add_option("--token-file", target->token_file,
                  "Holds the API token (or TIDEGATE_TOKEN_FILE, or TIDEGATE_TOKEN)")
      ->type_name("FILE")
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

ApiClient connect(const Target& given) {
  const Target target = with_environment(given);
  ClientOptions options = target.dir.empty() ? ClientOptions{.token = from_environment("TIDEGATE_TOKEN")}
                                             : or_fail(local_cluster_options(target.dir));
  absl::StripAsciiWhitespace(&options.token);
  if (!target.endpoints.empty()) options.endpoints = target.endpoints;
  if (!target.token_file.empty()) options.token = first_token_in(target.token_file);
  if (options.endpoints.empty()) {
    fail(absl::InvalidArgumentError("name the region: --dir for a local cluster, or --endpoint"));
  }
  if (options.token.empty())
    fail(absl::InvalidArgumentError("give a token: --token-file, or TIDEGATE_TOKEN"));
  options.connection = target.connection;
  options.patience = std::chrono::milliseconds(static_cast<std::int64_t>(target.timeout_s * 1000));
  options.attempt = kAttempt;
  options.on_saved = note_saved;
  ApiClient client = or_fail(ApiClient::create(std::move(options)));
  client.prefer_ready();
  return client;
}

void note_saved() {
  is_saved = true;
  std::signal(SIGPIPE, SIG_IGN);  // The exit code must say so, even if nobody reads on.
}

int report_failure(const absl::Status& error) {
  remark(fmt::format("tidegate: {}{}\n", is_saved ? "the change is saved, but " : "",
                     printable(std::string(error.message()))));
  if (is_saved) return kSavedButUnfinished;
  if (absl::IsInvalidArgument(error) || absl::IsOutOfRange(error)) return 2;
  return absl::IsUnavailable(error) ? 3 : 1;
}

void remark(const std::string& text) {
  const auto before = std::signal(SIGPIPE, SIG_IGN);
  std::fputs(text.c_str(), stderr);
  if (!is_saved) std::signal(SIGPIPE, before);
}

void fail(const absl::Status& error) { throw CLI::RuntimeError(report_failure(error)); }

}  // namespace tidegate
