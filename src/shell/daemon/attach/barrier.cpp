#include "daemon/attach/barrier.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/status.h"
#include "net/fd.h"

namespace tidegate::attach {
namespace {

// Adding comes first, so that there is always a table to delete.
constexpr std::string_view kRemoval = "add table inet tidegate; delete table inet tidegate;";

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
  return absl::FailedPreconditionError("nft cannot change the table `inet tidegate`: " + first_line(output));
}

}  // namespace

absl::Status set_barrier(const PolicedDevices& devices) {
  std::string rules;
  for (const auto& [name, index] : devices) {
    if (name.find_first_of("\"*\\") != std::string::npos)
      return absl::InvalidArgumentError("nftables cannot match the name " + name);
    for (const char* const side : {"iif", "oif"})
      rules += fmt::format(R"({0} != {1} {0}name "{2}" drop; )", side, index, name);
  }
  return run_nft(fmt::format(
      "{} table inet tidegate {{ chain barrier {{ type filter hook forward priority raw; {} }}; }}", kRemoval,
      rules));
}

bool has_barrier() { return run_nft("list chain inet tidegate barrier").ok(); }

absl::Status remove_barrier() { return run_nft(std::string(kRemoval)); }

}  // namespace tidegate::attach
