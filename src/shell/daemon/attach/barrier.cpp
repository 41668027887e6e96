#include "daemon/attach/barrier.h"

#include <fmt/ranges.h>
#include <net/if.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "daemon/attach/nft_sets.h"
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

std::string list_of(const DeviceSet& devices) {
  std::vector<std::string> numbers;
  std::ranges::transform(devices, std::back_inserter(numbers), number_of);
  return fmt::format("{{ {} }}", fmt::join(numbers, ","));
}

std::map<std::string, DeviceSet> sets_of(const Barrier& barrier) {
  return {{"policed", barrier.policed}, {"with_programs", barrier.with_programs}, {"seen", barrier.seen}};
}

// The kernel has a quicker look-up for a set of a fixed size.
std::size_t room_for(const Barrier& barrier) { return std::bit_ceil(2 * barrier.seen.size() + 128); }

std::string declare_sets(const Barrier& barrier) {
  std::string text;
  for (const auto& [name, devices] : sets_of(barrier)) {
    text += fmt::format("set {} {{ type iface_index; size {}; {} }};\n", name, room_for(barrier),
                        devices.empty() ? "" : "elements = " + list_of(devices));
  }
  return text;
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
std::string forwarding_rules(const PortList& ports, std::string_view stamp) {
  return fmt::format(
      "iif @policed oif @with_programs accept; oif @policed iif @seen accept; iif @policed drop; {}{}"
      "iif != @seen drop; oif != @seen drop comment \"{}{}\";",
      by_name(ports, "iif", "drop"), by_name(ports, "oif", "drop"), stamp,
      ports.are_uplinks ? kForUplinks : "");
}

// To the firewall, a packet from a VRF's device comes in by the VRF. Only `sdif` is the device, and 0 for
// others.
std::string routing_rules(const Barrier::Rules& rules) {
  std::string text =
      rules.shut.empty() ? "" : fmt::format("iif {0} drop; oif {0} drop; ", list_of(rules.shut));
  if (!rules.has_vrf) return text;
  if (!rules.shut.empty()) text += fmt::format("meta sdif {} drop; ", list_of(rules.shut));
  return text + fmt::format("meta sdif != {} meta sdif != @seen drop; ", number_of(0)) +
         by_name(rules.ports, "meta sdif", "meta sdif != @policed drop");
}

// A bridge's new port passes only the machine's own IP to and from the bridge. The rules for routing would
// see only the bridge.
std::string port_chains(const Barrier::Rules& barrier) {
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
    const std::string rules = fmt::format("{0} @policed accept; {0} != @seen goto own_{1}; ", side, hook);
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

enum class Run : std::uint8_t { kReal, kDry, kTerse };  // The last lists no elements of named sets.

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
  std::string mode = run == Run::kDry ? "--check" : "--terse";
  const std::array<char*, 4> arguments{name.data(), option.data(), run == Run::kReal ? nullptr : mode.data()};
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
  const std::string rules = forwarding_rules(barrier.rules.ports, stamp);
  return run_nft(fmt::format("{0}table inet tidegate {{ {1}{2} }}\ntable bridge tidegate {{ {1}{3}{4} }}\n",
                             first, declare_sets(barrier),
                             chain("barrier", "forward", routing_rules(barrier.rules) + rules),
                             chain("barrier", "forward", rules), port_chains(barrier.rules)),
                 run)
      .status();
}

std::set<std::string> quoted_in(absl::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '"');
  std::set<std::string> quoted;
  for (std::size_t i = 1; i < parts.size(); i += 2) quoted.insert(parts[i]);
  return quoted;
}

// Empty unless both tables hold that text. One call of nft can list only one table.
std::string list_tables_with(std::string_view text) {
  const std::string routed = run_nft("list table inet tidegate", Run::kTerse).value_or("");
  if (!absl::StrContains(routed, std::string(text))) return {};
  const std::string bridged = run_nft("list table bridge tidegate", Run::kTerse).value_or("");
  return absl::StrContains(bridged, std::string(text)) ? routed + bridged : std::string();
}

}  // namespace

absl::Status check_barrier(const PortList& ports) { return write(kRemoval, {{ports}}, "closed", Run::kDry); }

// Creating fails if a running daemon has been quicker, and so never takes the place of its barrier.
absl::Status ensure_barrier(const PortList& ports) {
  const absl::Status created =
      write("create table inet tidegate; create table bridge tidegate\n", {{ports}}, "closed");
  if (created.ok() || !list_tables_with(" drop").empty()) return absl::OkStatus();
  return write(kRemoval, {{ports}}, "closed");
}

EarlierBarrier read_barrier() {
  const std::string rules = list_tables_with(" drop");
  std::set<std::string> entries;
  for (const absl::string_view line : absl::StrSplit(rules, '\n')) {
    if (absl::StartsWith(absl::StripLeadingAsciiWhitespace(line), "iifname ")) entries.merge(quoted_in(line));
  }
  return {{{entries.begin(), entries.end()}, absl::StrContains(rules, kForUplinks)},
          absl::StrContains(rules, "stamp ")};
}

std::set<std::string> ports_that_barrier_passes() {
  return quoted_in(run_nft("list set inet tidegate policed").value_or(""));
}

bool has_barrier_tables() { return absl::StrContains(run_nft("list tables").value_or(""), " tidegate\n"); }

absl::Status remove_barrier() { return run_nft(kRemoval).status(); }

// The sets come first, as a new device waits for those, and listing the rules is slow.
bool BarrierKeeper::try_to_update(const Barrier& wanted, std::uint32_t generation) {
  if (!in_force_ || in_force_->rules != wanted.rules || wanted.seen.size() > room_ ||
      !fill_nft_sets(sets_of(wanted), generation).ok())
    return false;
  return generation == generation_ || list_tables_with("") == listing_;
}

// The stamp shows that nobody has come between the writing and the listing. Any change by others shows in the
// generation, and causes a notice.
absl::Status BarrierKeeper::keep(const Barrier& wanted) {
  TIDEGATE_ASSIGN(const std::uint32_t generation, read_nft_generation());
  if (in_force_ == wanted && generation == generation_) return absl::OkStatus();
  if (!try_to_update(wanted, generation)) {
    in_force_.reset();
    const std::string stamp = fmt::format("stamp {:016x}", random_seed());
    TIDEGATE_TRY(write(kRemoval, wanted, stamp));
    room_ = room_for(wanted);
    listing_ = list_tables_with(stamp);
    if (listing_.empty()) return absl::OkStatus();
  }
  in_force_ = wanted;
  generation_ = generation + 1;
  return absl::OkStatus();
}

}  // namespace tidegate::attach
