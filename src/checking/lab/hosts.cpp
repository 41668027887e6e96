#include "lab/hosts.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/status.h"
#include "cluster/files.h"
#include "daemon/region_file.h"
#include "net/endpoint.h"
#include "scenario/files.h"
#include "scenario/script.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;
using scenario::invalid;

constexpr std::string_view kScript = R"sh(#!/bin/sh
# Runs one host's part of a test region. TIDEGATE names the program, if it is not on the path.
usage() {{ echo "usage: $0 IP start|tap|stop, with the IP of one of the region's hosts" >&2; exit 2; }}
program=$(command -v "${{TIDEGATE:-tidegate}}") || {{ echo "$0: cannot find ${{TIDEGATE:-tidegate}}" >&2; exit 2; }}
program=$(realpath "$program")
cd "$(dirname "$0")" || exit 2
case $1 in
{hosts}  *) usage ;;
esac
is_running() {{
  pid=$(cat "logs/$id.pid" 2>/dev/null) && [ "/proc/$pid/cwd" -ef . ] && grep -qsxz -e "$id" "/proc/$pid/cmdline"
}}
case $2 in
  start)
    for id in $nodes; do
      case $id in a*) role=allocator ;; *) role=server ;; esac
      is_running && continue
      setsid "$program" $role --config region.json --id "$id" </dev/null >>"logs/$id.log" 2>&1 &
      echo $! >"logs/$id.pid"
    done ;;
  tap) [ -z "$servers" ] || exec "$program" lab tap --lab '{lab}' --servers "$servers" --sink "$sink" ;;
  stop)
    for id in $nodes; do is_running && kill "$pid"; done
    for id in $nodes; do while is_running; do sleep 0.1; done; done ;;
  *) usage ;;
esac
)sh";

struct Host {
  Address address;
  std::uint32_t next_port = 0;
  std::string sink;
  std::vector<std::string> nodes;
  std::vector<std::uint16_t> servers;

  std::string take_port() {
    const std::string ip = to_string(address);
    return fmt::format("{}:{}", address.family == Family::kIpv6 ? "[" + ip + "]" : ip, next_port++);
  }
};

class HostPlan {
 public:
  explicit HostPlan(const HostsOptions& options) : options_(options) {}

  absl::StatusOr<Json> describe_region() {
    Json region = {{"data_dir", ClusterLayout{}.disks()}, {"min_cap", options_.min_cap}};
    region.update(options_.allow_plain_http
                      ? Json{{"allow_plain_http", true}}
                      : Json{{"tls_certificate_file", "api.crt"}, {"tls_key_file", "api.key"}});
    for (std::size_t i = 0; i < options_.allocator_hosts.size(); ++i) {
      TIDEGATE_ASSIGN(Host* const host, find(options_.allocator_hosts[i]));
      host->nodes.push_back(to_string(allocator_id(i)));
      region["allocators"].push_back(
          {{"id", host->nodes.back()}, {"control", host->take_port()}, {"admin", host->take_port()}});
    }
    for (std::uint16_t i = 0; i < options_.servers; ++i) {
      TIDEGATE_ASSIGN(Host* const host,
                      find(options_.server_hosts[i * options_.server_hosts.size() / options_.servers]));
      host->nodes.push_back(to_string(server_id(i)));
      host->servers.push_back(i);
      region["servers"].push_back({{"id", host->nodes.back()},
                                   {"control", host->take_port()},
                                   {"data", host->take_port()},
                                   {"health", host->take_port()},
                                   {"next_hop", host->sink}});
    }
    for (const auto& [address, host] : hosts_) {
      if (host.next_port > UINT16_MAX + 1)
        return invalid("{} runs out of ports; lower --first-port", to_string(address));
    }
    describe_failures(options_.zones, options_.tolerated_dead, region);
    return region;
  }

  [[nodiscard]] std::string script(const Endpoint& lab) const {
    std::string lines;
    for (const auto& [address, host] : hosts_) {
      lines += fmt::format("  {}) nodes='{}' servers='{}' sink='{}' ;;\n", to_string(address),
                           fmt::join(host.nodes, " "), scenario::server_names(host.servers), host.sink);
    }
    return fmt::format(kScript, fmt::arg("hosts", lines), fmt::arg("lab", lab.to_string()));
  }

 private:
  absl::StatusOr<Host*> find(const std::string& ip) {
    TIDEGATE_ASSIGN(const Address address, parse_address(ip));
    const auto [entry, added] = hosts_.try_emplace(address, Host{address, options_.first_port});
    if (added) entry->second.sink = entry->second.take_port();
    return &entry->second;
  }

  const HostsOptions& options_;
  std::map<Address, Host> hosts_;
};

}  // namespace

absl::Status write_hosts(const HostsOptions& options) {
  if (options.server_hosts.empty() || options.servers < options.server_hosts.size())
    return invalid("each of the servers' hosts needs at least one server");
  const absl::StatusOr<Endpoint> lab = Endpoint::parse(options.lab);
  if (!lab.ok()) return in_context("--lab", lab.status());
  if (fs::exists(options.folder) && !fs::is_empty(options.folder))
    return invalid("{} is not empty", options.folder.string());

  HostPlan plan(options);
  TIDEGATE_ASSIGN(const Json region, plan.describe_region());
  const std::string text = region.dump(2) + "\n";
  TIDEGATE_ASSIGN(const RegionFile file, parse_region_file(text, options.folder));
  TIDEGATE_TRY(founding_region(file).status());
  TIDEGATE_TRY(write_region(file, text, ClusterLayout{options.folder}));
  TIDEGATE_TRY(scenario::write_file(options.folder / "host", plan.script(*lab)));
  fs::permissions(options.folder / "host", fs::perms::owner_all);
  return absl::OkStatus();
}

}  // namespace tidegate::lab
