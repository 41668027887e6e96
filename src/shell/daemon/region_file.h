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
#include "daemon/port_list.h"
#include "net/endpoint.h"
#include "packet/unfinished.h"

namespace tidegate {

inline constexpr std::uint32_t kMaxThreads = 64;

// The configuration file that every node of a region starts from. Addresses are HOST:PORT, still unresolved.
struct RegionFile {
  static constexpr std::uint32_t kMostAttachedThreads = 8;

  struct Allocator {
    NodeId id;
    std::string control;
    std::string admin;
    std::string zone;
    std::optional<Endpoint> second_control;  // On another network.
  };
  // A bump in the wire. The ports are spelled as for DPDK, and are empty on other servers.
  struct Wire {
    std::string outside;
    std::string members;
    std::vector<unsigned> cores;  // One for each thread, or none if Linux places them.
  };
  struct Server {
    NodeId id;
    std::string control;
    std::string data;
    std::string health;
    std::string next_hop;
    std::string ingress_next_hop;  // Towards the customers. Empty if `next_hop` takes both directions.
    // That forward packets. Eight forwarded 6.8 to 7.3 times as much as one (journal/cores.md, at 3ee6b12).
    // One by default, as each needs a free core. Raise it when one core cannot keep up with the packets.
    // On an attached server they take the packets that wait, and 0 leaves it to the number of processors.
    std::uint32_t threads = 1;
    std::uint32_t inner_mtu = kSafeInnerMtu;  // What offloaded TCP is cut to.
    // `attach` or `uplinks`, on an attached server, which then has no `data` and no next hop. That
    // needs no tunnel, and under half of a relay's CPU. None by default, as it needs privileges and stops the
    // machine's forwarding when it dies. Set it on a Linux router. See journal/kernel-path.md.
    PortList ports;
    bool has_standby = false;
    std::string zone;

    // The devices between which it forwards in the driver, for a fraction of the CPU (journal/xdp.md). None
    // by default, as it has been tried only on veth, and stands aside for any firewall, NAT or shaper. Set it
    // on a machine that does nothing but route.
    std::vector<std::string> xdp;

    Wire wire;
    std::optional<Endpoint> second_control;
  };

  std::filesystem::path path;  // Its own, if it was read from one.
  std::filesystem::path data_dir;
  std::filesystem::path key_file;
  std::filesystem::path token_file;
  std::filesystem::path tls_certificate_file;  // Empty for plain HTTP.
  std::filesystem::path tls_key_file;
  // Serves the API beyond loopback with no certificate to issue or renew. Off, as tokens would cross the
  // network in the clear. Turn it on only where the path is private or already encrypted. See "Switches" in
  // journal/admin-api.md.
  bool allow_plain_http = false;
  // Servers never drop for want of a lease, so a fault of the allocators costs no packet. Off, as a server
  // without a lease then keeps no cap. Turn it on while a new region is tried on live traffic. The gain was
  // not measured. It is a standing override, which journal/outages.md covers under "The override".
  bool trial = false;

  // These matter only when the region is created.
  Rate min_cap;
  std::uint32_t max_servers = 0;
  std::uint32_t tolerated_dead = 0;
  // Even shares then survive a dead zone. Off, as the servers of one zone alone are then held to even shares.
  // Turn it on in a region of three zones or more. See journal/zones.md.
  bool tolerates_zone = false;                       // In place of that.
  std::map<std::string, std::string> stated_limits;  // Those of the three that the file gives, by name.

  std::vector<Allocator> allocators;
  std::vector<Server> servers;

  [[nodiscard]] std::filesystem::path directory_of(NodeId node) const { return data_dir / to_string(node); }
  [[nodiscard]] absl::StatusOr<Allocator> allocator(NodeId id) const;
  [[nodiscard]] absl::StatusOr<Server> server(NodeId id) const;
  [[nodiscard]] std::vector<NodeId> allocator_ids() const;

  // Whom a node can ask before it has a configuration: the allocators, and for a server its peers.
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
