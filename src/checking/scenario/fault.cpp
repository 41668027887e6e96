#include "scenario/fault.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "scenario/words.h"

namespace tidegate::scenario {
namespace {

constexpr std::array<std::string_view, 13> kActionNames = {
    "kill",   "start",     "stop", "pause",   "resume", "wipe",     "save_disk",
    "rewind", "partition", "mute", "degrade", "heal",   "slow_disk"};
constexpr double kLongestDelayMs = 60'000;

bool cuts_network(FaultAction action) {
  return action == FaultAction::kPartition || action == FaultAction::kMute;
}

void sort_unique(std::vector<NodeId>& nodes) {
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
}

absl::Status add_nodes(std::string_view word, NodeList& list) {
  const bool has_role = word.starts_with('s') || word.starts_with('a');
  const auto range = has_role ? parse_index_range(word.substr(1)) : std::nullopt;
  if (!range) {
    return invalid("{} is not a node: write s3, s0-9, a1, leader, follower, followers or owner",
                   excerpt(word));
  }
  const Role role = word.front() == 's' ? Role::kServer : Role::kAllocator;
  for (std::uint16_t index = range->first; index <= range->last; ++index) list.nodes.push_back({role, index});
  return absl::OkStatus();
}

absl::StatusOr<Degradation> parse_degradation(std::string_view text) {
  Degradation result;
  if (words(text).empty()) return invalid("degrade needs a value, such as delay_ms=20 jitter_ms=5 loss=0.02");
  for (const std::string_view word : words(text)) {
    const auto [key, digits] = split_setting(word);
    if (key != "delay_ms" && key != "jitter_ms" && key != "loss") {
      return invalid("{} is not one of delay_ms=, jitter_ms= and loss=", excerpt(word));
    }
    const double most = key == "loss" ? 1 : kLongestDelayMs;
    double number = 0;
    const bool in_range = absl::SimpleAtod(to_absl(digits), &number) && number >= 0 && number <= most;
    if (!in_range) return invalid("{} must be a number from 0 to {}, not {}", key, most, excerpt(digits));
    if (key == "loss") {
      result.loss = number;
    } else {
      (key == "delay_ms" ? result.delay : result.jitter) = from_millis(number);
    }
  }
  return result;
}

// Returns the other words.
absl::StatusOr<std::string> take_network(std::string_view value, Fault& fault) {
  std::string rest;
  for (const std::string_view word : words(value)) {
    const auto [key, digits] = split_setting(word);
    if (key != "network") {
      rest.append(word).append(" ");
    } else if (digits == "1" || digits == "2") {
      fault.network = digits.front() - '0';
    } else {
      return invalid("network must be 1 or 2, not {}", excerpt(digits));
    }
  }
  return rest;
}

absl::Status parse_value(std::string value, Fault& fault) {
  if (cuts_network(fault.action) || fault.action == FaultAction::kDegrade) {
    TIDEGATE_ASSIGN(value, take_network(value, fault));
  }
  if (cuts_network(fault.action)) {
    auto others = parse_node_list(value);
    if (!others.ok()) return others.status();
    if (others->all) return invalid("leave the value empty to cut off from all the others");
    fault.others = *std::move(others);
  } else if (fault.action == FaultAction::kDegrade || fault.action == FaultAction::kSlowDisk) {
    const bool only_a_delay =
        words(value).size() == 1 && split_setting(words(value).front()).first == "delay_ms";
    if (fault.action == FaultAction::kSlowDisk && !only_a_delay)
      return invalid("slow_disk needs one value, such as delay_ms=400");
    const auto degradation = parse_degradation(value);
    if (!degradation.ok()) return degradation.status();
    fault.degradation = *degradation;
  } else if (!words(value).empty()) {
    return invalid("{} takes no value", to_string(fault.action));
  }
  return absl::OkStatus();
}

template <typename Wanted>
void add_where(const FleetState& fleet, Wanted wanted, std::vector<NodeId>& nodes) {
  for (std::size_t i = 0; i < fleet.servers.size(); ++i) {
    const NodeId id = server_id(static_cast<std::uint16_t>(i));
    if (wanted(id, fleet.servers[i])) nodes.push_back(id);
  }
  for (std::size_t i = 0; i < fleet.allocators.size(); ++i) {
    const NodeId id = allocator_id(static_cast<std::uint16_t>(i));
    if (wanted(id, fleet.allocators[i])) nodes.push_back(id);
  }
}

absl::StatusOr<std::vector<NodeId>> resolve_list(const NodeList& list, FaultAction action,
                                                 const FleetState& fleet) {
  std::vector<NodeId> nodes = list.nodes;
  if (list.owner && !fleet.owner) return absl::UnavailableError("no replica owns the slices");
  if (list.owner) nodes.push_back(*fleet.owner);
  if (list.names_by_leader()) {
    if (!fleet.leader) return absl::UnavailableError("no replica is the leader");
    std::vector<NodeId> followers;
    const auto follows = [&](NodeId id, ProcessState state) {
      return id.role == Role::kAllocator && state == ProcessState::kRunning && id != fleet.leader;
    };
    add_where(fleet, follows, followers);
    if (list.follower && followers.empty()) return absl::UnavailableError("no follower is running");
    if (list.leader) nodes.push_back(*fleet.leader);
    if (list.follower) nodes.push_back(followers.front());
    if (list.followers) nodes.insert(nodes.end(), followers.begin(), followers.end());
  }
  if (list.all) {
    const ProcessState wanted = action == FaultAction::kStart ? ProcessState::kDown : ProcessState::kPaused;
    add_where(fleet, [&](NodeId, ProcessState state) { return state == wanted; }, nodes);
  }
  sort_unique(nodes);
  return nodes;
}

}  // namespace

std::optional<FaultAction> parse_fault_action(std::string_view text) {
  const auto* const found = std::ranges::find(kActionNames, lowered(text));
  if (found == kActionNames.end()) return std::nullopt;
  return static_cast<FaultAction>(found - kActionNames.begin());
}

absl::StatusOr<NodeList> parse_node_list(std::string_view text) {
  NodeList list;
  const std::string lower = lowered(text);
  for (const std::string_view word : words(lower)) {
    if (word == "leader") {
      list.leader = true;
    } else if (word == "follower") {
      list.follower = true;
    } else if (word == "followers") {
      list.followers = true;
    } else if (word == "owner") {
      list.owner = true;
    } else if (word == "all") {
      list.all = true;
    } else if (auto status = add_nodes(word, list); !status.ok()) {
      return status;
    }
  }
  sort_unique(list.nodes);
  return list;
}

absl::StatusOr<Fault> parse_fault(std::string_view action, std::string_view target, std::string_view value) {
  const auto known = parse_fault_action(action);
  if (!known)
    return invalid("unknown action {}: use one of {}", excerpt(action), fmt::join(kActionNames, ", "));
  auto nodes = parse_node_list(target);
  if (!nodes.ok()) return nodes.status();
  Fault fault{.action = *known, .target = *std::move(nodes)};
  if (fault.action == FaultAction::kHeal && !fault.target.empty()) return invalid("heal takes no target");
  if (fault.action != FaultAction::kHeal && fault.target.empty()) return invalid("{} needs a target", action);
  if (fault.target.all && fault.action != FaultAction::kStart && fault.action != FaultAction::kResume) {
    return invalid("only start and resume take \"all\"");
  }
  if (auto status = parse_value(std::string(value), fault); !status.ok()) return status;
  return fault;
}

std::string_view to_string(FaultAction action) { return kActionNames.at(static_cast<std::size_t>(action)); }

std::string to_string(const NodeList& list) {
  std::vector<std::string> parts;
  for (const Role role : {Role::kServer, Role::kAllocator}) {
    std::vector<std::uint16_t> indexes;
    for (const NodeId id : list.nodes) {
      if (id.role == role) indexes.push_back(id.index);
    }
    if (!indexes.empty()) parts.push_back(format_index_ranges(indexes, role == Role::kServer ? "s" : "a"));
  }
  if (list.leader) parts.emplace_back("leader");
  if (list.follower) parts.emplace_back("follower");
  if (list.followers) parts.emplace_back("followers");
  if (list.owner) parts.emplace_back("owner");
  if (list.all) parts.emplace_back("all");
  return absl::StrJoin(parts, " ");
}

std::string value_text(const Fault& fault) {
  if (fault.network != 0)
    return fmt::format("{} network={}", value_text({fault.action, {}, fault.others, fault.degradation}),
                       fault.network);
  if (fault.action == FaultAction::kSlowDisk)
    return fmt::format("delay_ms={}", to_millis(fault.degradation.delay));
  if (fault.action != FaultAction::kDegrade) return to_string(fault.others);
  return fmt::format("delay_ms={} jitter_ms={} loss={}", to_millis(fault.degradation.delay),
                     to_millis(fault.degradation.jitter), fault.degradation.loss);
}

Fault as_fault(const ResolvedFault& fault) {
  return {fault.action, {.nodes = fault.target}, {.nodes = fault.others}, fault.degradation, fault.network};
}

std::string to_string(const ResolvedFault& fault) {
  const Fault named = as_fault(fault);
  std::string text{to_string(fault.action)};
  if (!fault.target.empty()) text += " " + to_string(named.target);
  const std::string value = value_text(named);
  if (!value.empty()) text += (cuts_network(fault.action) ? " from " : " ") + value;
  return text;
}

absl::Status check_nodes_exist(const Fault& fault, std::size_t servers, std::size_t allocators,
                               bool has_two_networks) {
  if (fault.network != 0 && !has_two_networks)
    return invalid("network= is for a region from `cluster up --networks 2`");
  for (const NodeList* list : {&fault.target, &fault.others}) {
    for (const NodeId id : list->nodes) {
      if (id.index >= (id.role == Role::kServer ? servers : allocators)) {
        return invalid("there is no {} in a region of {} servers and {} allocators", tidegate::to_string(id),
                       servers, allocators);
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ResolvedFault> resolve(const Fault& fault, const FleetState& fleet) {
  if (auto status =
          check_nodes_exist(fault, fleet.servers.size(), fleet.allocators.size(), fleet.has_two_networks);
      !status.ok()) {
    return status;
  }
  auto target = resolve_list(fault.target, fault.action, fleet);
  if (!target.ok()) return target.status();
  auto others = resolve_list(fault.others, fault.action, fleet);
  if (!others.ok()) return others.status();
  if (cuts_network(fault.action) && fault.others.empty()) {
    add_where(fleet, [](NodeId, ProcessState) { return true; }, *others);
    sort_unique(*others);
  }
  std::erase_if(*others, [&](NodeId id) { return std::ranges::binary_search(*target, id); });
  return ResolvedFault{fault.action, *std::move(target), *std::move(others), fault.degradation,
                       fault.network};
}

}  // namespace tidegate::scenario
