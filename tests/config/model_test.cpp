#include <gtest/gtest.h>

#include <map>
#include <set>

#include "config/commands.h"
#include "config/tables/server_tables.h"

// Random commands against a model in which a group is a plain set of addresses.
namespace tidegate::test {
namespace {

using Addresses = std::set<Address>;
using Model = std::map<std::string, Addresses>;

Addresses expand(std::string_view packed_members) {
  Addresses addresses;
  while (const auto member = take_member(packed_members)) {
    for (Uint128 value = member->base.value(); value <= member->last().value(); ++value) {
      addresses.insert(Address::of(member->base.family, value));
    }
  }
  return addresses;
}

bool model_patch(const wire::GroupPatch& patch, Addresses& group, Model& model) {
  const std::vector<Prefix> removed = unpack_members(patch.remove()).value();
  for (const Prefix& member : removed) {
    if (std::ranges::none_of(group, [&](const Address& address) { return member.contains(address); }))
      return false;
  }
  for (const Address& address : expand(patch.remove())) group.erase(address);
  for (const Address& address : expand(patch.move())) {
    for (auto& [name, other] : model) other.erase(address);
  }
  group.merge(expand(patch.add() + patch.move()));
  return true;
}

bool is_disjoint(const Model& model) {
  Addresses all;
  for (auto [name, addresses] : model) {
    all.merge(addresses);
    if (!addresses.empty()) return false;
  }
  return true;
}

std::optional<Model> model_after(const wire::GroupChanges& changes, Model model) {
  for (const wire::GroupChange& change : changes.changes()) {
    if (change.has_put()) {
      model[change.name()] = expand(change.put().members());
    } else if (!model.contains(change.name()) || !model_patch(change.patch(), model[change.name()], model)) {
      return std::nullopt;
    }
    if (change.erase()) model.erase(change.name());
  }
  return is_disjoint(model) ? std::optional(model) : std::nullopt;
}

// A replica, a second that is often restored from the first, and a server that follows the deltas.
class Run {
 public:
  explicit Run(std::uint64_t seed) : random_(seed) { restore_from(*machine_, twin_); }

  void step() {
    if (random_.below(25) == 0) restore_from(*machine_, twin_);
    if (!import_ && random_.below(4) == 0) start_import();
    if (import_ && random_.below(3) != 0) {
      step_import();
    } else {
      const wire::Command command = random_.command();
      const std::optional<Model> expected = model_after(command.groups(), model_);
      ASSERT_EQ(execute(command).code() == 0, expected.has_value());
      model_ = expected.value_or(model_);
    }
    check_groups();
    check_addresses();
  }

  int commits = 0;

 private:
  wire::CommandResult execute(const wire::Command& command) {
    wire::CommandResult result = machine_->execute(command);
    EXPECT_EQ(twin_.apply(command.SerializeAsString()), result.SerializeAsString());
    EXPECT_EQ(twin_.capture()->serialize(), machine_->capture()->serialize());
    wire::Delta delta;
    delta.ParseFromString(last_delta(*machine_).feed().deltas().deltas(0));
    ConfigUpdate on_server;
    server_.apply(delta, on_server);
    for (const auto& [id, limits] : limits_in(on_server, server_)) policed_[id] = limits;
    for (const auto& [id, limits] : limits_in(machine_->take_update(), *machine_)) allocated_[id] = limits;
    for (GroupId id = 1; id < machine_->view().groups.extent(); ++id) {
      const GroupPtr group = machine_->find(id);
      EXPECT_EQ(policed_[id], group ? group->limits : GroupLimits{});
      EXPECT_EQ(allocated_[id], policed_[id]);
    }
    return result;
  }

  // A step for each row, so that other changes fall between them.
  void start_import() {
    rows_ = random_.rows();
    mode_ = random_.below(3) == 0 ? ImportMode::kReplace : ImportMode::kMerge;
    wire::Command begin;
    begin.mutable_stage()->mutable_begin()->set_replace(mode_ == ImportMode::kReplace);
    wire::Command step;
    step.mutable_stage()->set_stage(execute(begin).version());
    import_.emplace();
    step.mutable_stage()->set_commit(true);
    import_->push_back(step);
    step.mutable_stage()->set_carry(true);
    import_->push_back(step);
    for (const ImportRow& row : rows_) {
      wire::GroupChange change = named(row.name);
      *change.mutable_put() = row.spec;
      *step.mutable_stage()->mutable_add() = batch({change}).groups();
      import_->push_back(step);
    }
  }

  void step_import() {
    const wire::Command command = import_->back();
    import_->pop_back();
    const bool accepted = execute(command).code() == 0;
    if (!accepted || import_->empty()) import_.reset();
    if (!accepted || !command.stage().commit()) return;
    ++commits;
    if (mode_ == ImportMode::kReplace) model_.clear();
    for (const ImportRow& row : rows_) model_[row.name] = expand(row.spec.members());
    ASSERT_TRUE(is_disjoint(model_));
  }

  void check_groups() {
    Model actual;
    std::map<std::string, GroupPtr> groups;
    for (const GroupPtr& group : machine_->list("", 100)) {
      actual[group->name] = expand(group->packed_members.bytes());
      groups[group->name] = group;
      ASSERT_EQ(server_.limits(group->id), group->limits);
      const GroupPtr& before = last_groups_[group->name];
      if (!before) continue;
      ASSERT_EQ(group->id, before->id);
      ASSERT_EQ(group->limits.serial, before->limits.serial);
      const bool changed = group->limits != before->limits || group->packed_members != before->packed_members;
      ASSERT_GE(group->version, before->version + (changed ? 1 : 0));
    }
    ASSERT_EQ(actual, model_);
    last_groups_ = groups;
  }

  void check_addresses() const {
    for (const Address& address : RandomChanges::addresses()) {
      const auto holder =
          std::ranges::find_if(model_, [&](const auto& group) { return group.second.contains(address); });
      const GroupPtr expected = holder == model_.end() ? nullptr : machine_->find(holder->first);
      ASSERT_EQ(machine_->find(address), expected);
      ASSERT_EQ(server_.addresses().find(address), expected ? expected->id : kNoGroup);
    }
  }

  RandomChanges random_;
  std::unique_ptr<ConfigMachine> machine_ = created_machine();
  ConfigMachine twin_;
  ServerTables server_{run_at_once};
  std::map<GroupId, GroupLimits> policed_;  // As the updates have it.
  std::map<GroupId, GroupLimits> allocated_;
  Model model_;
  std::map<std::string, GroupPtr> last_groups_;
  std::optional<std::vector<wire::Command>> import_;  // The steps left, the next one last.
  std::vector<ImportRow> rows_;
  ImportMode mode_ = ImportMode::kMerge;
};

TEST(ConfigModel, ReplicasAndServersAgreeWithIt) {
  int commits = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    test::Run run(seed);
    for (int step = 0; step < 400; ++step) {
      run.step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    commits += run.commits;
  }
  EXPECT_GT(commits, 100);
}

}  // namespace
}  // namespace tidegate::test
