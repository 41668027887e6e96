#include "cluster/files.h"

#include <fmt/core.h>

#include <absl/strings/numbers.h>
#include <fstream>

#include <nlohmann/json.hpp>

#include "base/status.h"
#include "base/units.h"
#include "daemon/founding.h"
#include "daemon/region_file.h"
#include "net/secrets.h"
#include "scenario/zones.h"

namespace tidegate {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kLoopback = "127.0.0.1";

absl::StatusOr<Json> reserve_control(const ClusterOptions& options, PortReservations& ports) {
  TIDEGATE_ASSIGN(const std::string first, ports.reserve(kLoopback));
  if (options.networks == 1) return Json(first);
  TIDEGATE_ASSIGN(const std::string second, ports.reserve(kLoopback));
  return Json::array({first, second});
}

absl::StatusOr<Json> describe_region(const ClusterOptions& options, PortReservations& ports) {
  Json region = {{"data_dir", ClusterLayout{}.disks()}, {"min_cap", to_string(options.min_cap)}};
  for (std::uint16_t i = 0; i < options.allocators; ++i) {
    Json node = {{"id", to_string(allocator_id(i))}};
    TIDEGATE_ASSIGN(node["control"], reserve_control(options, ports));
    TIDEGATE_ASSIGN(node["admin"], ports.reserve(kLoopback));
    region["allocators"].push_back(std::move(node));
  }
  for (std::uint16_t i = 0; i < options.servers; ++i) {
    Json node = {{"id", to_string(server_id(i))}};
    TIDEGATE_ASSIGN(node["control"], reserve_control(options, ports));
    TIDEGATE_ASSIGN(node["data"], ports.reserve(options.data_ip));
    TIDEGATE_ASSIGN(node["health"], ports.reserve(kLoopback));
    node["threads"] = options.threads;
    node["next_hop"] = options.next_hops.at(i % options.next_hops.size());
    region["servers"].push_back(std::move(node));
  }
  describe_failures(options.zones, options.tolerated_dead, region);
  return region;
}

Json describe_cluster(const RegionFile& file, const Region& region, const std::string& token) {
  Json cluster = {{"token", token}, {"tolerated_dead", region.tolerated_dead}};
  const std::string scheme = file.tls_certificate_file.empty() ? "http://" : "https://";
  for (const RegionFile::Allocator& node : file.allocators) {
    cluster["allocators"].push_back(
        {{"id", to_string(node.id)}, {"admin", scheme + node.admin}, {"control", node.control}});
  }
  for (const RegionFile::Server& node : file.servers) {
    cluster["servers"].push_back({{"id", to_string(node.id)},
                                  {"data", node.data},
                                  {"control", node.control},
                                  {"health", "http://" + node.health}});
  }
  return cluster;
}

// Only a directory that has held a cluster is cleared, and only of what a cluster writes.
absl::Status clear_directory(const ClusterLayout& layout) {
  const auto ours = {layout.manifest(),     layout.region_file(), layout.dir / "cluster.key",
                     layout.dir / "tokens", layout.disks(),       layout.saved_disks(),
                     layout.logs()};
  const std::filesystem::path mark = layout.dir / ".tidegate-cluster";
  for (const std::filesystem::path& path : ours) {
    if (exists(path) && !exists(mark)) {
      return absl::FailedPreconditionError(path.string() + " is in the way; choose another directory");
    }
    remove_all(path);
  }
  // They would be of the last cluster's key.
  for (std::uint16_t index = 0; exists(mark) && index < kMaxNodeIndex; ++index)
    remove(layout.dir / (to_string(server_id(index)) + ".key"));
  return write_private_file(mark, "");
}

}  // namespace

std::string encode_options(const ClusterOptions& options) {
  Json fields = {{"dir", options.dir},
                 {"servers", options.servers},
                 {"allocators", options.allocators},
                 {"next_hops", options.next_hops},
                 {"data_ip", options.data_ip},
                 {"threads", options.threads},
                 {"zones", options.zones},
                 {"networks", options.networks},
                 {"min_cap", options.min_cap.bits_per_second}};
  if (options.tolerated_dead) fields["tolerated_dead"] = *options.tolerated_dead;
  return fields.dump();
}

