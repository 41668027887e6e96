#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "base/group.h"
#include "config/boxed.h"
#include "wire/config.pb.h"

// A plan is what a customer was sold. Only allocators know it: servers get the limits in force, which
// limits_in_force() makes of the plan and its passing states. See journal/plans.md.
namespace tidegate {

enum class QuotaDirection : std::uint8_t { kBoth, kIngress, kEgress };

struct GroupPlan {
  Rate ingress_cap;
  Rate egress_cap;
  Mode mode = Mode::kStrict;
  bool shadow = false;
  bool is_protected = false;  // From deletion.

  // See config/quota.h.
  QuotaDirection quota_direction = QuotaDirection::kBoth;
  std::uint64_t quota = 0;  // Bytes a month.
  Rate over_quota;          // The cap of those directions after them.
  std::string quota_pool;   // Groups that name the same one add up their quotas, and their bytes.

  bool operator==(const GroupPlan&) const = default;
  [[nodiscard]] std::array<Rate, 2> caps() const { return {ingress_cap, egress_cap}; }
  [[nodiscard]] bool has_quota() const { return quota != 0 || !quota_pool.empty(); }
};

// The fields of a plan that a call, a row or a command states.
struct PlanEdit {
  std::optional<Rate> ingress_cap;
  std::optional<Rate> egress_cap;
  std::optional<Mode> mode;
  std::optional<bool> shadow;
  std::optional<bool> is_protected;
  std::optional<QuotaDirection> quota_direction;
  std::optional<std::uint64_t> quota;
  std::optional<Rate> over_quota;
  std::optional<std::string> quota_pool;
};

// Higher caps for a while.
struct Boost {
  std::array<Rate, 2> caps;        // By Direction. Zero where the plan's cap stays.
  std::int64_t until_unix_ms = 0;  // Zero if there is no boost.

  bool operator==(const Boost&) const = default;
  explicit operator bool() const { return until_unix_ms != 0; }
};

// What befalls a plan for a while, and leaves it as it was sold. Only saved commands change these, so every
// replica derives the same limits without a clock. A new plan or an import leaves them alone.
struct PassingStates {
  Boost boost;
  bool is_suspended = false;
  Boxed<wire::QuotaMonth> month;

