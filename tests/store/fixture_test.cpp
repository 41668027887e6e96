// Every later version must open the files under tests/fixtures. Add a folder for a new format; never rewrite
// one.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "config/state/machine.h"
#include "config/state/members.h"
#include "consensus/replica.h"
#include "consensus/snapshots/backup.h"
#include "store/test_disk.h"
#include "support/scratch_dir.h"

namespace tidegate::store {
namespace {

namespace fs = std::filesystem;

constexpr int kGroups = 60;

// The only replica of a region, on a real disk.
class Solo : Outbox {
 public:
  Solo(const fs::path& directory, std::optional<consensus::Bootstrap> bootstrap) {
    EXPECT_EQ(disk_.open(directory), absl::OkStatus());
    const consensus::ReplicaOptions options{.self = allocator_id(0),
                                            .seed = 1,
                                            .bootstrap = std::move(bootstrap),
                                            .call_timeout = 60s,
                                            .snapshot_after_bytes = 5000};
    replica.emplace(local_now(), options, disk_.opened.contents, *disk_.opened.disk, machine,
                    static_cast<Outbox&>(*this));
    run_until([&] { return replica->is_current(); });
  }

  template <typename Call>
  std::string await(Call call) {
    std::optional<absl::StatusOr<std::string>> result;
    call([&](Instant, absl::StatusOr<std::string> outcome) { result = std::move(outcome); });
    run_until([&] { return result.has_value(); });
    return result.value().value();
  }

  int execute(const wire::Command& command) {
    wire::CommandResult result;
    result.ParseFromString(
        await([&](auto done) { replica->submit(local_now(), command.SerializeAsString(), done); }));
    return result.code();
  }

 private:
  void send(NodeId, const wire::Envelope&) override {}

  void run_until(const std::function<bool()>& done) {
    while (!done() && replica->failure().ok()) {
      disk_.loop.run_once(replica->next_deadline());
      replica->tick(local_now());
    }
    EXPECT_EQ(replica->failure(), absl::OkStatus());
  }

 public:
  ConfigMachine machine;
  std::optional<consensus::Replica> replica;