ClusterOptions decode_options(std::string_view text) {
  const Json fields = Json::parse(text);
  ClusterOptions options{.dir = fields.at("dir").get<std::string>(),
                         .servers = fields.at("servers"),
                         .allocators = fields.at("allocators"),
                         .next_hops = fields.at("next_hops"),
                         .data_ip = fields.at("data_ip"),
                         .threads = fields.at("threads"),
                         .min_cap = {fields.at("min_cap")},
                         .zones = fields.at("zones"),
                         .networks = fields.value<std::uint16_t>("networks", 1)};
  if (fields.contains("tolerated_dead")) options.tolerated_dead = fields["tolerated_dead"].get<std::string>();
  return options;
}

absl::Status lay_out_cluster(const ClusterOptions& options, PortReservations& ports) {
  const ClusterLayout layout{options.dir};
  TIDEGATE_ASSIGN(const Json region, describe_region(options, ports));
  const std::string text = region.dump(2) + "\n";
  TIDEGATE_ASSIGN(const RegionFile file, parse_region_file(text, layout.dir));

  TIDEGATE_TRY(clear_directory(layout));
  return write_region(file, text, layout);
}

void describe_failures(std::uint16_t zones, const std::optional<std::string>& tolerated_dead, Json& region) {
  if (std::uint32_t count = 0; tolerated_dead) {
    const bool is_number = absl::SimpleAtoi(*tolerated_dead, &count);
    region["tolerated_dead"] = is_number ? Json(count) : Json(*tolerated_dead);
  }
  if (zones == 0) return;
  const std::size_t servers = region["servers"].size();
  for (std::size_t i = 0; i < servers; ++i)
    region["servers"][i]["zone"] = scenario::zone_name(server_id(i), servers, zones);
  for (std::size_t i = 0; i < region["allocators"].size(); ++i)
    region["allocators"][i]["zone"] = scenario::zone_name(allocator_id(i), servers, zones);
}

absl::Status write_region(const RegionFile& file, const std::string& text, const ClusterLayout& layout) {
  TIDEGATE_TRY(make_private_directory(layout.logs()));
  TIDEGATE_TRY(write_private_file(layout.region_file(), text));
  const std::string token = random_secret();
  TIDEGATE_TRY(write_private_file(file.token_file, token + "\n"));
  for (const NodeId allocator : file.allocator_ids())
    TIDEGATE_TRY(prepare_founding(file, allocator).status());
  TIDEGATE_ASSIGN(const Region region, founding_region(file));
  return write_private_file(layout.manifest(), describe_cluster(file, region, token).dump(2) + "\n");
}

absl::StatusOr<ClusterManifest> read_manifest(const ClusterLayout& layout) {
  TIDEGATE_ASSIGN(const std::string text, read_small_file(layout.manifest()));
  try {
    const Json fields = Json::parse(text);
    ClusterManifest manifest{.token = fields.at("token"), .tolerated_dead = fields.at("tolerated_dead")};
    for (const Json& node : fields.at("allocators")) {
      manifest.allocators.push_back(
          {allocator_id(manifest.allocators.size()), node.at("admin"), node.at("control")});
    }
    for (const Json& node : fields.at("servers")) {
      manifest.servers.push_back(
          {server_id(manifest.servers.size()), node.at("data"), node.at("control"), node.at("health")});
    }
    return manifest;
  } catch (const Json::exception&) {
    // The parser's own message could quote the token.
    return absl::DataLossError(layout.manifest().string() + " is not as `cluster up` wrote it");
  }
}

std::string last_words(const ClusterLayout& layout, NodeId node) {
  std::ifstream log(layout.log(node));
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return fmt::format("{} ends with: {}", layout.log(node).string(), last);
}

}  // namespace tidegate
