#include "monitor/foreign_usage_api.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "base/excerpt.h"
#include "client/group_json.h"
#include "client/words.h"
#include "monitor/words.h"

namespace tidegate::monitor {
namespace {

using telemetry::KeptAside;

Json entries_json(const std::vector<KeptAside>& entries) {
  Json list = Json::array();
  for (const KeptAside& entry : entries) {
    Json largest = Json::array();
    for (const KeptAside::Share& share : entry.largest) {
      largest.push_back({{"group", share.group.name},
                         {"serial", share.group.serial},
                         {"direction", kDirectionNames[static_cast<std::size_t>(share.direction)]},
                         {"bytes", share.bytes}});
    }
    list.push_back({{"region", entry.region},
                    {"server", to_string(entry.server)},
                    {"from", format_time(entry.span.from)},
                    {"until", format_time(entry.span.until)},
                    {"bytes", entry.bytes},
                    {"largest", largest}});
  }
  return list;
}

}  // namespace

absl::StatusOr<DecisionRequest> read_decision(const http::Request& request, bool discard) {
  const std::string& region_text = request.path_parameters.at("region");
  consensus::RegionId region = consensus::kUnknownRegion;
  if (!absl::SimpleAtoi(region_text, &region) || region == consensus::kUnknownRegion)
    return absl::InvalidArgumentError(fmt::format("region: {} is not a region's id", excerpt(region_text)));
  DecisionRequest read;
  read.decision.set_region(region);
  read.decision.set_discard(discard);
  if (const std::optional<std::string> name = http::find(request.query, "server")) {
    const auto server = parse_node_id(*name);
    if (!server || server->role != Role::kServer)
      return absl::InvalidArgumentError(fmt::format("server: {} is not a server's name", excerpt(*name)));
    read.server = *server;
  }
  return read;
}

std::string foreign_usage_json(const telemetry::ForeignUsageReport& report) {
  Json silent = Json::array();
  for (const NodeId server : report.silent) silent.push_back(to_string(server));
  return to_text({{"decided", entries_json(report.decided)},
                  {"kept_aside", entries_json(report.kept_aside)},
                  {"silent", silent}});
}

std::vector<std::string> foreign_usage_problems(const telemetry::ForeignUsage::Holders& holders) {
  std::vector<std::string> problems;
  for (const auto& [region, servers] : holders) {
    problems.push_back(fmt::format(
        "usage from region {} is kept aside; adopt or discard it with `tidegate foreign-usage`:", region));
    for (const NodeId server : servers) problems.back() += " " + to_string(server);
  }
  return problems;
}

}  // namespace tidegate::monitor
