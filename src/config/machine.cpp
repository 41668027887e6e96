#include "config/machine.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "base/status.h"
#include "config/mapped_members.h"
#include "config/state.h"

namespace tidegate {
namespace {

// Enough for a server to catch up after a pause of many seconds at the highest rate of change.
constexpr std::size_t kDeltaBudgetBytes = std::size_t{16} << 20U;

constexpr std::size_t kMaxLabelBytes = 256;  // Idempotency keys and actors.

// Over two days of changes at the highest rate.
constexpr ConfigVersion kForkLeap = 1'000'000'000;

struct DecodedState final : consensus::StateMachine::Decoded {
  std::unique_ptr<ConfigState> state;
  DeltaLog deltas{kDeltaBudgetBytes};
};

// The steps before an import's last change nothing that a client can see, and may be repeated.
bool uses_key(const wire::Command& command) {
  return !command.idempotency_key().empty() && (!command.has_stage() || command.stage().commit());
}

// Equal for a command and its retry, which may carry another time or belong to another stage.
std::uint64_t fingerprint(wire::Command command) {
  command.clear_unix_ms();
  command.clear_actor();
  if (command.has_stage()) command.mutable_stage()->clear_stage();
  const std::string bytes = command.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::optional<Refusal> dispatch(const wire::Command& command, ConfigState& state, Effects& effects) {
  const Rate min_cap = state.fleet.region.min_cap;
  switch (command.body_case()) {
    case wire::Command::kCreateRegion:
      return state.fleet.create(command.create_region(), effects);
    case wire::Command::kServer:
      return state.fleet.change(command.server(), effects);
    case wire::Command::kReplicas:
      return state.fleet.change(command.replicas(), effects);
    case wire::Command::kGroups:
      return state.customers.change(command.groups(), min_cap, effects);
    case wire::Command::kStage:
      return state.customers.step(command.stage(), min_cap, effects);
    case wire::Command::kFork:
      effects.version += kForkLeap;
      effects.notes.push_back(
          {"", "resumed from a disk that may lack the last changes; servers load the groups anew"});
      return std::nullopt;
    case wire::Command::BODY_NOT_SET:
      break;
  }
  return Refusal{.message = "this version does not know the command"};
}

// A refusal is remembered too: a late copy of a command must not succeed after its caller was told that it
// failed.
void remember(const wire::Command& command, Effects& effects, History& history) {
  wire::HistoryEntry entry;
  for (Effects::Note& note : effects.notes) {
    if (entry.has_record()) history.append(entry);
    wire::ChangeRecord& record = *entry.mutable_record();
    record.set_version(effects.version);
    record.set_unix_ms(command.unix_ms());
    record.set_actor(command.actor());
    record.set_group(std::move(note.group));
    record.set_summary(std::move(note.summary));
    record.set_any_group(note.any_group);
  }
  if (uses_key(command)) {
    entry.set_key(command.idempotency_key());
    entry.set_fingerprint(fingerprint(command));
    *entry.mutable_result() = effects.result;
  }
  if (entry.has_record() || entry.has_result()) history.append(entry);
}

wire::CommandResult replay(const wire::Command& command, const wire::HistoryEntry& first) {
  if (first.fingerprint() != fingerprint(command)) {
    return to_result({.field = "idempotency_key", .message = "it was already used for a different change"});
  }
  wire::CommandResult result = first.result();
  result.set_replayed(true);
  return result;
}

void run(const wire::Command& command, ConfigState& state, Effects& effects) {
  if (const auto first = uses_key(command) ? state.history.find(command.idempotency_key()) : std::nullopt) {
    if (command.has_stage()) state.customers.discard_stage(command.stage().stage(), effects);
    effects.result = replay(command, *first);
    return;
  }
  if (const auto refusal = dispatch(command, state, effects)) {
    effects.result = to_result(*refusal);
  } else {
    effects.result.set_version(effects.version);
  }
  if (state.fleet.version != 0) remember(command, effects, state.history);
}

}  // namespace

ConfigMachine::ConfigMachine() : state_(std::make_unique<ConfigState>()), deltas_(kDeltaBudgetBytes) {}
ConfigMachine::~ConfigMachine() = default;

wire::CommandResult ConfigMachine::execute(const wire::Command& command) {
  if (std::max(command.idempotency_key().size(), command.actor().size()) > kMaxLabelBytes) {
    return to_result({.field = command.actor().size() > kMaxLabelBytes ? "actor" : "idempotency_key",
                      .message = fmt::format("it is longer than {} bytes", kMaxLabelBytes)});
  }
  if (version() == 0 && !command.has_create_region()) {
    return to_result({.code = absl::StatusCode::kAborted, .message = "the region has not been created"});
  }
  Effects effects{.version = version() + 1, .unix_ms = command.unix_ms(), .update = update_};
  run(command, *state_, effects);
  if (region_version() == 0) return effects.result;
  state_->customers.expire_stage(effects);
  state_->version = effects.version;
  effects.delta.set_version(effects.version);
  if (effects.version == deltas_.newest() + 1) {
    deltas_.append(effects.delta.SerializeAsString());
  } else {
    deltas_.reset(effects.version);
  }
  return effects.result;
}

std::string ConfigMachine::apply(std::string_view command) {
  wire::Command parsed;
  if (command.size() > INT_MAX || !parsed.ParseFromArray(command.data(), static_cast<int>(command.size()))) {
    return to_result({.message = "the command is malformed"}).SerializeAsString();
  }
  return execute(parsed).SerializeAsString();
}

std::unique_ptr<ConfigMachine::Image> ConfigMachine::capture() { return capture_state(*state_); }

absl::StatusOr<std::unique_ptr<ConfigMachine::Decoded>> ConfigMachine::decode(std::string_view bytes) const {
  auto state = decode_state(bytes);
  if (!state.ok()) return state.status();
  auto decoded = std::make_unique<DecodedState>();
  decoded->state = *std::move(state);
  return decoded;
}

void ConfigMachine::restore(Decoded& state) {
  auto& decoded = dynamic_cast<DecodedState&>(state);
  std::unique_ptr<ConfigState>& other = decoded.state;
  std::swap(deltas_, decoded.deltas);
  std::swap(state_, other);
  deltas_.reset(version());
  update_.region_changed |= region() != other->fleet.region;
  const Catalog& before = other->customers.live();
  const Catalog& after = state_->customers.live();
  for (GroupId id = 1; id < std::max(before.slots().extent(), after.slots().extent()); ++id) {
    if (before.outline(id).limits != after.outline(id).limits) update_.mark_switched(id);
  }
}

std::string ConfigMachine::finish_replica_change() const {
  wire::Command command;
  command.set_actor("tidegate");
  *command.mutable_replicas()->mutable_replicas() = to_spec(region()).next_replicas();
  command.mutable_replicas()->set_if_region_version(region_version());
  return command.SerializeAsString();
}

const Region& ConfigMachine::region() const { return state_->fleet.region; }
ConfigVersion ConfigMachine::version() const { return state_->version; }
ConfigVersion ConfigMachine::region_version() const { return state_->fleet.version; }
std::size_t ConfigMachine::group_count() const { return state_->customers.live().group_count(); }
std::size_t ConfigMachine::member_count() const { return state_->customers.live().member_count(); }
GroupPtr ConfigMachine::find(std::string_view name) const { return state_->customers.live().find(name); }
GroupPtr ConfigMachine::find(GroupId id) const { return state_->customers.live().find(id); }

std::vector<GroupPtr> ConfigMachine::holders_of(const Prefix& prefix) const {
  std::vector<GroupPtr> holders;
  for (const MemberIndex::Entry& entry : state_->customers.live().index().overlapping(prefix, 1000)) {
    const GroupPtr group = find(entry.group);
    if (holders.empty() || (holders.size() == 1 && holders[0] != group)) holders.push_back(group);
  }
  return holders;
}

GroupLimits ConfigMachine::limits(GroupId id) const { return state_->customers.live().outline(id).limits; }

GroupPtr ConfigMachine::find(const Address& address) const {
  const auto entries = state_->customers.live().index().overlapping(Prefix::single(address), 1);
  return entries.empty() ? nullptr : find(entries.front().group);
}

std::vector<GroupPtr> ConfigMachine::list(std::string_view after, std::size_t limit) const {
  return state_->customers.live().list(after, limit);
}

bool ConfigMachine::needs_upgrade() const { return !state_->customers.live().with_mapped_members().empty(); }

wire::Command ConfigMachine::upgrade_command() const {
  wire::Command command;
  command.set_actor("tidegate");
  *command.mutable_groups() = unmap_some(state_->customers.live());
  return command;
}

std::vector<wire::ChangeRecord> ConfigMachine::history(const HistoryQuery& query) const {
  return state_->history.query(query);
}

ConfigView ConfigMachine::view() const {
  return {version(), region(), state_->customers.live().slots().share(), state_->customers.share_staged()};
}

TablePlans ConfigMachine::table_plans() const {
  return {state_->customers.live().index().census().plan(), state_->customers.staged_plan()};
}

ConfigUpdate ConfigMachine::take_update() { return std::exchange(update_, {}); }

wire::Command create_region_command(const Region& region) {
  wire::Command command;
  command.set_actor("tidegate");
  *command.mutable_create_region() = to_spec(region);
  return command;
}

wire::Command fork_command() {
  wire::Command command;
  command.set_actor("tidegate");
  command.set_fork(true);
  return command;
}

absl::StatusOr<ConfigView> read_image(std::string_view bytes) {
  ConfigMachine machine;
  TIDEGATE_ASSIGN(const auto decoded, machine.decode(bytes));
  machine.restore(*decoded);
  const ConfigVersion version = machine.version();
  while (machine.needs_upgrade()) TIDEGATE_TRY(to_status(machine.execute(machine.upgrade_command())));
  ConfigView view = machine.view();
  view.version = version;
  return view;
}

}  // namespace tidegate
