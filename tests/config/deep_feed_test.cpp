#include <gtest/gtest.h>

#include "config/feed.h"
#include "config/state/identity.h"
#include "config/wide_changes.h"

// Random histories of wide changes, imports and restores, through snapshots, restarts and tables lent by
// peers.
namespace tidegate::test {
namespace {

using Contents = std::map<std::string, std::string>;  // Each group's serialized spec.

class DeepFeed : public Feed, public testing::WithParamInterface<int> {
 protected:
  ConfigMachine& machine() { return *replicas[0].machine; }
  std::vector<GroupPtr> groups() { return machine().list("", kMaxGroupCount); }
  bool one_in(std::uint64_t n) { return changes.below(n) == 0; }

  Contents contents() {
    Contents all;
    for (const GroupPtr& group : groups()) all[group->name] = group->spec().SerializeAsString();
    return all;
  }

  wire::CommandResult apply_everywhere(wire::Command command) {
    command.set_rules(kPresentRules);
    std::set<std::string> results;
    std::set<std::string> deltas;
    for (Replica& replica : replicas) {
      const ConfigVersion before = replica.machine->version();
      results.insert(replica.machine->apply(command.SerializeAsString()));
      const bool has_delta = replica.machine->version() != before;
      deltas.insert(has_delta ? last_delta(*replica.machine).SerializeAsString() : "");
    }
    EXPECT_EQ(results.size(), 1);
    EXPECT_EQ(deltas.size(), 1);
    for (const auto& [id, limits] : limits_in(machine().take_update(), machine())) owner[id] = limits;
    wire::CommandResult result;
    EXPECT_TRUE(result.ParseFromString(*results.begin()));
    return result;
  }

  void check_replicas() {
    const std::string image = machine().capture()->serialize();
    for (Replica& replica : replicas) ASSERT_TRUE(replica.machine->capture()->serialize() == image);
    ASSERT_EQ(machine().decode(image).status(), absl::OkStatus());
    std::map<GroupId, GroupLimits> slots;
    for (const GroupPtr& group : groups()) {
      slots[group->id] = group->limits;
      for (const PlacedCeiling& ceiling : group->ceilings) slots[ceiling.id] = group->limits_of(ceiling);
    }
    std::erase_if(owner, [](const auto& entry) { return entry.second == GroupLimits{}; });
    ASSERT_EQ(owner, slots);
    std::set<std::uint64_t> serials;
    for (const auto& [id, limits] : slots) ASSERT_TRUE(serials.insert(limits.serial).second);
  }

  void check_servers() {
    cut_off.clear();
    faulty = false;
    const auto lags = [&](const Server& server) { return server.client.version() != machine().version(); };
    for (int i = 0; i < 100 && std::ranges::any_of(servers, lags); ++i) run(50ms);
    run(20ms);
    expect_all_current();
    std::vector<std::pair<GroupPtr, std::vector<Prefix>>> covers;
    for (const GroupPtr& group : groups()) covers.emplace_back(group, cover_of(group->members()));
    for (const Address& probe : changes.probes()) {
      GroupPtr holder;
      for (const auto& [group, cover] : covers) {
        if (overlapping(cover, Prefix::single(probe)).empty()) continue;
        ASSERT_EQ(std::exchange(holder, group), nullptr) << to_string(probe);
      }
      ASSERT_EQ(machine().find(probe), holder) << to_string(probe);
      const PlacedCeiling* const ceiling = holder ? holder->ceiling_over(Prefix::single(probe)) : nullptr;
      const GroupId group = holder ? holder->id : kNoGroup;
      for (Server& server : servers)
        ASSERT_EQ(server.client.addresses().find(probe), ceiling ? ceiling->id : group) << to_string(probe);
    }
  }

  void restart_a_server_that_only_peers_can_feed() {
    check_servers();
    for (std::uint16_t i = 0; i < 3; ++i) cut_off.insert(allocator_id(i));
    Server& server = servers[changes.below(3)];
    restart(server);
    for (int i = 0; i < 60 && !server.client.loaded(); ++i) run(50ms);
    EXPECT_TRUE(server.client.loaded());
    cut_off.clear();
  }

