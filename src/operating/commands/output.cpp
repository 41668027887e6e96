#include "commands/output.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "base/time.h"
#include "net/fd.h"

namespace tidegate::commands {
namespace {

// Servers report their version with each heartbeat, so any sooner every one would look like a straggler.
constexpr auto kGlance = 150ms;

constexpr std::size_t kStragglersNamed = 10;

std::string describe(const Rollout& rollout) {
  const std::size_t late = rollout.stragglers.size();
  if (late == 0) {
    return fmt::format("Applied on all {} servers{}.\n", rollout.servers,
                       rollout.is_binding ? "" : ", but not yet binding: too few have it on their disks");
  }
  const auto named = std::span(rollout.stragglers).first(std::min(late, kStragglersNamed));
  return fmt::format("Applied on {} of {} servers; not yet on {}{}.\n", rollout.servers - late,
                     rollout.servers, fmt::join(named, ", "),
                     late > named.size() ? fmt::format(" and {} more", late - named.size()) : "");
}

}  // namespace

std::shared_ptr<WaitOptions> add_wait_options(CLI::App& command) {
  auto options = std::make_shared<WaitOptions>();
  // Tells the caller that the change binds everywhere, not just that it is saved. Off, as one silent server
  // makes it time out. Use it when the next step depends on the change. On 96 servers a write took 100 to 122
  // ms with it, and about 16 ms without (journal/past-figures.md).
  auto* wait = command.add_flag("--wait", options->wait, "Return once it binds every server");
  command
      .add_option("--wait-timeout", options->timeout_s,
                  "Exit with code 4 after waiting this long (default 10)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 86400.0).description(""))
      ->needs(wait);
  return options;
}

void report_rollout(ApiClient& client, const Target& target, const WaitOptions& wait,
                    const std::string& headline, Json answer) {
  if (!target.json) print(headline);
  const auto timeout = wait.wait ? from_seconds(wait.timeout_s) : kGlance;
  const auto rollout =
      client.wait_until_applied(answer.at("version"), std::chrono::ceil<std::chrono::milliseconds>(timeout));
  if (rollout.ok()) {
    answer["applied"] = rollout->servers - rollout->stragglers.size();
    answer["servers"] = rollout->servers;
    answer["stragglers"] = rollout->stragglers;
    answer["binding"] = rollout->is_binding;
  }
  if (target.json) {
    print(to_text(answer));
  } else {
    print(rollout.ok() ? describe(*rollout) : "No allocator could say which servers have applied it.\n");
  }
  if (wait.wait && !(rollout.ok() && rollout->is_binding)) still_pending();
}

void still_pending() { throw CLI::RuntimeError(kSavedButUnfinished); }

Json get_json(ApiClient& client, std::string path, http::Fields query) {
  return Json::parse(or_fail(client.get(std::move(path), std::move(query))));
}

std::string read_input(const std::string& path) {
  const Fd file(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string bytes;
  std::array<char, 1 << 16> block{};
  while (file) {
    const ssize_t count = ::read(file.get(), block.data(), block.size());
    if (count == 0) return bytes;
    if (count < 0) break;
    bytes.append(block.data(), count);
  }
  fail(absl::InvalidArgumentError(errno_status("cannot read " + path).message()));
}

void print(const std::string& text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0)
    fail(absl::DataLossError(errno_status("cannot write the output").message()));
}

std::string cell(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace tidegate::commands
