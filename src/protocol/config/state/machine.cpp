#include "config/state/machine.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "config/events/change_events.h"
#include "config/state/mapped_members.h"
#include "config/state/stale_counts.h"
#include "config/state/state.h"
#include "wire/levels.h"
#include "wire/schema.h"

namespace tidegate {

struct PlannedCommand {
  wire::Command command;  // Once planned, it lacks its lists of groups.
  ChangePlan plan;
  std::uint64_t fingerprint = 0;
  absl::Status unknown;  // Not OK if its parts, once joined, are for a newer program.
};

namespace {

// Enough for a server to catch up after a pause of many seconds at the highest rate of change.
constexpr std::size_t kDeltaBudgetBytes = std::size_t{16} << 20U;

constexpr std::size_t kMaxLabelBytes = 256;  // Idempotency keys and actors.

// Of the forks in earlier releases' logs.
constexpr ConfigVersion kUntimedLeap = 1'000'000'000;

// A member that is planned for, or put in the index, in the units of StateMachine::Application::cost.
constexpr std::size_t kMemberCost = 3;

struct DecodedState final : consensus::StateMachine::Decoded {
  std::shared_ptr<ConfigState> state;
  DeltaLog deltas{kDeltaBudgetBytes};
};

// The steps before an import's last change nothing that a client can see, and may be repeated.
bool uses_key(const wire::Command& command) {
  return !command.idempotency_key().empty() && (!command.has_stage() || command.stage().commit());
}

// Equal for a command and its retry, which may have another time, level or stage.
std::uint64_t fingerprint(wire::Command command) {
  command.clear_unix_ms();
  command.clear_actor();
  command.clear_after_heavy_version();
  command.clear_announce();
  command.clear_least_serial();
  command.set_rules(std::min(command.rules(), newest_rules_at(kFirstLevel)));
  if (command.has_stage()) command.mutable_stage()->clear_stage();
  if (command.has_groups()) {
    for (wire::GroupChange& change : *command.mutable_groups()->mutable_changes()) change.clear_serial();
  }
  const std::string bytes = command.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

bool is_overtaken(const wire::Command& command, const ConfigState& state) {
  return command.has_after_heavy_version() && command.after_heavy_version() != state.last_heavy_version;
}

wire::CommandResult overtaken() {
  wire::CommandResult result = to_result(out_of_order("another large change came first"));
  result.set_overtaken(true);
  return result;
}

// Replicas that differ on a change of the fleet differ in its version.
std::uint64_t digest_of(const ConfigState& state) {
  return state.customers.live().digest() + state.fleet.version;
}

ChangePlanner planner_for(const ConfigState& state) {
  return state.customers.planner(state.fleet.region, state.version + 1);
}

// All the work that grows with the command, freeing it included.
void plan_command(const ConfigState& state, PlannedCommand& planned) {
  wire::Command& command = planned.command;
  drop_stale_counts(state.events, command);
  planned.plan = planner_for(state).plan(command);
  if (uses_key(command) && !command.key_names_call()) planned.fingerprint = fingerprint(command);
  if (state.fleet.region.level == kFirstLevel) return;  // ImportDoubts may have to spell the groups out.
  if (command.has_groups()) wire::GroupChanges().Swap(command.mutable_groups());
  if (command.stage().has_add()) wire::GroupChanges().Swap(command.mutable_stage()->mutable_add());
}

consensus::StateMachine::Application answer_with(wire::CommandResult result) {
  return {.finish = [result = std::move(result)] { return result.SerializeAsString(); }};
}

// The error is FailedPrecondition if the command is for a newer program.
absl::StatusOr<wire::Command> read_known_command(std::string_view bytes) {
  TIDEGATE_ASSIGN(wire::Command command, read_command(bytes));
  TIDEGATE_TRY(
      check_level_known("the region", std::max(command.raise_level(), command.create_region().level())));
  return command;
}

void fork(ConfigState& state, Effects& effects) {
  if (effects.unix_ms == 0) {
    effects.version += kUntimedLeap;
  } else {
    effects.version = consensus::leap(effects.version, consensus::kVersionStretch, effects.unix_ms);
    state.customers.leap_serials(effects.unix_ms);
  }
  state.fleet.leap_numbers(effects);
  effects.notes.push_back(
      {"", "resumed from a disk that may lack the last changes; servers load the groups anew"});
}

std::optional<Refusal> dispatch(const wire::Command& command, ChangePlan plan, ConfigState& state,
                                Effects& effects) {
  switch (command.body_case()) {
    case wire::Command::kCreateRegion:
      if (command.unix_ms() != 0 && state.version == 0) state.customers.begin_serials(command.unix_ms());
      return state.fleet.create(command.create_region(), effects);
    case wire::Command::kServer:
      return state.fleet.change(command.server(), effects);
    case wire::Command::kReplicas:
      return state.fleet.change(command.replicas(), effects);
    case wire::Command::kZone:
      return state.fleet.change(command.zone(), effects);
    case wire::Command::kRaiseLevel:
      if (auto refusal = state.fleet.raise_level(command.raise_level(), effects)) return refusal;
      append_pieces(std::move(plan.live.edit), effects.edits);
      append_pieces(std::move(plan.staged.edit), effects.edits);
      effects.live_weight = plan.live.weight;
      return std::nullopt;
    case wire::Command::kOutagePolicy:
      return state.fleet.set_outage_policy(outage_policy_from_wire(command.outage_policy()), effects);
    case wire::Command::kLimits:
      if (Rate{command.limits().min_cap()} > state.fleet.region.lowest_allowed_cap() &&
          state.customers.stage_progress().stage != 0)
        return Refusal{absl::StatusCode::kAborted, "min_cap", "it cannot rise during an import"};
      return state.fleet.change(command.limits(), state.customers.live(), effects);
    case wire::Command::kGroups:
      return state.customers.change(std::move(plan), effects);
    case wire::Command::kStage:
      return state.customers.step(command.stage(), std::move(plan), effects);
    case wire::Command::kFork:
      fork(state, effects);
      return std::nullopt;
    case wire::Command::kVerdict:
      return std::nullopt;
    case wire::Command::kPart:
    case wire::Command::kJoin:
    case wire::Command::kObservations:
    case wire::Command::BODY_NOT_SET:
      break;
  }
  return Refusal{.message = "this version does not know the command"};
}

// A refusal is remembered too: a late copy of a command must not succeed after its caller was told that it
// failed.
void remember(const PlannedCommand& planned, Effects& effects, History& history) {
  const wire::Command& command = planned.command;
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
  const bool goes_on = command.may_be_staged() && absl::IsResourceExhausted(to_status(effects.result));
  if (uses_key(command) && !goes_on) {
    entry.set_key(command.idempotency_key());
    entry.set_fingerprint(planned.fingerprint);
    *entry.mutable_result() = effects.result;
  }
  if (entry.has_record() || entry.has_result()) history.append(entry);
}

wire::CommandResult replayed(wire::CommandResult result) {
  result.set_replayed(true);
  return result;
}

wire::CommandResult replay(const PlannedCommand& planned, const wire::HistoryEntry& first) {
  if (!planned.command.key_names_call() && first.fingerprint() != planned.fingerprint) {
    return to_result({.field = "idempotency_key", .message = "it was already used for a different change"});
  }
  return replayed(first.result());
}

// Of a command that has succeeded. Every change but a step of an import is noted.
bool changed_nothing(const wire::Command& command, const Effects& effects) {
  return command.rules() >= wire::SIXTH_RULES && !command.has_stage() && effects.notes.empty();
}

void run(PlannedCommand& planned, ConfigState& state, Effects& effects) {
  const wire::Command& command = planned.command;
  if (const auto first = uses_key(command) ? state.history.find(command.idempotency_key()) : std::nullopt) {
    if (command.has_stage()) state.customers.discard_stage(command.stage().stage(), effects);
    effects.result = replay(planned, *first);
    return;
  }
  if (command.announce() && planned.plan.room) {
    *effects.delta.mutable_room() = *planned.plan.room;
    effects.result = overtaken();
    effects.result.set_announced(true);
    effects.result.set_version(effects.version);
    return;
  }
  if (const auto refusal = dispatch(command, std::move(planned.plan), state, effects)) {
    effects.result = to_result(*refusal);
  } else if (command.has_verdict()) {
    effects.result = command.verdict();
    if (effects.result.code() == 0 && changed_nothing(command, effects)) effects.result.set_unchanged(true);
  } else {
    effects.result.set_unchanged(changed_nothing(command, effects));
    const ConfigVersion standing = effects.unchanged_since != 0 ? effects.unchanged_since : state.version;
    effects.result.set_version(effects.result.unchanged() ? standing : effects.version);
    effects.result.set_answer(command.answer());
  }
  if (state.fleet.version == 0) return;
  for (const Effects::Note& note : effects.notes)
    state.events.add_change(effects.version, event_of(command, note));
  remember(planned, effects, state.history);
}

}  // namespace

ConfigMachine::ConfigMachine() : state_(std::make_shared<ConfigState>()), deltas_(kDeltaBudgetBytes) {}
ConfigMachine::~ConfigMachine() = default;

wire::CommandResult ConfigMachine::execute(const wire::Command& command) {
  if (is_overtaken(command, *state_)) return overtaken();
  state_->customers.settle(SIZE_MAX);
  PlannedCommand planned{command};
  plan_command(*state_, planned);
  wire::CommandResult result = enact(planned);
  state_->customers.settle(SIZE_MAX);
  return result;
}

wire::CommandResult ConfigMachine::enact(PlannedCommand& planned) {
  const wire::Command& command = planned.command;
  if (std::max(command.idempotency_key().size(), command.actor().size()) > kMaxLabelBytes) {
    return to_result({.field = command.actor().size() > kMaxLabelBytes ? "actor" : "idempotency_key",
                      .message = fmt::format("it is longer than {} bytes", kMaxLabelBytes)});
  }
  if (version() == 0 && !command.has_create_region()) {
    return to_result({.code = absl::StatusCode::kAborted, .message = "the region has not been created"});
  }
  if (command.has_observations()) {  // Servers have no use for these, so they take no version.
    if (wire::Observations report; report.ParseFromString(command.observations()))
      state_->events.add_observations(report, version(), region());
    return {};
  }
  Effects effects{
      .version = version() + 1, .unix_ms = command.unix_ms(), .rules = command.rules(), .update = update_};
  run(planned, *state_, effects);
  if (region_version() == 0) return effects.result;
  if ((effects.result.unchanged() || effects.result.replayed()) && changed_nothing(command, effects))
    return effects.result;
  if (region().level < kSecondLevel) import_doubts_.note(command, effects);
  state_->customers.expire_stage(effects);
  state_->uploads.expire(effects.unix_ms, region());
  state_->version = effects.version;
  digests_.add(version(), digest_of(*state_));
  effects.delta.set_version(effects.version);
  if (command.has_after_heavy_version() && effects.live_weight > kLightWeight)
    state_->last_heavy_version = effects.version;
  if (effects.version == deltas_.newest() + 1) {
    append_pieces(cut_delta(effects.delta), effects.edits);
    deltas_.append(std::move(effects.edits), effects.live_weight);
  } else {
    deltas_.reset(effects.version);
  }
  return effects.result;
}

std::string ConfigMachine::apply(std::string_view command) {
  state_->customers.settle(SIZE_MAX);
  const Application application = begin(command);
  if (application.prepare) application.prepare();
  std::string result = application.finish();
  state_->customers.settle(SIZE_MAX);
  return result;
}

ConfigMachine::Application ConfigMachine::begin(std::string_view command) {
  absl::StatusOr<wire::Command> read = read_known_command(command);
  if (absl::IsFailedPrecondition(read.status())) failure_.Update(read.status());
  if (!read.ok()) return answer_with(to_result({.message = message_of(read.status())}));
  const auto planned = std::make_shared<PlannedCommand>();
  planned->command = *std::move(read);
  if (is_overtaken(planned->command, *state_)) return answer_with(overtaken());
  if (planned->command.has_join()) return begin_joined(planned);
  if (planned->command.has_part()) {
    return {.finish = [this, planned] {
      state_->uploads.add(std::move(*planned->command.mutable_part()));
      return wire::CommandResult().SerializeAsString();
    }};
  }
  const std::size_t weight = planner_for(*state_).weigh(planned->command);
  Application application{.prepare = [planned, state = state_] { plan_command(*state, *planned); },
                          .finish =
                              [this, planned, weight] {
                                update_.heavy |= weight > kLightWeight;
                                return enact(*planned).SerializeAsString();
                              },
                          .cost = kMemberCost * std::min(weight, kLightWeight)};
  if (weight <= kLightWeight) std::exchange(application.prepare, nullptr)();
  return application;
}

ConfigMachine::Application ConfigMachine::begin_joined(const std::shared_ptr<PlannedCommand>& planned) {
  const wire::Upload upload = planned->command.join();
  std::vector<consensus::Blob> parts = state_->uploads.parts_of(upload);
  if (parts.empty()) {
    wire::CommandResult result = overtaken();
    result.set_lacks_parts(true);
    return answer_with(std::move(result));
  }
  const auto prepare = [planned, upload, parts = std::move(parts), state = state_] {
    const std::optional<std::string> bytes = join_command(upload, parts);
    if (!bytes) return;  // The joiner is then refused.
    absl::StatusOr<wire::Command> whole = read_known_command(*bytes);
    if (absl::IsFailedPrecondition(whole.status())) planned->unknown = whole.status();
    if (!whole.ok()) return;
    if (planned->command.has_after_heavy_version())
      whole->set_after_heavy_version(planned->command.after_heavy_version());
    whole->set_announce(planned->command.announce());
    planned->command = *std::move(whole);
    plan_command(*state, *planned);
  };
  const auto finish = [this, planned, upload] {
    failure_.Update(planned->unknown);
    if (!planned->unknown.ok()) return std::string();
    update_.heavy = true;
    const wire::CommandResult result = enact(*planned);
    if (!result.announced()) state_->uploads.erase(upload);
    return result.SerializeAsString();
  };
  return {prepare, finish, kMemberCost * kLightWeight};
}

bool ConfigMachine::settled() const { return state_->customers.settled(); }

std::size_t ConfigMachine::settle(std::size_t most) {
  return kMemberCost * state_->customers.settle(1 + most / kMemberCost);
}

bool ConfigMachine::is_heavy(const wire::Command& command) const {
  return planner_for(*state_).weigh(command) > kLightWeight;
}

std::unique_ptr<ConfigMachine::Image> ConfigMachine::capture() { return capture_state(*state_); }

absl::StatusOr<std::unique_ptr<ConfigMachine::Decoded>> ConfigMachine::decode(std::string_view bytes) const {
  TIDEGATE_TRY(check_all_known("ConfigImage", bytes));
  auto state = decode_state(bytes);
  if (!state.ok()) return state.status();
  TIDEGATE_TRY(check_level_known("it", (*state)->fleet.region.level));
  auto decoded = std::make_unique<DecodedState>();
  decoded->state = *std::move(state);
  return decoded;
}

void ConfigMachine::restore(Decoded& state) {
  auto& decoded = dynamic_cast<DecodedState&>(state);
  std::shared_ptr<ConfigState>& other = decoded.state;
  std::swap(deltas_, decoded.deltas);
  std::swap(state_, other);
  deltas_.reset(version());
  digests_ = {};
  digests_.add(version(), digest_of(*state_));
  update_.region_changed |= region() != other->fleet.region;
  const Catalog& before = other->customers.live();
  const Catalog& after = state_->customers.live();
  for (GroupId id = 1; id < std::max(before.extent(), after.extent()); ++id) {
    if (after.enforces_otherwise(id, before)) update_.mark_switched(id);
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
ConfigVersion ConfigMachine::last_heavy_version() const { return state_->last_heavy_version; }
std::size_t ConfigMachine::group_count() const { return state_->customers.live().group_count(); }
std::size_t ConfigMachine::member_count() const { return state_->customers.live().member_count(); }
GroupPtr ConfigMachine::find(std::string_view name) const { return state_->customers.live().find(name); }
GroupPtr ConfigMachine::find(GroupId id) const { return state_->customers.live().find(id); }

std::vector<GroupPtr> ConfigMachine::holders_of(const Prefix& prefix) const {
  return state_->customers.live().holders_of(prefix);
}

Prefix ConfigMachine::as_held(const Prefix& prefix) const {
  for (std::size_t rank = prefix.base.scope.rank(); rank < Scope::kRanks; ++rank) {
    const std::optional<Scope> scope = prefix.base.scope.at_rank(rank);
    if (scope && !holders_of(prefix.in(*scope)).empty()) return prefix.in(*scope);
  }
  return prefix;
}

bool ConfigMachine::has_members_on_networks() const {
  return state_->customers.live().has_members_on_networks();
}

std::vector<Prefix> ConfigMachine::on_networks(const Prefix& prefix) const {
  return state_->customers.live().on_networks(prefix);
}

GroupLimits ConfigMachine::limits(GroupId id) const { return state_->customers.live().outline(id).limits; }

GroupPtr ConfigMachine::find(const Address& address) const {
  const std::vector<GroupPtr> holders = holders_of(Prefix::single(address));
  return holders.empty() ? nullptr : holders.front();
}

std::vector<GroupPtr> ConfigMachine::list(std::string_view after, std::size_t limit) const {
  return state_->customers.live().list(after, limit);
}

std::optional<std::int64_t> ConfigMachine::next_end() const {
  const Catalog::Ends& ends = state_->customers.live().ends();
  return ends.empty() ? std::nullopt : std::optional(ends.begin()->first);
}

std::vector<GroupPtr> ConfigMachine::groups_due_by(std::int64_t unix_ms, std::size_t limit) const {
  std::vector<GroupPtr> groups;
  for (const auto& [until, id] : state_->customers.live().ends()) {
    if (until > unix_ms || groups.size() == limit) break;
    groups.push_back(find(id));
  }
  return groups;
}

bool ConfigMachine::needs_upgrade() const {
  return settled() && !state_->customers.live().with_mapped_members().empty();
}

wire::Command ConfigMachine::upgrade_command() const {
  wire::Command command;
  command.set_actor("tidegate");
  *command.mutable_groups() = unmap_some(state_->customers.live());
  return command;
}

HistoryPage ConfigMachine::history_page(const HistoryQuery& query) const {
  return state_->history.query(query);
}

const EventLog& ConfigMachine::events() const { return state_->events; }

std::optional<wire::CommandResult> ConfigMachine::result_under(std::string_view key) const {
  // Earlier releases spent an import's key on finding it too large for one command, and went on under this.
  std::optional<wire::HistoryEntry> first = state_->history.find(std::string(key) + '+');
  if (!first) first = state_->history.find(key);
  return first ? std::optional(replayed(first->result())) : std::nullopt;
}

StageProgress ConfigMachine::stage_progress() const { return state_->customers.stage_progress(); }

ConfigView ConfigMachine::view() const {
  return {version(),
          region(),
          state_->customers.live().slots().share(),
          state_->customers.share_staged(),
          state_->customers.departures().share(),
          state_->customers.last_serial(),
          state_->customers.first_serial(),
          import_doubts_.since_unix_ms(),
          state_->counts};
}

TablePlans ConfigMachine::table_plans() const {
  return {state_->customers.live().table_plan(), state_->customers.staged_plan()};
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
