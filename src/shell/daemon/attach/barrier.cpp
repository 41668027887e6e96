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

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "net/fd.h"
#include "net/secrets.h"

namespace tidegate::attach {
namespace {

// Routed packets pass the first family's table, and bridged frames the second's. Adding comes first, so that
// there is always a table to delete.
constexpr const char* kRemoval =
    "add table inet tidegate; delete table inet tidegate; "
    "add table bridge tidegate; delete table bridge tidegate\n";

constexpr const char* kForUplinks = " for uplinks";  // In the rules' comment.

std::string chain(std::string_view name, std::string_view hook, std::string_view rules) {
  return fmt::format("chain {} {{ type filter hook {} priority -300; {} }};\n", name, hook, rules);
}

// nft tries each number as a device's name first, and no name is this long.
std::string number_of(int device) { return fmt::format(R"("{:0{}}")", device, IFNAMSIZ); }

// No set may be empty, and no device has the index 0.
std::string list_of(const DeviceSet& devices) {
  std::vector<std::string> numbers;
  std::ranges::transform(devices, std::back_inserter(numbers), number_of);
  return devices.empty() ? number_of(0) : fmt::format("{{ {} }}", fmt::join(numbers, ","));
}

// Rules that end with `rest`, for the devices whose names are on the list. `side` is "iif", "oif" or "meta
// sdif". Before version 1.0.3, nft takes no pattern in a set.
std::string by_name(const PortList& ports, std::string_view side, std::string_view rest) {
  std::vector<std::string> names;
  std::string patterns;
  for (const std::string& entry : ports.entries) {
    if (!PortList::is_pattern(entry)) names.push_back(entry);
    if (PortList::is_pattern(entry)) patterns += fmt::format(R"({}name "{}" {}; )", side, entry, rest);
  }
  if (names.empty()) return patterns;
  return fmt::format(R"({}name {{ "{}" }} {}; {})", side, fmt::join(names, R"(",")"), rest, patterns);
}

// Packets that cross a port meet only the first two rules.
std::string forwarding_rules(const Barrier& barrier, std::string_view stamp) {
  return fmt::format(
      "iif {0} oif {1} accept; oif {0} iif {2} accept; iif {0} drop; {3}{4}"
      "iif != {2} drop; oif != {2} drop comment \"{5}{6}\";",
      list_of(barrier.policed), list_of(barrier.with_programs), list_of(barrier.seen),
      by_name(barrier.ports, "iif", "drop"), by_name(barrier.ports, "oif", "drop"), stamp,
      barrier.ports.are_uplinks ? kForUplinks : "");
}

// To the firewall, a packet from a VRF's device comes in by the VRF. Only `sdif` is the device, and 0 for
// others.
std::string vrf_rules(const Barrier& barrier) {
  if (!barrier.has_vrf) return {};
  DeviceSet open = barrier.seen;
  for (const int device : barrier.shut) open.erase(device);
  open.insert(0);
  return fmt::format("meta sdif != {} drop; ", list_of(open)) +
         by_name(barrier.ports, "meta sdif", fmt::format("meta sdif != {} drop", list_of(barrier.policed)));
}

// A bridge's new port passes only the machine's own IP to and from the bridge. The rules for routing would
// see only the bridge.
std::string port_chains(const Barrier& barrier) {
  if (barrier.own_addresses.empty()) return {};
  std::string ipv4 = "0.0.0.0, 224.0.0.0/24, 255.255.255.255";
  std::string ipv6 = "::, fe80::/10, ff02::/16";
  for (const Prefix& prefix : barrier.own_addresses)
    (prefix.base.family == Family::kIpv4 ? ipv4 : ipv6) += ", " + to_string(prefix);
  const auto chains = [&](const char* hook, const char* side, const char* end) {
    const std::string only_own = fmt::format(
        "chain own_{0} {{ meta protocol ip ip {1} != @own4 drop; meta protocol ip6 ip6 {1} != @own6 drop; "
        "}};\n",
        hook, end);
    const std::string rules = fmt::format("{0} {1} accept; {0} != {2} goto own_{3}; ", side,
                                          list_of(barrier.policed), list_of(barrier.seen), hook);
    return only_own + chain(fmt::format("ports_{}", hook), hook,
                            rules + by_name(barrier.ports, side, fmt::format("goto own_{}", hook)));
  };
  const auto set = [](int version, const std::string& elements) {
    return fmt::format(
        "set own{0} {{ type ipv{0}_addr; flags interval; auto-merge; elements = {{ {1} }}; }};\n", version,
        elements);
  };
  return set(4, ipv4) + set(6, ipv6) + chains("input", "iif", "daddr") + chains("output", "oif", "saddr");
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
  const std::string rules = forwarding_rules(barrier, stamp);
  const std::string shut =
      barrier.shut.empty() ? "" : fmt::format("iif {0} drop; oif {0} drop; ", list_of(barrier.shut));
  return run_nft(fmt::format("{}table inet tidegate {{ {} }}\ntable bridge tidegate {{ {}{} }}\n", first,
                             chain("barrier", "forward", shut + vrf_rules(barrier) + rules),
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

}  // namespace

absl::Status check_barrier(const PortList& ports) { return write(kRemoval, {ports}, "closed", Run::kDry); }

// Creating fails if a running daemon has been quicker, and so never takes the place of its barrier.
absl::Status ensure_barrier(const PortList& ports) {
  const absl::Status created =
      write("create table inet tidegate; create table bridge tidegate\n", {ports}, "closed");
  if (created.ok() || !list_tables_with(" drop").empty()) return absl::OkStatus();
  return write(kRemoval, {ports}, "closed");
}

EarlierBarrier read_barrier() {
  const std::string rules = list_tables_with(" drop");
  std::set<std::string> entries;
  for (const absl::string_view line : absl::StrSplit(rules, '\n')) {
    if (!absl::StartsWith(absl::StripLeadingAsciiWhitespace(line), "iifname ")) continue;
    const std::vector<std::string> parts = absl::StrSplit(line, '"');
    for (std::size_t quoted = 1; quoted < parts.size(); quoted += 2) entries.insert(parts[quoted]);
  }
  return {{{entries.begin(), entries.end()}, absl::StrContains(rules, kForUplinks)},
          absl::StrContains(rules, "stamp ")};
}

bool has_barrier_tables() { return absl::StrContains(run_nft("list tables").value_or(""), " tidegate\n"); }

absl::Status remove_barrier() { return run_nft(kRemoval).status(); }

// The stamp shows that nobody has come between the writing and the listing. Whoever has causes a notice.
absl::Status BarrierKeeper::keep(const Barrier& wanted, bool has_firewall_changed) {
  if (in_force_ == wanted && (!has_firewall_changed || list_tables_with("") == listing_))
    return absl::OkStatus();
  in_force_.reset();
  const std::string stamp = fmt::format("stamp {:016x}", random_seed());
  TIDEGATE_TRY(write(kRemoval, wanted, stamp));
  listing_ = list_tables_with(stamp);
  if (!listing_.empty()) in_force_ = wanted;
  return absl::OkStatus();
}

}  // namespace tidegate::attach
