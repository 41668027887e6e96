#include "daemon/attach/barrier.h"

#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "absl/strings/str_replace.h"
#include "base/status.h"
#include "net/fd.h"

namespace tidegate::attach {
namespace {

// Adding comes first, so that there is always a table to delete.
constexpr const char* kRemoval = "add table FAMILY tidegate; delete table FAMILY tidegate;";

// Routed packets pass the first family's tables, and bridged frames the second's.
std::string for_both_families(const std::string& commands) {
  return absl::StrReplaceAll(commands, {{" FAMILY ", " inet "}}) + "\n" +
         absl::StrReplaceAll(commands, {{" FAMILY ", " bridge "}});
}

std::string first_line(const Fd& file) {
  std::array<char, 256> text{};
  if (pread(file.get(), text.data(), text.size() - 1, 0) < 0) return {};
  return {text.data(), std::strcspn(text.data(), "\n")};
}

// All commands take effect together, or none does.
absl::Status run_nft(std::string commands) {
  const Fd output(memfd_create("nft", MFD_CLOEXEC));
  if (!output) return errno_status("cannot run nft");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, output.get(), stream);
  std::string name = "nft";
  const std::array<char*, 3> arguments{name.data(), commands.data(), nullptr};
  pid_t child = 0;
  const int error = posix_spawnp(&child, name.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return absl::ErrnoToStatus(error, "cannot run nft, of the package nftables");

  int result = 0;
  if (TEMP_FAILURE_RETRY(waitpid(child, &result, 0)) < 0) return errno_status("cannot wait for nft");
  if (result == 0) return absl::OkStatus();
  return absl::FailedPreconditionError("nft cannot change the tables named `tidegate`: " +
                                       first_line(output));
}

}  // namespace

absl::Status set_barrier(const Barrier& barrier) {
  std::string rules;
  std::set<int> exits = barrier.exits;
  for (const auto& [name, index] : barrier.attached) {
    if (name.find_first_of("\"*\\") != std::string::npos)
      return absl::InvalidArgumentError("nftables cannot match the name " + name);
    exits.insert(index);
  }
  for (const auto& [name, index] : barrier.attached) {
    rules += fmt::format(R"(iif != {0} iifname "{1}" drop; oif != {0} oifname "{1}" drop; )", index, name);
    rules += fmt::format("iif {} oif != {{ {} }} drop; ", index, fmt::join(exits, ","));
  }
  return run_nft(for_both_families(fmt::format(
      "{} table FAMILY tidegate {{ chain barrier {{ type filter hook forward priority -300; {} }}; }}",
      kRemoval, rules)));
}

// One call of nft can list only one chain.
bool has_barrier() {
  return run_nft("list chain inet tidegate barrier").ok() &&
         run_nft("list chain bridge tidegate barrier").ok();
}

absl::Status remove_barrier() { return run_nft(for_both_families(kRemoval)); }

}  // namespace tidegate::attach
