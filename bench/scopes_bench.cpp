// Times the look-up of a packet's groups with each kind of member: 30,000 groups of 50 scattered addresses.
#include <fmt/core.h>

#include <chrono>
#include <random>

#include "node/worker_coordinator.h"

namespace tidegate {
namespace {

constexpr GroupId kGroups = 30'000;
constexpr std::uint32_t kMembers = 50 * kGroups;
constexpr std::size_t kBatch = 32;
constexpr std::uint32_t kPeers = 0xc6000000;  // 198.0.0.0/8

struct Case {
  const char* name;
  Family family = Family::kIpv4;
  GroupId on_networks = 0;  // So many groups each have a network of their own.
  bool has_default = false;
  bool has_exempt = false;  // An eighth of the peers.
};

Address member_at(std::uint32_t index, const Case& kind) {
  const std::uint32_t host = index * 0x9e3779b1U & 0xffffffU;
  const Address bare = kind.family == Family::kIpv4 ? Address::ipv4(10U << 24U | host)
                                                    : Address::ipv6(0x20010db8ULL << 32U, host);
  return bare.in(Scope::on(1 + index % kGroups));
}

void fill(const Case& kind, AddressTable& table, GateTable& gates) {
  for (std::uint32_t index = 0; index < kMembers; ++index) {
    const Address member = member_at(index, kind);
    const GroupId group = member.scope.network();
    table.insert(Prefix::single(group <= kind.on_networks ? member : member.in({})), group);
  }
  if (kind.has_default) table.insert(parse_member("default:10.0.0.0/8").value(), 1);
  if (!kind.has_exempt) return;
  gates.set_limits({}, kGroups + 1, {.caps = {kUnlimited, kUnlimited}, .mode = Mode::kExempt, .serial = 1});
  table.insert({Address::ipv4(kPeers), 11}, kGroups + 1);
}

// The best of several rounds.
double nanoseconds_each(const Case& kind) {
  AddressTable table;
  Policer policer{0, {.count = 1}};
  WorkerCoordinator coordinator({}, policer, table, {.workers = 1});
  fill(kind, table, policer.gates());
  std::mt19937 random(std::random_device{}());
  std::vector<PacketHeader> packets(kBatch << 15U);
  for (PacketHeader& packet : packets) {
    const Address member = member_at(random() % kMembers, kind);
    packet = {Address::of(kind.family, kPeers | (random() & 0xffffffU), member.scope), member, 100};
    if (random() % 2 == 0) std::swap(packet.source, packet.destination);
  }
  std::array<Charge, kBatch> charges;
  Duration best = Duration::max();
  for (int round = 0; round < 9; ++round) {
    const auto start = std::chrono::steady_clock::now();
    for (std::size_t first = 0; first < packets.size(); first += kBatch)
      coordinator.worker(0).classify(std::span(packets).subspan(first, kBatch), charges);
    best = std::min<Duration>(best, std::chrono::steady_clock::now() - start);
  }
  return static_cast<double>(best.count()) / static_cast<double>(packets.size());
}

}  // namespace
}  // namespace tidegate

int main() {
  using tidegate::Case;
  using tidegate::Family;
  for (const Case& kind : {Case{"plain IPv4"},
                           {.name = "with a default group", .has_default = true},
                           {.name = "with exempt peers", .has_exempt = true},
                           {"100 groups on networks", Family::kIpv4, 100},
                           {"all on networks", Family::kIpv4, tidegate::kGroups},
                           {"plain IPv6", Family::kIpv6},
                           {"all on networks, IPv6", Family::kIpv6, tidegate::kGroups}})
    fmt::print("{:<24} {:6.1f} ns a packet\n", kind.name, nanoseconds_each(kind));
}
