#pragma once

#include <gmock/gmock.h>

#include <set>

#include "node/small_region.h"
#include "packet/header.h"

namespace tidegate::test {

// The region has three servers, so K is 0.
class StandingPolicy : public SmallRegion {
 protected:
  using enum OutagePolicy;

  static constexpr std::uint64_t kCap = 12 * kMbps;
  static constexpr std::uint32_t kMember = 0x0a000001;
  static constexpr std::uint32_t kInNoGroup = 0x0a000002;

  void found_with(OutagePolicy policy) {
    found();
    ASSERT_TRUE(save(put("acme", "10.0.0.1", kCap)).ok());
    set_policy(policy);
  }

  void set_policy(OutagePolicy policy) {
    wire::Command command;
    command.set_outage_policy(static_cast<std::uint32_t>(policy));
    a(0).allocator->submit(now, command, [](Instant, const auto& result) { EXPECT_TRUE(result.ok()); });
    run(1s);
  }

  // s0 has had the policy withdrawn, and a2 has not. Those two then hear only each other.
  void leave_s0_with_a_replica_that_is_behind() {
    found_with(kEvenShares);
    isolate({allocator_id(2)});
    run(2s);
    set_policy(kStop);
    isolate({server_id(0), allocator_id(2)});
  }

  void isolate(const std::set<NodeId>& side) {
    filter = [side](NodeId from, NodeId to, const wire::Envelope&) {
      return side.contains(from) == side.contains(to);
    };
  }

  // As if they had been too large for its record, which then holds only their version.
  void drop_s0s_last_changes() {
    for (std::string* record : {&s(0).records["policy"], &s(0).copy})
      *record = record->substr(0, record->find('\n'));
  }

  void restart_s0_beside_a2() {
    isolate({server_id(0), allocator_id(2)});
    start({server_id(0)});
    run(4s);
  }

  void cut_everything() {
    filter = [](NodeId, NodeId, const wire::Envelope&) { return false; };
  }

  // The bits that pass when s0 is offered kCap for so long.
  std::uint64_t offer(std::uint32_t to, Duration span = 1s) {
    constexpr std::uint32_t kBits = kCap / (1s / kStep);
    const PacketHeader packet{Address::ipv4(0xc0000201), Address::ipv4(to), kBits / 8};
    std::uint64_t bits = 0;
    for (const Instant end = now + span; now < end; run(kStep)) {
      std::vector<Decision> decisions(1);
      s(0).server->admit(now, {&packet, 1}, decisions);
      s(0).server->release(now, decisions);
      s(0).server->sent(now);
      for (const Decision& decision : decisions) bits += passes(decision.verdict) ? kBits : 0;
    }
    return bits;
  }

  void expect_even_share() {
    const std::uint64_t bits = offer(kMember);
    EXPECT_LE(bits, kCap / 3);
    EXPECT_GE(bits, kCap / 3 * 9 / 10);
  }

  ServerStatus status() { return s(0).server->status(now); }
};

}  // namespace tidegate::test
