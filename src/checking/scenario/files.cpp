#include "scenario/files.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "absl/strings/str_join.h"
#include "base/excerpt.h"
#include "csv/groups_file.h"
#include "scenario/tables.h"
#include "scenario/words.h"
#include "scenario/zones.h"

namespace tidegate::scenario {
namespace {

using Problems = std::vector<csv::Problem>;

constexpr std::uintmax_t kLargestFile = std::uintmax_t{2} << 30U;
constexpr std::uint64_t kMostAllocators = 9;
constexpr std::size_t kProblemsShown = 10;

std::size_t line_at(std::string_view text, std::size_t offset) {
  return offset == std::string_view::npos ? 1 : 1 + std::ranges::count(text.substr(0, offset), '\n');
}

Problems read_settings(std::string_view bytes, Scenario& scenario) {
  nlohmann::json json;
  try {
    json = nlohmann::json::parse(bytes);
  } catch (const nlohmann::json::parse_error& error) {
    return {{line_at(bytes, error.byte - 1), "this is not valid JSON"}};
  } catch (const nlohmann::json::out_of_range&) {
    return {{1, "a number is too large"}};
  }
  if (!json.is_object())
    return {
        {1,
         R"(expected an object, such as {"servers": 3, "allocators": 3, "duration_ms": 5000, "seed": 1})"}};
  Problems problems;
  const auto refuse = [&](const std::string& key, const std::string& wanted) {
    problems.push_back(
        {line_at(bytes, bytes.find('"' + key + '"')), fmt::format("{} must be {}", key, wanted)});
  };
  const auto number = [&](const std::string& key, std::uint64_t lowest,
                          std::uint64_t highest) -> std::uint64_t {
    const nlohmann::json& value = json[key];
    if (value.is_number_unsigned() && value >= lowest && value.get<std::uint64_t>() <= highest) return value;
    refuse(key, fmt::format("a whole number from {} to {}", lowest, highest));
    return 0;
  };
  scenario.servers = static_cast<std::uint16_t>(number("servers", 1, kMostServers));
  scenario.allocators = static_cast<std::uint16_t>(number("allocators", 1, kMostAllocators));
  scenario.duration = std::chrono::milliseconds{number("duration_ms", 1, kLongestRun / 1ms)};
  if (json.contains("seed")) scenario.seed = number("seed", 0, std::numeric_limits<std::uint64_t>::max());
  if (json.contains("zones")) {
    const std::uint16_t most = std::clamp<std::uint16_t>(scenario.servers, 1, kMostZones);
    scenario.zones = static_cast<std::uint16_t>(number("zones", 1, most));
  }
  scenario.tolerates_zone = json.contains("tolerated_dead");
  if (scenario.tolerates_zone && (json["tolerated_dead"] != "zone" || scenario.zones < 3))
    refuse("tolerated_dead", R"("zone", with three zones or more)");
  if (const auto watch = json.find("watch"); watch != json.end()) {
    const bool names = watch->is_array() && std::ranges::all_of(*watch, &nlohmann::json::is_string);
    if (names) watch->get_to(scenario.watched);
    if (!names) refuse("watch", "a list of group names");
  }
  return problems;
}

bool can_audit(const Group& group) {
  const auto blocks = [](const auto& limits) { return std::ranges::count(limits.caps, kBlocked) > 0; };
  return group.limits.mode != Mode::kExempt && !blocks(group.limits) &&
         std::ranges::none_of(group.ceilings, blocks) &&
         std::ranges::all_of(group.members,
                             [](const Prefix& member) { return member.base.scope.is_plain(); });
}

Problems read_groups(std::string_view bytes, Scenario& scenario) {
  csv::GroupsFile file = csv::read_groups(bytes);
  scenario.groups = std::move(file.groups);
  if (!file.problems.empty()) return file.problems;
  for (std::size_t i = 0; i < scenario.groups.size(); ++i) {
    if (scenario.groups[i].limits.shadow)
      return {{file.lines[i], "shadow: such a group has no cap to audit"}};
    if (!can_audit(scenario.groups[i]))
      return {
          {file.lines[i], "a scenario takes no exempt group, blocked cap, default member or member with @"}};
  }
  for (const std::string& name : scenario.watched) {
    if (std::ranges::count(scenario.groups, name, &Group::name) == 0)
      return {{0, fmt::format("no group {}, which scenario.json watches", excerpt(name))}};
  }
  return {};
}

std::string write_settings(const Scenario& scenario) {
  nlohmann::ordered_json json = {{"servers", scenario.servers},
                                 {"allocators", scenario.allocators},
                                 {"duration_ms", scenario.duration / 1ms},
                                 {"seed", scenario.seed}};
  if (!scenario.watched.empty()) json["watch"] = scenario.watched;
  if (scenario.zones != 0) json["zones"] = scenario.zones;
  if (scenario.tolerates_zone) json["tolerated_dead"] = "zone";
  return json.dump() + "\n";
}

std::string write_groups(const Scenario& scenario) { return csv::write_groups(scenario.groups); }

struct File {
  std::string_view name;
  Problems (*read)(std::string_view bytes, Scenario& scenario);
  std::string (*write)(const Scenario& scenario);
};

constexpr std::array<File, 4> kFiles = {{{"scenario.json", read_settings, write_settings},
                                         {"groups.csv", read_groups, write_groups},
                                         {"traffic.csv", read_traffic, write_traffic},
                                         {"events.csv", read_events, write_events}}};

absl::Status refusal(const std::filesystem::path& path, const Problems& problems) {
  std::vector<std::string> lines;
  for (const csv::Problem& problem : std::span(problems).first(std::min(problems.size(), kProblemsShown))) {
    lines.push_back(fmt::format("{}{}: {}", path.string(),
                                problem.line == 0 ? "" : fmt::format(":{}", problem.line), problem.cause));
  }
  return absl::InvalidArgumentError(absl::StrJoin(lines, "\n"));
}

}  // namespace

absl::StatusOr<std::string> read_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return invalid("{}: {}", path.string(), error.message());
  if (size > kLargestFile) return invalid("{}: the file is larger than 2 GiB", path.string());
  std::string bytes(size, '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), static_cast<std::streamsize>(size))) {
    return invalid("{}: {}", path.string(), std::generic_category().message(errno));
  }
  return bytes;
}

absl::Status write_file(const std::filesystem::path& path, std::string_view bytes) {
  std::ofstream file(path, std::ios::binary);
  if (file.write(bytes.data(), static_cast<std::streamsize>(bytes.size())).flush()) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("{}: {}", path.string(), std::generic_category().message(errno)));
}

absl::StatusOr<Scenario> read_scenario(const std::filesystem::path& folder) {
  Scenario scenario;
  for (const File& file : kFiles) {
    const auto bytes = read_file(folder / file.name);
    if (!bytes.ok()) return bytes.status();
    if (const Problems problems = file.read(*bytes, scenario); !problems.empty())
      return refusal(folder / file.name, problems);
  }
  return scenario;
}

absl::Status write_scenario(const Scenario& scenario, const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return invalid("{}: {}", folder.string(), error.message());
  for (const File& file : kFiles) {
    if (auto status = write_file(folder / file.name, file.write(scenario)); !status.ok()) return status;
  }
  return absl::OkStatus();
}

}  // namespace tidegate::scenario
