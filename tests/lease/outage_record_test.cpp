#include "lease/outage/outage_record.h"

#include <gtest/gtest.h>

#include "lease/outage/pledge_gate.h"

namespace tidegate::lease {
namespace {

constexpr Instant kNow{1s};

struct Machine : ServerDisk {
  std::string read(const std::string& /*name*/) override { return record; }
  void write(const std::string& /*name*/, std::string bytes, Done done) override {
    unsynced = std::move(bytes);
    on_synced = std::move(done);
  }
  std::uint64_t recall() override { return memory; }
  void remember(std::uint64_t number) override { memory = number; }

  void finish(const absl::Status& status = absl::OkStatus()) {
    if (status.ok()) record = unsynced;
    on_synced(kNow, status);
  }

  std::string record;
  std::string unsynced;
  Done on_synced;
  std::uint64_t memory = 0;
};

class OutageRecordTest : public testing::Test {
 protected:
  OutageRecordTest() {
    record.keep(kNow, 7);
    machine.finish();
  }

  [[nodiscard]] std::uint64_t next_process_inherits() { return OutageRecord(machine).inherited(); }

  Machine machine;
  OutageRecord record{machine};
};

TEST_F(OutageRecordTest, OutlivesItsProcess) { EXPECT_EQ(next_process_inherits(), 7); }

// The server may have run on another machine since, and have been counted as having a later version there.
TEST_F(OutageRecordTest, LetsAServerPledgeOnlyOnceAPeerSaysThatTheSameOutageLasts) {
  struct : Outbox {
    void send(NodeId /*to*/, const wire::Envelope& /*message*/) override {}
  } outbox;
  ServerContext context{.self = server_id(0), .stamper = {kNow, 1}, .outbox = outbox, .version = 7};
  PledgeGate recovery(kNow, context, machine);
  const auto pledges_after_hearing_of = [&](std::uint64_t outage) {
    wire::PledgeRequest request;
    request.set_outage_version(outage);
    recovery.on_request(request);
    recovery.update(kNow, kLongAgo, false);
    return recovery.pledges_from() <= kNow;
  };
  EXPECT_FALSE(pledges_after_hearing_of(0));
  EXPECT_FALSE(pledges_after_hearing_of(8));
  EXPECT_TRUE(pledges_after_hearing_of(7));
}

TEST_F(OutageRecordTest, IsVoidOnceTheOutageEndsThoughTheWriteHangsOrFails) {
  record.keep(kNow, 0);
  EXPECT_EQ(next_process_inherits(), 0);
  machine.finish(absl::ResourceExhaustedError("full"));
  EXPECT_EQ(next_process_inherits(), 0);
}

TEST_F(OutageRecordTest, IsVoidThoughAnEarlierWriteIsStillInFlight) {
  record.keep(kNow, 8);
  record.keep(kNow, 0);
  machine.finish();
  EXPECT_EQ(next_process_inherits(), 0);
}

TEST_F(OutageRecordTest, IsVoidOnADiskThatWentBack) {
  record.keep(kNow, 8);
  machine.finish();
  machine.record = "7";
  EXPECT_EQ(next_process_inherits(), 0);
}

TEST_F(OutageRecordTest, IsVoidAfterARebootAndIsClearedAllTheSame) {
  machine.memory = 0;
  OutageRecord next(machine);
  EXPECT_EQ(next.inherited(), 0);
  next.keep(kNow, 0);
  machine.finish();
  EXPECT_EQ(machine.record, "0");
}

TEST_F(OutageRecordTest, AProcessOnAnEmptyDiskVoidsTheRecordOnTheOldOne) {
  machine.record = "";
  OutageRecord(machine).keep(kNow, 0);
  machine.record = "7";
  EXPECT_EQ(next_process_inherits(), 0);
}

// As when it is short of descriptors at its start, or runs as another user.
TEST_F(OutageRecordTest, AProcessThatCouldNotReadTheMemoryVoidsItAllTheSame) {
  machine.memory = 0;
  OutageRecord next(machine);
  machine.memory = 7;
  next.keep(kNow, 0);
  EXPECT_EQ(next_process_inherits(), 0);
}

}  // namespace
}  // namespace tidegate::lease
