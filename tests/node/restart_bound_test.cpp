// Whose attestation a restarted replica believes.
#include "node/restart_bound.h"

#include <gtest/gtest.h>

#include "config/commands.h"
#include "config/state/fleet.h"

namespace tidegate::test {
namespace {

struct Surroundings final : consensus::Disk, Outbox {
  void write(consensus::DiskWrite /*write*/, Done /*done*/) override {}
  void save_snapshot(consensus::Blob /*snapshot*/, Done /*done*/) override {}
  void load_snapshot(Loaded /*done*/) override {}
  void offload(std::function<absl::Status()> /*job*/, Done /*done*/) override {}
  void send(NodeId /*to*/, const wire::Envelope& message) override {
    if (message.lease().has_attestation_request()) stamp = message.lease().attestation_request().stamp();
  }
  std::uint64_t stamp = 0;
};

// a0 has restarted, and knows that a2 is being removed.
std::optional<std::uint64_t> bound_on_the_word_of(NodeId attester_id) {
  const auto config = created_machine();
  wire::Command removal;
  *removal.mutable_replicas()->mutable_replicas() = to_spec(config->region()).replicas();
  *removal.mutable_replicas()->mutable_next_replicas() = removal.replicas().replicas();
  removal.mutable_replicas()->mutable_next_replicas()->RemoveLast();
  EXPECT_EQ(config->execute(removal).code(), 0);

  const Instant start{1h};
  const NodeId self = allocator_id(0);
  Surroundings outside;
  consensus::Replica replica(start, {.self = self, .seed = 1}, {}, outside, *config, outside);
  LeaseService leases(start, self, 1, {}, outside);
  Attester attester(self, replica, *config, leases, outside);
  RestartBound bound(start, self, 1, replica, *config, attester, outside);
  bound.tick(start + 200ms);

  wire::Attestation attestation;
  attestation.set_echo(outside.stamp);
  attestation.mutable_bound()->set_version(1);
  attestation.set_region_version(1);
  bound.on_attestation(start + 201ms, attester_id, attestation);
  return bound.version();
}

TEST(RestartBound, ComesFromAReplicaThatStays) { EXPECT_EQ(bound_on_the_word_of(allocator_id(1)), 2); }

TEST(RestartBound, NeverFromOneThatIsBeingRemoved) {
  EXPECT_EQ(bound_on_the_word_of(allocator_id(2)), std::nullopt);
}

}  // namespace
}  // namespace tidegate::test
