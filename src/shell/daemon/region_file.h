#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/region.h"
#include "packet/unfinished.h"

namespace tidegate {

inline constexpr std::uint32_t kMaxThreads = 64;

// The configuration file that every node of a region starts from. Addresses are HOST:PORT, still unresolved.
struct RegionFile {
  struct Allocator {
    NodeId id;
    std::string control;
    std::string admin;
  };
  struct Server {
    NodeId id;
    std::string control;
    std::string data;
    std::string health;
    std::string next_hop;
    std::string ingress_next_hop;  // Towards the customers. Empty if `next_hop` takes both directions.
    std::uint32_t threads = 1;     // That forward packets.
    std::uint32_t inner_mtu = kSafeInnerMtu;  // What offloaded TCP is cut to.
  };

  std::filesystem::path data_dir;
  std::filesystem::path key_file;
  std::filesystem::path token_file;
  std::filesystem::path tls_certificate_file;  // Empty for plain HTTP.
  std::filesystem::path tls_key_file;
  bool allow_plain_http = false;
  bool trial = false;  // Servers never drop for want of a lease.

  // These matter only when the region is created.
  Rate min_cap;
  std::uint32_t max_servers = 0;
  std::uint32_t tolerated_dead = 0;
  std::map<std::string, std::string> stated_limits;  // Those of the three that the file gives, by name.

  std::vector<Allocator> allocators;
  std::vector<Server> servers;

  [[nodiscard]] std::filesystem::path directory_of(NodeId node) const { return data_dir / to_string(node); }
  [[nodiscard]] absl::StatusOr<Allocator> allocator(NodeId id) const;
  [[nodiscard]] absl::StatusOr<Server> server(NodeId id) const;
  [[nodiscard]] std::vector<NodeId> allocator_ids() const;

  // Whom a node can ask before it has a configuration: the allocators, and for a server some of its peers.
  [[nodiscard]] std::vector<NodeId> seeds_of(NodeId node) const;
};

// Relative paths are taken from `folder`. An error names the field and the cause.
[[nodiscard]] absl::StatusOr<RegionFile> parse_region_file(std::string_view text,
                                                           const std::filesystem::path& folder);
[[nodiscard]] absl::StatusOr<RegionFile> load_region_file(const std::filesystem::path& path);

// A warning for each of `stated_limits` that the region does not have.
[[nodiscard]] std::vector<std::string> ignored_limits(const std::map<std::string, std::string>& stated,
                                                      const Region& region);

// The region that the file describes, with its names resolved.
[[nodiscard]] absl::StatusOr<Region> founding_region(const RegionFile& file);

}  // namespace tidegate