 private:
  TestDisk disk_;  // Last, so that its threads end before what they use.
};

std::string name_of(int number) { return "group-" + std::to_string(number); }

std::vector<Prefix> members_of(int number) {
  const std::string part = std::to_string(number);
  return {parse_prefix("100.64.0." + part).value(), parse_prefix("100.65." + part + ".0/24").value(),
          parse_prefix("2001:db8:" + part + "::/48").value()};
}

wire::Command put_group(int number) {
  wire::Command command;
  wire::GroupChange& change = *command.mutable_groups()->add_changes();
  change.set_name(name_of(number));
  change.mutable_put()->set_ingress_cap(10'000'000 + number);
  change.mutable_put()->set_egress_cap(400'000'000'000);
  change.mutable_put()->set_loose(number % 2 == 1);
  change.mutable_put()->set_members(pack_members(members_of(number)));
  return command;
}

void expect_fixture_groups(const ConfigView& view) {
  EXPECT_EQ(view.region.servers.at(0).address, "127.0.0.1:7401");
  const std::vector<GroupPtr> groups = sorted_by_name(view.groups);
  EXPECT_EQ(groups.size(), kGroups);
  for (const GroupPtr& group : groups) {
    const int number = std::stoi(group->name.substr(6));
    EXPECT_EQ(group->spec().SerializeAsString(),
              put_group(number).groups().changes(0).put().SerializeAsString());
    EXPECT_EQ(group->members(), members_of(number));
  }
}

fs::path fixtures() { return fs::path(TIDEGATE_SOURCE_DIR) / "tests/fixtures"; }

TEST(Fixtures, ADataDirectoryOfFormat1OpensAndTakesChanges) {
  const ScratchDir scratch;
  fs::copy(fixtures() / "data-v1", scratch.path());
  Solo solo(scratch.path(), std::nullopt);
  expect_fixture_groups(solo.machine.view());
  EXPECT_GT(solo.replica->status().snapshot_index, 0);
  EXPECT_EQ(solo.execute(put_group(kGroups)), 0);
}

TEST(Fixtures, ABackupOfFormat1Opens) {
  const std::string backup = contents_of(fixtures() / "backup-v1");
  expect_fixture_groups(read_image(consensus::open_backup(backup).value()).value());
}

std::vector<std::string> lines_of(const ConfigView& view) {
  std::vector<std::string> lines;
  for (const GroupPtr& group : sorted_by_name(view.groups)) {
    const GroupLimits& limits = group->limits;
    std::string& line = lines.emplace_back(
        fmt::format("{} {}{} {} {}", group->name, limits.mode == Mode::kLoose ? "loose" : "strict",
                    limits.shadow ? " shadow" : "", to_string(limits.cap(Direction::kIngress)),
                    to_string(limits.cap(Direction::kEgress))));
    for (const Prefix& member : group->members()) line += " " + to_string(member);
    for (const PlacedCeiling& ceiling : group->ceilings) {
      line += fmt::format(" {}={}/{}", to_string(ceiling.member), to_string(ceiling.caps[0]),
                          to_string(ceiling.caps[1]));
    }
  }
  return lines;
}

// Release 0.1.0 wrote these as real processes, and its allocator was killed. The README beside them says how.
void expect_released_groups(const ConfigView& view) {
  EXPECT_THAT(lines_of(view),
              testing::ElementsAre("acme strict 200Mbps 50Mbps 100.64.0.1 2001:db8:1::/48",
                                   "bolt loose shadow 400Gbps 400Gbps 100.65.0.0/24 100.64.0.2",
                                   "cove strict 10Mbps 20Mbps 100.66.0.1"));
  ASSERT_EQ(view.region.servers.size(), 3);
  EXPECT_EQ(view.region.servers[2].address, "127.0.0.1:7401");
}

constexpr std::array kFirstRelease = {"release-0.1.0", "release-0.1.0-final"};

TEST(Fixtures, TheDataDirectoryOfTheFirstReleaseOpensWholeAndTakesChanges) {
  for (const char* release : kFirstRelease) {
    SCOPED_TRACE(release);
    const ScratchDir scratch;
    fs::copy(fixtures() / release / "a0", scratch.path());
    Solo solo(scratch.path(), std::nullopt);
    expect_released_groups(solo.machine.view());
    EXPECT_EQ(solo.execute(put_group(kGroups)), 0);
  }
}

TEST(Fixtures, TheBackupOfTheFirstReleaseOpens) {
  for (const char* release : kFirstRelease) {
    SCOPED_TRACE(release);
    const std::string backup = contents_of(fixtures() / release / "backup");
    expect_released_groups(read_image(consensus::open_backup(backup).value()).value());
  }
}

TEST(Fixtures, ALogWithAPlannedImportOpensWhole) {
  const ScratchDir scratch;
  fs::copy(fixtures() / "planned-import/a0", scratch.path());
  expect_released_groups(Solo(scratch.path(), std::nullopt).machine.view());
}

// Each with the serial that it gave bolt.
constexpr std::array<std::pair<const char*, std::uint64_t>, 4> kLaterReleases{
    {{"release-0.2.0", 4},
     {"release-0.3.0", 117'927'157'235'717},
     {"release-0.4.0", 117'935'489'875'973},
     {"release-0.5.0", 117'935'490'662'405}}};

void expect_groups_of_a_later_release(const ConfigView& view, std::uint64_t serial) {
  EXPECT_THAT(lines_of(view),
              testing::ElementsAre("acme strict 200Mbps 200Mbps 100.64.0.1 100.64.8.0/24 2001:db8:1::/48 "
                                   "100.64.0.1=20Mbps/20Mbps 100.64.8.0/26=30Mbps/unlimited",
                                   "bolt loose unlimited 50Mbps 100.65.0.0/24",
                                   "cove strict shadow 400Gbps 400Gbps 100.66.0.1"));
  EXPECT_EQ(sorted_by_name(view.groups).at(1)->limits.serial, serial) << "its usage is kept under this";
}

TEST(Fixtures, TheDataDirectoriesOfLaterReleasesOpenWholeAndTakeChanges) {
  for (const auto& [release, serial] : kLaterReleases) {
    SCOPED_TRACE(release);
    const ScratchDir scratch;
    fs::copy(fixtures() / release / "a0", scratch.path());
    Solo solo(scratch.path(), std::nullopt);
    expect_groups_of_a_later_release(solo.machine.view(), serial);
    EXPECT_EQ(solo.execute(put_group(kGroups)), 0);
  }
}

TEST(Fixtures, TheBackupsOfLaterReleasesOpen) {
  for (const auto& [release, serial] : kLaterReleases) {
    SCOPED_TRACE(release);
    const std::string backup = contents_of(fixtures() / release / "backup");
    expect_groups_of_a_later_release(read_image(consensus::open_backup(backup).value()).value(), serial);
  }
}

// Run with --gtest_also_run_disabled_tests to write the fixtures of this version into the current directory.
TEST(Fixtures, DISABLED_Write) {
  const Region region{.servers = {{server_id(0), "127.0.0.1:7401"}},
                      .replicas = {{allocator_id(0), "127.0.0.1:7400"}}};
  Solo solo("data",
            consensus::Bootstrap{{allocator_id(0)}, create_region_command(region).SerializeAsString()});
  for (int number = 0; number < kGroups; ++number) ASSERT_EQ(solo.execute(put_group(number)), 0);
  overwrite("backup", solo.await([&](auto done) { solo.replica->backup(local_now(), done); }));
  EXPECT_GT(solo.replica->status().last_index, solo.replica->status().snapshot_index);
}

}  // namespace
}  // namespace tidegate::store