  bool operator==(const PassingStates&) const = default;
};

// Without a serial. A boost lowers no cap and lifts no block. A quota wins over a boost, and a
// suspension over everything.
[[nodiscard]] GroupLimits limits_in_force(const GroupPlan& plan, const PassingStates& passing);

[[nodiscard]] Boost boost_of(const wire::BoostSpec& spec);
[[nodiscard]] wire::BoostSpec to_spec(const Boost& boost);
[[nodiscard]] PassingStates passing_of(const wire::PassingSpec& spec);
[[nodiscard]] wire::PassingSpec to_spec(const PassingStates& passing);

[[nodiscard]] Mode mode_of(const auto& message) {
  if (message.exempt()) return Mode::kExempt;
  return message.loose() ? Mode::kLoose : Mode::kStrict;
}

void write_mode(Mode mode, auto& message) {
  message.set_loose(mode == Mode::kLoose);
  message.set_exempt(mode == Mode::kExempt);
}

enum class Presence : std::uint8_t {
  kRequired,  // Of a whole group in JSON.
  kOptional,
  kRare,  // A whole group leaves it out unless it is set. The word `none` unsets it.
};

// A row of kPlanFields. Its messages are GroupSpec, GroupPatch and GroupEvent.Settings, whose fields have the
// same names.
template <typename Member, typename IsStated, typename Read, typename Write>
struct PlanField {
  const char* name;  // In JSON and CSV.
  Presence presence;
  Member in;  // Finds it in a GroupPlan, a PlanEdit, or anything with the same members.
  IsStated is_stated;
  Read read;
  Write write;
};

// NOLINTBEGIN(bugprone-macro-parentheses,cppcoreguidelines-macro-usage): the arguments are names.
#define TIDEGATE_PLAN_FIELD(name, presence, member, marker, read, write)                          \
  PlanField {                                                                                     \
    name, Presence::presence, [](auto& plan) -> auto& { return plan.member; },                    \
        [](const auto& message) {                                                                 \
          if constexpr (requires { message.has_##marker(); }) {                                   \
            return message.has_##marker();                                                        \
          } else {                                                                                \
            return true;                                                                          \
          }                                                                                       \
        },                                                                                        \
        [](const auto& message) { return read; }, [](const auto& value, auto& message) { write; } \
  }
#define TIDEGATE_CAP_FIELD(member, presence)                                     \
  TIDEGATE_PLAN_FIELD(#member, presence, member, member, Rate{message.member()}, \
                      message.set_##member(value.bits_per_second))
#define TIDEGATE_PLAIN_FIELD(name, presence, member) \
  TIDEGATE_PLAN_FIELD(name, presence, member, member, message.member(), message.set_##member(value))
// NOLINTEND(bugprone-macro-parentheses,cppcoreguidelines-macro-usage)

// JSON, CSV, commands, events and backups all go by this table, and by the type of each field.
inline constexpr std::tuple kPlanFields{
    TIDEGATE_PLAN_FIELD("mode", kOptional, mode, loose, mode_of(message), write_mode(value, message)),
    TIDEGATE_PLAIN_FIELD("shadow", kOptional, shadow),
    TIDEGATE_CAP_FIELD(ingress_cap, kRequired),
    TIDEGATE_CAP_FIELD(egress_cap, kRequired),
    TIDEGATE_PLAIN_FIELD("protected", kOptional, is_protected),
    TIDEGATE_PLAIN_FIELD("quota", kRare, quota),
    TIDEGATE_CAP_FIELD(over_quota, kRare),
    TIDEGATE_PLAN_FIELD("quota_direction", kRare, quota_direction, quota_direction,
                        static_cast<QuotaDirection>(message.quota_direction() % 3),
                        message.set_quota_direction(static_cast<std::uint32_t>(value))),
    TIDEGATE_PLAIN_FIELD("quota_pool", kRare, quota_pool),
};

#undef TIDEGATE_PLAIN_FIELD
#undef TIDEGATE_CAP_FIELD
#undef TIDEGATE_PLAN_FIELD

// Calls `visit(field, value...)` for each field, with its value in each of the plans or edits.
void for_each_plan_field(const auto& visit, auto&... plans) {
  const auto visit_one = [&](const auto& field) { visit(field, field.in(plans)...); };
  std::apply([&](const auto&... fields) { (visit_one(fields), ...); }, kPlanFields);
}

// Gives a plan or an edit the fields that `edit` states.
void apply_edit(const auto& edit, auto& plan) {
  for_each_plan_field(
      [](const auto&, const auto& stated, auto& value) {
        if (stated) value = *stated;  // NOLINT(bugprone-optional-value-conversion): or a plan.
      },
      edit, plan);
}

// The same for a plan. The terms of a quota go with it, unless the edit states them.
void amend(const PlanEdit& edit, GroupPlan& plan);

// Whether it is a rare field that is not set.
template <typename Value>
[[nodiscard]] bool is_unset(const auto& field, const Value& value) {
  return field.presence == Presence::kRare && value == Value{};
}

// All of it, but protection and the rare fields only if they are set.
[[nodiscard]] PlanEdit edit_of(const GroupPlan& plan);

[[nodiscard]] PlanEdit edit_in(const auto& message) {
  PlanEdit edit;
  const auto read = [&](const auto& field, auto& value) {
    if (field.is_stated(message)) value = field.read(message);
  };
  for_each_plan_field(read, edit);
  return edit;
}

void write_edit(const auto& edit, auto& message) {
  const auto write = [&](const auto& field, const auto& value) {
    if (value) field.write(*value, message);
  };
  for_each_plan_field(write, edit);
  if constexpr (requires { message.may_be_unlimited(); })
    message.set_may_be_unlimited(edit.ingress_cap == kUnlimited || edit.egress_cap == kUnlimited);
}

}  // namespace tidegate
