#include "daemon/attach/barrier.h"

#include <fmt/ranges.h>
#include <net/if.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "absl/strings/match.h"
#include "base/status.h"
#include "daemon/attach/traits.h"
#include "net/fd.h"
#include "net/secrets.h"

namespace tidegate::attach {
namespace {

// Routed packets pass the first family's table, and bridged frames the second's. Adding comes first, so that
// there is always a table to delete.
constexpr const char* kRemoval =
    "add table inet tidegate; delete table inet tidegate; "
    "add table bridge tidegate; delete table bridge tidegate\n";

constexpr std::uint32_t kCopysPriority = 0x7500'0000;
constexpr std::uint32_t kBarredPriority = 0x7700'0000;

std::string chain(std::string_view name, std::string_view hook, std::string_view rules) {
  return fmt::format("chain {} {{ type filter hook {} priority -300; {} }};\n", name, hook, rules);
}

// nft tries each number as a device's name first, and no name is this long.
std::string number_of(int device) { return fmt::format(R"("{:0{}}")", device, IFNAMSIZ); }

// No set may be empty, and no device has the index 0.
std::string list_of(const std::set<int>& devices) {
  std::vector<std::string> numbers;
  std::ranges::transform(devices, std::back_inserter(numbers), number_of);
  return devices.empty() ? number_of(0) : fmt::format("{{ {} }}", fmt::join(numbers, ","));
}

std::string names_in(const Barrier& barrier) {
  return fmt::format(R"({{ "{}" }})", fmt::join(std::views::keys(barrier.attached), R"(",")"));
}

std::set<int> attached_in(const Barrier& barrier) {
  std::set<int> attached;
  for (const auto& [name, index] : barrier.attached) attached.insert(index);
  return attached;
}

// Members' packets meet only the first two rules.
std::string forwarding_rules(const Barrier& barrier, std::string_view stamp) {
  const std::set<int> attached = attached_in(barrier);
  std::set<int> exits = barrier.exits;
  exits.insert(attached.begin(), attached.end());
  return fmt::format(
      "iif {0} oif {1} accept; oif {0} iif {2} accept; iif {0} drop; "
      "iifname {3} drop; oifname {3} drop; iif != {2} drop; oif != {2} drop comment \"{4}\";",
      list_of(attached), list_of(exits), list_of(barrier.seen), names_in(barrier), stamp);
}

// To the firewall, a packet from a VRF's device comes in by the VRF. Only `sdif` is the device, and 0 for
// others.
std::string vrf_rules(const Barrier& barrier) {
  if (!barrier.has_vrf) return {};
  std::set<int> open = barrier.seen;
  for (const int device : barrier.shut) open.erase(device);
  open.insert(0);
  return fmt::format("meta sdif != {} drop; meta sdif != {} meta sdifname {} drop; ", list_of(open),
                     list_of(attached_in(barrier)), names_in(barrier));
}

// For the machine's own packets: see kBarredPriority. `side` is "iif", "meta sdif" or "oif".
std::string tunnel_rules(const Barrier& barrier, std::string_view side) {
  const bool is_incoming = side != "oif";
  return fmt::format(R"({0} != {1} {0}name {2} meta priority {3} "{4:x}:0" {5}; )", side,
                     list_of(attached_in(barrier)), names_in(barrier), is_incoming ? "set" : "",
                     kBarredPriority >> 16U, is_incoming ? "" : "drop");
}

// A new port passes only the machine's own IP to and from its bridge, which relies on the programs of its
// ports for caps and bills.
std::string port_chains(const Barrier& barrier) {
  if (barrier.own_addresses.empty()) return {};
  std::string ipv4 = "0.0.0.0, 224.0.0.0/24, 255.255.255.255";
  std::string ipv6 = "::, fe80::/10, ff02::/16";
  for (const Prefix& prefix : barrier.own_addresses)
    (prefix.base.family == Family::kIpv4 ? ipv4 : ipv6) += ", " + to_string(prefix);
  const auto only_own = [](const std::string& ports, const char* end) {
    return fmt::format(
        "{0} meta protocol ip ip {1} != @own4 drop; {0} meta protocol ip6 ip6 {1} != @own6 drop; ", ports,
        end);
  };
  const auto rules = [&](const char* port, const char* end) {
    std::string text = only_own(fmt::format("{} != {}", port, list_of(barrier.seen)), end);
    for (const auto& [name, index] : barrier.attached)
      text += only_own(fmt::format(R"({0} != {1} {0}name "{2}")", port, number_of(index), name), end);
    return text + tunnel_rules(barrier, port);
  };
  const auto set = [](int version, const std::string& elements) {
    return fmt::format(
        "set own{0} {{ type ipv{0}_addr; flags interval; auto-merge; elements = {{ {1} }}; }};\n", version,
        elements);
  };
  return set(4, ipv4) + set(6, ipv6) + chain("from_ports", "input", rules("iif", "daddr")) +
         chain("to_ports", "output", rules("oif", "saddr"));
}

// The firewall sends a copy as if it were the machine's own packet, but of no socket.
std::string copy_chain(const Barrier& barrier) {
  if (barrier.collectors.empty()) return {};
  std::string rules = "meta skuid >= 0 accept; ";
  for (const Address& collector : barrier.collectors) {
    rules += fmt::format(
        "meta nfproto {0} rt {1} nexthop {2} {1} daddr != {2} meta priority set \"{3:x}:0\"; ",
        collector.family == Family::kIpv4 ? "ipv4" : "ipv6", collector.family == Family::kIpv4 ? "ip" : "ip6",
        to_string(collector), kCopysPriority >> 16U);
  }
  return chain("copies", "output", rules);
}

std::string contents_of(const Fd& file) {
  std::string text(std::max<off_t>(0, lseek(file.get(), 0, SEEK_END)), '\0');
  return pread(file.get(), text.data(), text.size(), 0) == std::ssize(text) ? text : std::string();
}

enum class Run : std::uint8_t { kReal, kDry };

// All commands take effect together, or none does. Returns what nft prints.
absl::StatusOr<std::string> run_nft(const std::string& commands, Run run = Run::kReal) {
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
  std::string check = "--check";
  const std::array<char*, 4> arguments{name.data(), option.data(), run == Run::kDry ? check.data() : nullptr};
  pid_t child = 0;
  const int error = posix_spawnp(&child, name.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return absl::ErrnoToStatus(error, "cannot run nft, of the package nftables");

  int result = 0;
  if (TEMP_FAILURE_RETRY(waitpid(child, &result, 0)) < 0) return errno_status("cannot wait for nft");
  std::string text = contents_of(output);
  if (result == 0) return text;
  return absl::FailedPreconditionError("nft cannot change the tables named `tidegate`: " +
                                       text.substr(0, text.find('\n')));
}

// `first` are the commands that come before the tables.
absl::Status write(std::string_view first, const Barrier& barrier, std::string_view stamp,
                   Run run = Run::kReal) {
  for (const auto& [name, index] : barrier.attached) {
    if (name.find_first_of("\"*\\") != std::string::npos)
      return absl::InvalidArgumentError("nftables cannot match the name " + name);
  }
  const std::string rules = forwarding_rules(barrier, stamp);
  const std::string shut =
      barrier.shut.empty() ? "" : fmt::format("iif {0} drop; oif {0} drop; ", list_of(barrier.shut));
  const std::string from_tunnels =
      tunnel_rules(barrier, "iif") + (barrier.has_vrf ? tunnel_rules(barrier, "meta sdif") : "");
  return run_nft(fmt::format("{}table inet tidegate {{ {} }}\ntable bridge tidegate {{ {}{} }}\n", first,
                             chain("barrier", "forward", shut + vrf_rules(barrier) + rules) +
                                 chain("from_tunnels", "input", from_tunnels) +
                                 chain("to_tunnels", "output", tunnel_rules(barrier, "oif")) +
                                 copy_chain(barrier),
                             chain("barrier", "forward", rules), port_chains(barrier)),
                 run)
      .status();
}

// Empty unless both tables hold that text. One call of nft can list only one table.
std::string list_tables_with(std::string_view text) {
  const std::string routed = run_nft("list table inet tidegate").value_or("");
  if (!absl::StrContains(routed, std::string(text))) return {};
  const std::string bridged = run_nft("list table bridge tidegate").value_or("");
  return absl::StrContains(bridged, std::string(text)) ? routed + bridged : std::string();
}

Barrier closed_for(const std::vector<std::string>& names) {
  Barrier closed;
  for (const std::string& name : names) closed.attached[name] = 0;
  return closed;
}

}  // namespace

absl::Status check_barrier(const std::vector<std::string>& names) {
  return write(kRemoval, closed_for(names), "closed", Run::kDry);
}

// Creating fails if a running daemon has been quicker, and so never takes the place of its barrier.
absl::Status ensure_barrier(const std::vector<std::string>& names) {
  const absl::Status created =
      write("create table inet tidegate; create table bridge tidegate\n", closed_for(names), "closed");
  if (created.ok() || !list_tables_with(" drop").empty()) return absl::OkStatus();
  return write(kRemoval, closed_for(names), "closed");
}

bool was_attached(const std::string& name) {
  const std::string rules = list_tables_with("stamp ");
  const std::size_t start = std::min(rules.find("iifname "), rules.size());
  return absl::StrContains(rules.substr(start, rules.find('\n', start) - start), '"' + name + '"');
}

bool has_barrier_tables() { return absl::StrContains(run_nft("list tables").value_or(""), " tidegate\n"); }

absl::Status remove_barrier() { return run_nft(kRemoval).status(); }

// The stamp shows that nobody has come between the writing and the listing. Whoever has causes a notice.
absl::Status BarrierKeeper::keep(const Barrier& wanted, bool has_firewall_changed) {
  if (in_force_ == wanted && (!has_firewall_changed || list_tables_with("") == listing_))
    return absl::OkStatus();
  in_force_.reset();
  const std::string stamp = fmt::format("stamp {:016x}", random_seed());
  if (absl::Status status = write(kRemoval, wanted, stamp); !status.ok()) {
    Barrier plain = wanted;
    plain.collectors.clear();
    if (plain == wanted) return status;
    TIDEGATE_TRY(write(kRemoval, plain, stamp));
    spdlog::warn("the firewall's copies may be billed here: {}", message_of(status));
  }
  listing_ = list_tables_with(stamp);
  if (!listing_.empty()) in_force_ = wanted;
  return absl::OkStatus();
}

}  // namespace tidegate::attach
