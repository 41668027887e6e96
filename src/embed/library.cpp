// The C interface of include/tidegate/tidegate.h.
#include <algorithm>
#include <array>
#include <cstdio>

#include "base/status.h"
#include "daemon/server_host.h"
#include "net/clock.h"
#include "packet/vxlan.h"

#pragma GCC visibility push(default)
#include "tidegate/tidegate.h"
#pragma GCC visibility pop

using namespace tidegate;  // NOLINT(google-build-using-namespace): C's functions must stand outside it.

static_assert(TIDEGATE_MAX_TICKETS == kMaxHeldPackets);
static_assert(TIDEGATE_FORWARD == static_cast<int>(Verdict::kForward) &&
              TIDEGATE_DROP == static_cast<int>(Verdict::kDrop) &&
              TIDEGATE_HOLD == static_cast<int>(Verdict::kHold));

struct tidegate_server {  // NOLINT(readability-identifier-naming): C's name.
  explicit tidegate_server(NodeId self) : host(self) {}

  mutable ServerHost host;
  Instant deadline = kLongAgo;
  std::vector<PacketHeader> headers;
  std::vector<Decision> decisions;
  std::vector<tidegate_decision> released;
};

namespace {

// Far more would overflow the meters' arithmetic on a small cap.
constexpr std::uint32_t kLongestPacket = 1 << 17;

absl::StatusOr<std::unique_ptr<tidegate_server>> open_server(const char* region_file, const char* id) try {
  const std::optional<NodeId> self = parse_node_id(id);
  if (!self) return absl::InvalidArgumentError("the id must be a name such as s0");
  TIDEGATE_ASSIGN(const RegionFile file, load_region_file(region_file));
  auto server = std::make_unique<tidegate_server>(*self);
  TIDEGATE_TRY(server->host.start(file, nullptr));
  return server;
} catch (const std::exception& error) {
  return absl::InternalError(error.what());
}

PacketHeader header_of(const tidegate_packet& packet) {
  const Family family = packet.is_ipv6 ? Family::kIpv6 : Family::kIpv4;
  return {load_address(family, packet.source), load_address(family, packet.destination), packet.length};
}

tidegate_decision for_c(const Decision& decision) {
  return {static_cast<tidegate_verdict>(decision.verdict), decision.ticket};
}

// Copies out the decisions in hand. The library cannot see what the data plane then does, so it counts them.
void hand_over(tidegate_server& server, tidegate_decision* out) {
  std::ranges::transform(server.decisions, out, for_c);
  server.host.counters().packets_forwarded +=
      std::ranges::count(server.decisions, Verdict::kForward, &Decision::verdict);
}

}  // namespace

tidegate_server* tidegate_open(const char* region_file, const char* id, char* error, size_t error_size) {
  absl::StatusOr<std::unique_ptr<tidegate_server>> server = open_server(region_file, id);
  if (server.ok()) return server->release();
  std::snprintf(error, error_size, "%s", message_of(server.status()).c_str());
  return nullptr;
}

void tidegate_close(tidegate_server* server) { delete server; }

int tidegate_fd(const tidegate_server* server) { return server->host.loop().descriptor(); }

void tidegate_serve(tidegate_server* server) {
  server->host.serve(kLongAgo);
  server->deadline = server->host.flush();
}

int64_t tidegate_timeout_ns(const tidegate_server* server) {
  const Instant due = std::min(server->deadline, server->host.node().next_deadline());
  return std::max(due - local_now(), Duration::zero()).count();
}

bool tidegate_parse_vxlan(const void* datagram, size_t size, tidegate_packet* packet) {
  PacketHeader header;
  if (parse_vxlan({static_cast<const std::byte*>(datagram), size}, header) != PacketFault::kNone)
    return false;
  *packet = {.length = header.length, .is_ipv6 = header.source.family == Family::kIpv6};
  store_address(header.source, packet->source);
  store_address(header.destination, packet->destination);
  return true;
}

void tidegate_admit(tidegate_server* server, const tidegate_packet* packets, size_t count,
                    tidegate_decision* decisions) {
  const std::span given(packets, count);
  const auto fits = [](const tidegate_packet& packet) { return packet.length <= kLongestPacket; };
  server->headers.clear();
  for (const tidegate_packet& packet : given) {
    if (fits(packet)) server->headers.push_back(header_of(packet));
  }
  server->decisions.resize(server->headers.size());
  server->host.node().admit(local_now(), server->headers, server->decisions);
  server->host.counters().packets_malformed += count - server->decisions.size();
  for (std::size_t i = 0; server->decisions.size() < count; ++i) {
    if (!fits(given[i])) server->decisions.insert(server->decisions.begin() + i, Decision{Verdict::kDrop});
  }
  hand_over(*server, decisions);
  server->host.counters().packets_received += count;
}

const tidegate_decision* tidegate_release(tidegate_server* server, size_t* count) {
  server->decisions.clear();
  server->host.node().release(local_now(), server->decisions);
  *count = server->decisions.size();
  server->released.resize(*count);
  hand_over(*server, server->released.data());
  return server->released.data();
}

int64_t tidegate_send_deadline_ns(const tidegate_server* server) {
  return to_duration(to_boot_time(server->host.node().send_deadline())).count();
}

bool tidegate_may_send(const tidegate_server* server) {
  return local_now() < server->host.node().send_deadline();
}

void tidegate_sent(tidegate_server* server) { server->host.node().sent(local_now()); }

bool tidegate_ready(const tidegate_server* server) { return server->host.node().ready(local_now()); }

void tidegate_leave(tidegate_server* server) {
  server->host.leave();
  server->deadline = server->host.flush();
}

bool tidegate_has_left(const tidegate_server* server) { return server->host.has_left(); }
