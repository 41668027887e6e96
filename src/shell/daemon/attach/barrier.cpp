#include "daemon/attach/barrier.h"

#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <vector>

#include "base/status.h"
#include "net/fd.h"

namespace tidegate::attach {
namespace {

// Routed packets pass the first family's table, and bridged frames the second's. Adding comes first, so that
// there is always a table to delete.
constexpr const char* kRemoval =
    "add table inet tidegate; delete table inet tidegate; "
    "add table bridge tidegate; delete table bridge tidegate\n";

std::string chain(std::string_view name, std::string_view hook, std::string_view rules) {
  return fmt::format("chain {} {{ type filter hook {} priority -300; {} }};\n", name, hook, rules);
}

// No set may be empty, and no device has the index 0.
std::string list_of(const std::set<int>& devices) {
  return devices.empty() ? "0" : fmt::format("{{ {} }}", fmt::join(devices, ","));
}

// Members' packets meet only the first two rules.
std::string forwarding_rules(const Barrier& barrier) {
  std::set<int> attached;
  std::set<int> exits = barrier.exits;
  std::vector<std::string> names;
  for (const auto& [name, index] : barrier.attached) {
    attached.insert(index);
    exits.insert(index);
    names.push_back('"' + name + '"');
  }
  return fmt::format(
      "iif {0} oif {1} accept; oif {0} iif {2} accept; iif {0} drop; "
      "iifname {{ {3} }} drop; oifname {{ {3} }} drop; iif != {2} drop; oif != {2} drop;",
      list_of(attached), list_of(exits), list_of(barrier.seen), fmt::join(names, ","));
}

// A new port with an attached name passes only the machine's own IP to and from its bridge.
std::string port_chains(const Barrier& barrier) {
  if (barrier.own_addresses.empty()) return {};
  std::string ipv4 = "0.0.0.0, 224.0.0.0/24, 255.255.255.255";
  std::string ipv6 = "::, fe80::/10, ff02::/16";
  for (const Address& address : barrier.own_addresses)
    (address.family == Family::kIpv4 ? ipv4 : ipv6) += ", " + to_string(address);
  const auto rules = [&](const char* port, const char* end) {
    std::string text;
    for (const auto& [name, index] : barrier.attached) {
      text += fmt::format(R"({0} != {1} {0}name "{2}" meta protocol ip ip {3} != @own4 drop; )"
                          R"({0} != {1} {0}name "{2}" meta protocol ip6 ip6 {3} != @own6 drop; )",
                          port, index, name, end);
    }
    return text;
  };
  const auto set = [](int version, const std::string& elements) {
    return fmt::format(
        "set own{0} {{ type ipv{0}_addr; flags interval; auto-merge; elements = {{ {1} }}; }};\n", version,
        elements);
  };
  return set(4, ipv4) + set(6, ipv6) + chain("from_ports", "input", rules("iif", "daddr")) +
         chain("to_ports", "output", rules("oif", "saddr"));
}

std::string first_line(const Fd& file) {
  std::array<char, 256> text{};
  if (pread(file.get(), text.data(), text.size() - 1, 0) < 0) return {};
  return {text.data(), std::strcspn(text.data(), "\n")};
}

// All commands take effect together, or none does.
absl::Status run_nft(const std::string& commands) {
  const Fd input(memfd_create("nft", MFD_CLOEXEC));
  const Fd output(memfd_create("nft", MFD_CLOEXEC));
  if (!input || !output || pwrite(input.get(), commands.data(), commands.size(), 0) != std::ssize(commands))
    return errno_status("cannot run nft");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, output.get(), stream);
  std::string name = "nft";
  std::string option = "--file=-";
  const std::array<char*, 3> arguments{name.data(), option.data(), nullptr};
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
  for (const auto& [name, index] : barrier.attached) {
    if (name.find_first_of("\"*\\") != std::string::npos)
      return absl::InvalidArgumentError("nftables cannot match the name " + name);
  }
  return run_nft(fmt::format("{0}table inet tidegate {{ {1} }}\ntable bridge tidegate {{ {1}{2} }}\n",
                             kRemoval, chain("barrier", "forward", forwarding_rules(barrier)),
                             port_chains(barrier)));
}

// One call of nft can list only one chain.
bool has_barrier() {
  return run_nft("list chain inet tidegate barrier").ok() &&
         run_nft("list chain bridge tidegate barrier").ok();
}

absl::Status remove_barrier() { return run_nft(kRemoval); }

}  // namespace tidegate::attach