  void make_faults() {
    if (one_in(15)) restart(replicas[1 + changes.below(2)]);
    if (one_in(40)) restart(servers[changes.below(3)]);
    if (one_in(40)) cut_off.insert(server_id(changes.below(3)));
    if (one_in(50)) restart_a_server_that_only_peers_can_feed();
    if (one_in(40)) faulty = true;
  }

  // Plans one step for each row, and repeats some.
  void begin_import() {
    const bool restore = !backups.empty() && one_in(3);
    replace = restore || one_in(3);
    rows = restore ? rows_of(read_image(backups[changes.below(backups.size())]).value().groups)
                   : changes.rows(machine());
    const ConfigView view = machine().view();
    keep_identities(view, rows);
    const ImportPreview preview =
        preview_import(view, rows, replace ? ImportMode::kReplace : ImportMode::kMerge);
    for (std::size_t i = preview.faults.size(); i > 0; --i)
      rows.erase(rows.begin() + static_cast<std::ptrdiff_t>(preview.faults[i - 1].row));
    wire::Command begin =
        Import(rows, ImportMode::kReplace, {}, preview.plan, view.last_serial).next_command();
    begin.mutable_stage()->mutable_begin()->set_replace(replace);

    wire::Command step;
    step.mutable_stage()->set_stage(apply_everywhere(begin).version());
    steps.clear();
    for (const ImportRow& row : rows) {
      wire::GroupChange change = named(row.name);
      *change.mutable_put() = row.spec;
      change.set_serial(row.serial);
      *step.mutable_stage()->mutable_add() = batch({change}).groups();
      steps.insert(steps.end(), one_in(8) ? 2 : 1, step);
    }
    step.mutable_stage()->set_carry(true);
    steps.push_back(step);
    step.mutable_stage()->set_commit(true);
    steps.push_back(step);
  }

  void step_import() {
    Contents expected = contents();
    const wire::CommandResult result = apply_everywhere(steps.front());
    if (result.code() == 0 && steps.front().stage().commit()) {
      if (replace) expected.clear();
      for (const ImportRow& row : rows) {
        Group group{.name = row.name};
        std::vector<Prefix> cover;
        ASSERT_FALSE(fill_group(row.spec, machine().region().min_cap, group, cover));
        expected[row.name] = group.spec().SerializeAsString();
      }
    }
    if (!result.more()) steps.pop_front();
    if (result.code() != 0) steps.clear();
    ASSERT_TRUE(contents() == expected);
  }

  void change_a_group() {
    const Contents before = contents();
    const wire::Command command = changes.command(machine());
    const bool refused = apply_everywhere(command).code() != 0;
    const Contents after = contents();
    ASSERT_TRUE(!refused || after == before);
    if (command.idempotency_key().empty() || !one_in(3)) return;
    ASSERT_TRUE(apply_everywhere(command).replayed());
    ASSERT_TRUE(contents() == after);
  }

  void check_that_a_version_has_one_content() {
    for (const GroupPtr& group : groups()) {
      const std::string spec = group->spec().SerializeAsString();
      ASSERT_TRUE(etags.try_emplace({group->name, group->version}, spec).first->second == spec);
      ASSERT_LE(group->version, machine().version());
    }
  }

  WideChanges changes{static_cast<std::uint64_t>(GetParam())};
  std::map<GroupId, GroupLimits> owner;  // What the first replica's slices were told.
  std::map<std::pair<std::string, ConfigVersion>, std::string> etags;
  std::vector<std::string> backups;

  // The import under way.
  std::deque<wire::Command> steps;
  std::vector<ImportRow> rows;
  bool replace = false;
};

TEST_P(DeepFeed, ReplicasAndServersAgree) {
  pledging = true;
  for (int step = 0; step < 500 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    make_faults();
    if (one_in(60)) backups.push_back(machine().capture()->serialize());
    if (one_in(steps.empty() ? 12 : 100)) {
      begin_import();
    } else if (!steps.empty() && !one_in(3)) {
      step_import();
    } else {
      change_a_group();
    }
    check_that_a_version_has_one_content();
    if (one_in(5)) check_replicas();
    run(1ms * changes.below(one_in(3) ? 60 : 3));
    if (one_in(25)) check_servers();
  }
  check_servers();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeepFeed, testing::Range(0, 12));

}  // namespace
}  // namespace tidegate::test
