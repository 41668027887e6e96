#include "client/group_json.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <stdexcept>

#include "base/excerpt.h"
#include "base/status.h"
#include "base/units.h"
#include "client/words.h"
#include "config/group.h"
#include "config/quota.h"
#include "config/state/passing.h"

namespace tidegate {
namespace {

constexpr std::size_t kMaxFields = 256;
constexpr int kMaxDepth = 16;
constexpr std::size_t kMaxNested = 10'000;  // Objects, lists and their contents where no call takes any.

absl::Status wrong_type(std::string_view wanted, const Json& value) {
  return absl::InvalidArgumentError(fmt::format("must be {}, not {}", wanted, excerpt(value.dump())));
}

// Each type of a plan's fields, from and to JSON.
absl::StatusOr<Rate> read_as(Rate /*type*/, const Json& value) { return read_cap(value); }

absl::StatusOr<Mode> read_as(Mode /*type*/, const Json& value) {
  return value.is_string() ? parse_mode(value.get_ref<const std::string&>())
                           : wrong_type("strict, loose or exempt", value);
}

absl::StatusOr<bool> read_as(bool /*type*/, const Json& value) {
  if (!value.is_boolean()) return wrong_type("true or false", value);
  return value.get<bool>();
}

absl::StatusOr<QuotaDirection> read_as(QuotaDirection /*type*/, const Json& value) {
  return value.is_string() ? parse_quota_direction(value.get_ref<const std::string&>())
                           : wrong_type("both, ingress or egress", value);
}

absl::StatusOr<std::string> read_as(const std::string& /*type*/, const Json& value) {
  return value.is_string() ? parse_pool(value.get_ref<const std::string&>())
                           : wrong_type("a name in quotes", value);
}

// A string, or the digits of a whole number such as 2e8.
std::optional<std::string> text_of_amount(const Json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (value.is_number_unsigned()) return value.dump();
  const double number = value.is_number_float() ? value.get<double>() : -1;
  if (number < 0 || number >= 0x1p53 || std::trunc(number) != number) return std::nullopt;
  return std::to_string(static_cast<std::uint64_t>(number));
}

absl::StatusOr<std::uint64_t> read_bytes(const Json& value,
                                         absl::StatusOr<std::uint64_t> (*parse)(std::string_view)) {
  const std::optional<std::string> text = text_of_amount(value);
  return text ? parse(*text) : wrong_type(R"(a whole number of bytes, or a volume such as "20TB")", value);
}

absl::StatusOr<std::uint64_t> read_as(std::uint64_t /*type*/, const Json& value) {
  return read_bytes(value, parse_quota);
}

Json json_of(Rate cap) { return cap_json(cap); }
Json json_of(Mode mode) { return to_string(mode); }
Json json_of(QuotaDirection direction) { return to_string(direction); }
Json json_of(const auto& plain) { return plain; }

Json plan_json(const auto& edit, bool is_whole = true) {
  Json json = Json::object();
  const auto write = [&](const auto& field, const auto& value) {
    if (value && !is_unset(field, *value)) json[field.name] = json_of(*value);
    if (value && is_unset(field, *value) && !is_whole) json[field.name] = "none";
  };
  for_each_plan_field(write, edit);
  return json;
}

absl::StatusOr<std::vector<Prefix>> read_members(const Json& value) {
  if (!value.is_array()) return wrong_type("a list of addresses and prefixes", value);
  std::vector<Prefix> members;
  for (const Json& item : value) {
    const auto member = item.is_string() ? parse_member(item.get_ref<const std::string&>())
                                         : wrong_type("addresses and prefixes in quotes", item);
    if (!member.ok()) return member.status();
    members.push_back(*member);
  }
  return members;
}

Json to_json(const std::vector<Prefix>& members) {
  Json list = Json::array();
  for (const Prefix& member : members) list.push_back(to_string(member));
  return list;
}

// Reads an object's fields, and keeps the first error.
class FieldReader {
 public:
  explicit FieldReader(const Json& object) : object_(object) {}

  void optional(const char* field, auto& into, auto read) {
    known_.emplace_back(field);
    if (!object_.contains(field)) return;
    auto value = read(object_[field]);
    if (value.ok()) {
      into = *std::move(value);
    } else {
      status_.Update(in_context(field, value.status()));
    }
  }

  void required(const char* field, auto& into, auto read) {
    if (!object_.contains(field))
      status_.Update(in_context(field, absl::InvalidArgumentError("is required")));
    optional(field, into, read);
  }

  void plan(auto& edit, bool is_whole) {
    const auto read_field = [&]<typename Value>(const auto& field, std::optional<Value>& into) {
      const auto read = [&field](const Json& value) {
        const bool unsets = field.presence == Presence::kRare && value.is_string() &&
                            is_none(value.get_ref<const std::string&>());
        return unsets ? Value{} : read_as(Value{}, value);
      };
      const bool is_required = is_whole && field.presence == Presence::kRequired;
      is_required ? required(field.name, into, read) : optional(field.name, into, read);
    };
    for_each_plan_field(read_field, edit);
  }

  // A misspelt field must not pass for an absent one.
  [[nodiscard]] absl::Status finish(std::initializer_list<std::string_view> ignored = {}) const {
    for (const auto& [field, value] : object_.items()) {
      if (std::ranges::count(known_, field) + std::ranges::count(ignored, field) > 0) continue;
      return absl::InvalidArgumentError(
          fmt::format("{}: no such field; this call takes {}{}", excerpt(field), fmt::join(known_, ", "),
                      status_.ok() ? "" : "; " + std::string(status_.message())));
    }
    return status_;
  }

 private:
  const Json& object_;
  std::vector<std::string_view> known_;
  absl::Status status_;
};

absl::StatusOr<Prefix> read_member(const Json& value) {
  return value.is_string() ? parse_member(value.get_ref<const std::string&>())
                           : wrong_type("an address or a prefix in quotes", value);
}

absl::StatusOr<Rate> read_ceiling_cap(const Json& value) {
  TIDEGATE_ASSIGN(const Rate cap, read_cap(value));
  if (cap == Rate{}) return wrong_type("at least the region's minimum cap", value);
  return cap;
}

// A list of members, each with an `ingress_NOUN`, an `egress_NOUN` or both. One that is not named is
// `unnamed`.
template <typename Entry>
absl::StatusOr<std::vector<Entry>> read_member_rates(const Json& value, std::string_view noun,
                                                     absl::StatusOr<Rate> (*read_rate)(const Json&),
                                                     Rate unnamed) {
  const std::array names{fmt::format("ingress_{}", noun), fmt::format("egress_{}", noun)};
  const std::string wanted =
      fmt::format("a list of objects, each with a member and an {}, an {} or both", names[0], names[1]);
  if (!value.is_array()) return wrong_type(wanted, value);
  std::vector<Entry> entries;
  for (const Json& item : value) {
    if (!item.is_object() || item.size() < 2) return wrong_type(wanted, item);
    auto& [member, rates] = entries.emplace_back(Entry{{}, {unnamed, unnamed}});
    FieldReader reader(item);
    reader.required("member", member, read_member);
    for (std::size_t i = 0; i < names.size(); ++i) reader.optional(names[i].c_str(), rates[i], read_rate);
    TIDEGATE_TRY(reader.finish());
  }
  return entries;
}

absl::StatusOr<std::vector<Ceiling>> read_ceilings(Rate unnamed, const Json& value) {
  return read_member_rates<Ceiling>(value, "cap", read_ceiling_cap, unnamed);
}

Json to_json(const std::vector<Ceiling>& ceilings) {
  Json list = Json::array();
  for (const Ceiling& ceiling : ceilings) list.push_back(tidegate::to_json(ceiling));
  return list;
}

absl::StatusOr<Rate> read_minimum_rate(const Json& value) {
  TIDEGATE_ASSIGN(const Rate rate, read_cap(value));
  if (rate == Rate{}) return wrong_type("at least " + to_string(kLowestMinimum), value);
  return rate;
}

absl::StatusOr<std::vector<Minimum>> read_minimums(const Json& value) {
  return read_member_rates<Minimum>(value, "rate", read_minimum_rate, {});
}

Json to_json(const std::vector<Minimum>& minimums) {
  Json list = Json::array();
  for (const Minimum& minimum : minimums) list.push_back(tidegate::to_json(minimum));
  return list;
}

absl::StatusOr<Rate> read_boost_cap(const Json& value) {
  TIDEGATE_ASSIGN(const Rate cap, read_cap(value));
  if (cap == Rate{} || cap == kBlocked) return wrong_type("higher than the plan's cap", value);
  return cap;
}

absl::StatusOr<std::chrono::seconds> read_length(const Json& value) {
  const auto length = value.is_string() ? parse_length(value.get_ref<const std::string&>()) : std::nullopt;
  if (length && *length >= std::chrono::seconds{1} && *length <= std::chrono::days{366}) return *length;
  return wrong_type(R"(from "1s" to "366d", such as "90m", "6h" or "7d")", value);
}

// Refuses a body while it is parsed, by throwing.
class BodyGuard {
 public:
  [[nodiscard]] const std::string& field() const { return field_; }

  void see(int depth, Json::parse_event_t event, const Json& parsed) {
    using enum Json::parse_event_t;
    const bool opens = event == object_start || event == array_start;
    const bool opens_item = list_ != &members_ && depth == 2 && event == object_start;
    const bool is_nested = opens && depth > 0 && !opens_item && (depth > 1 || event == object_start);
    if (depth > kMaxDepth || ((is_nested || depth > (list_ == &members_ ? 2 : 3)) && ++nested_ > kMaxNested))
      throw std::invalid_argument(field_ + ": is nested too deeply");
    if (depth == 2 && (opens || event == value) && ++list_->count > list_->most)
      throw std::length_error(
          fmt::format("{}: a call takes at most {} {}", field_, list_->most, list_->name));
    if (event == object_start) fields_.at(depth + 1).clear();
    if (event != key) return;
    const auto& name = parsed.get_ref<const std::string&>();
    if (depth == 1) {
      field_ = excerpt(name);
      list_ = &members_;
      if (name == "ceilings" || name == "set_ceilings") list_ = &ceilings_;
      if (name == "minimums" || name == "set_minimums") list_ = &minimums_;
    }
    std::set<std::string>& seen = fields_.at(depth);
    if (!seen.insert(excerpt(name)).second) throw std::invalid_argument(excerpt(name) + ": is given twice");
    if (seen.size() > kMaxFields) throw std::invalid_argument("body: has too many fields");
  }

 private:
  struct Tally {
    const char* name;
    std::size_t most;
    std::size_t count = 0;
  };

  std::string field_ = "body";
  std::array<std::set<std::string>, kMaxDepth + 2> fields_;  // Of the object that is open at each depth.
  std::size_t nested_ = 0;
  Tally members_{"members", kMaxGroupMembers};
  Tally ceilings_{"ceilings", kMaxGroupCeilings};
  Tally minimums_{"minimums", kMaxGroupMinimums};
  Tally* list_ = &members_;  // Of the present field.
};

}  // namespace

absl::StatusOr<Rate> read_cap(const Json& value) {
  if (const std::optional<std::string> text = text_of_amount(value)) return parse_cap(*text);
  return wrong_type(R"(a whole number of bits a second, a rate such as "200Mbps", "unlimited" or "blocked")",
                    value);
}

absl::StatusOr<Json> parse_json_object(std::string_view text) {
  BodyGuard guard;
  try {
    Json json = Json::parse(text, [&](int depth, Json::parse_event_t event, const Json& value) {
      guard.see(depth, event, value);
      return true;
    });
    if (!json.is_object()) return absl::InvalidArgumentError("body: must be a JSON object");
    return json;
  } catch (const Json::parse_error& error) {
    return absl::InvalidArgumentError(fmt::format("body: is not valid JSON at byte {}", error.byte));
  } catch (const Json::exception&) {
    return absl::InvalidArgumentError(guard.field() + ": holds a number that is out of range");
  } catch (const std::length_error& error) {
    return absl::OutOfRangeError(error.what());
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

Json cap_json(Rate cap) {
  return cap == kUnlimited || cap == kBlocked ? Json(to_string(cap)) : Json(cap.bits_per_second);
}

std::string to_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Json to_json(const Ceiling& ceiling) {
  Json json{{"member", to_string(ceiling.member)}};
  if (ceiling.caps[0] != Rate{}) json["ingress_cap"] = cap_json(ceiling.caps[0]);
  if (ceiling.caps[1] != Rate{}) json["egress_cap"] = cap_json(ceiling.caps[1]);
  return json;
}

Json to_json(const Minimum& minimum) {
  Json json{{"member", to_string(minimum.member)}};
  if (minimum.rates[0] != Rate{}) json["ingress_rate"] = cap_json(minimum.rates[0]);
  if (minimum.rates[1] != Rate{}) json["egress_rate"] = cap_json(minimum.rates[1]);
  return json;
}

Json to_json(const PlanEdit& plan) { return plan_json(plan); }

Json to_json(const GroupDefinition& group) {
  Json json{{"name", group.name}};
  json.update(plan_json(group.plan()));
  json["members"] = to_json(group.members);
  if (!group.ceilings.empty()) json["ceilings"] = to_json(group.ceilings);
  if (!group.minimums.empty()) json["minimums"] = to_json(group.minimums);
  return json;
}

Json to_json(const GroupEdit& edit) {
  Json json = plan_json(edit, /*is_whole=*/false);
  if (!edit.add.empty()) json["add_members"] = to_json(edit.add);
  if (!edit.remove.empty()) json["remove_members"] = to_json(edit.remove);
  if (!edit.move.empty()) json["move_members"] = to_json(edit.move);
  if (!edit.remove_ceilings.empty()) json["remove_ceilings"] = to_json(edit.remove_ceilings);
  if (!edit.set_ceilings.empty()) json["set_ceilings"] = to_json(edit.set_ceilings);
  if (!edit.remove_minimums.empty()) json["remove_minimums"] = to_json(edit.remove_minimums);
  if (!edit.set_minimums.empty()) json["set_minimums"] = to_json(edit.set_minimums);
  return json;
}

Json time_json(std::int64_t unix_ms) {
  if (unix_ms == 0) return nullptr;
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_ms / 1000), unix_ms % 1000);
}

void add_in_force(const GroupPlan& plan, const PassingStates& passing, Json& group) {
  const GroupLimits limits = limits_in_force(plan, passing);
  std::vector<std::string> words;
  describe_passing({}, passing, words);
  const bool is_over = quota_use(plan, *passing.month).is_over();
  if (is_over)
    words.push_back(
        fmt::format("over its quota until {:%F}", fmt::gmtime(passing.month->until_unix_ms() / 1000)));
  if (words.empty()) return;
  Json& json = group["in_force"] = {{"ingress_cap", cap_json(limits.caps[0])},
                                    {"egress_cap", cap_json(limits.caps[1])},
                                    {"suspended", passing.is_suspended},
                                    {"boost", nullptr},
                                    {"summary", fmt::to_string(fmt::join(words, "; "))}};
  if (plan.has_quota()) json["quota_reached"] = is_over;
  if (passing.month->extra() != 0) json["top_up"] = passing.month->extra();
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    if (const Rate cap = passing.boost.caps.at(static_cast<std::size_t>(direction)); cap != Rate{})
      json["boost"][cap_field(direction)] = cap_json(cap);
  }
  if (passing.boost) json["boost"]["until"] = time_json(passing.boost.until_unix_ms);
}

GroupPlan plan_in(const Json& group) {
  PlanEdit edit;
  FieldReader(group).plan(edit, /*is_whole=*/false);
  GroupPlan plan;
  apply_edit(edit, plan);
  return plan;
}

absl::StatusOr<Boost> boost_from_json(const Json& object) {
  Boost boost;
  std::chrono::seconds length{};
  FieldReader reader(object);
  reader.optional("ingress_cap", boost.caps[0], read_boost_cap);
  reader.optional("egress_cap", boost.caps[1], read_boost_cap);
  reader.required("for", length, read_length);
  TIDEGATE_TRY(reader.finish());
  if (std::ranges::max(boost.caps) == Rate{})
    return absl::InvalidArgumentError("body: needs an ingress_cap, an egress_cap or both");
  boost.until_unix_ms = std::chrono::milliseconds(length).count();
  return boost;
}

absl::StatusOr<std::uint64_t> top_up_from_json(const Json& object) {
  std::uint64_t bytes = 0;
  FieldReader reader(object);
  reader.required("bytes", bytes, [](const Json& value) { return read_bytes(value, parse_bytes); });
  TIDEGATE_TRY(reader.finish());
  if (bytes == 0) return absl::InvalidArgumentError("bytes: must be more than 0");
  return bytes;
}

absl::StatusOr<std::chrono::seconds> token_life_from_json(const Json& object) {
  std::chrono::seconds length{};
  FieldReader reader(object);
  reader.optional("for", length, read_length);
  TIDEGATE_TRY(reader.finish());
  return length;
}

absl::StatusOr<GroupDefinition> group_from_json(std::string_view name, const Json& object) {
  GroupDefinition group{.name = std::string(name)};
  if (object.contains("name") && object["name"] != group.name) {
    return absl::InvalidArgumentError("name: differs from the one in the path");
  }
  if (!object.contains("members") && object.contains("member_count") && object["member_count"] != 0) {
    return absl::InvalidArgumentError(
        "members: missing, as in a listing's summary. GET the whole group first, or use PATCH");
  }
  FieldReader reader(object);
  PlanEdit plan;
  reader.plan(plan, /*is_whole=*/true);
  group.edit_plan(plan);
  reader.optional("members", group.members, read_members);
  reader.optional("ceilings", group.ceilings, std::bind_front(read_ceilings, kUnlimited));
  reader.optional("minimums", group.minimums, read_minimums);
  if (absl::Status status = reader.finish({"name", "version", "member_count", "in_force"}); !status.ok())
    return status;
  return group;
}

absl::StatusOr<GroupEdit> edit_from_json(const Json& object) {
  GroupEdit edit;
  FieldReader reader(object);
  reader.plan(edit, /*is_whole=*/false);
  reader.optional("add_members", edit.add, read_members);
  reader.optional("remove_members", edit.remove, read_members);
  reader.optional("move_members", edit.move, read_members);
  reader.optional("remove_ceilings", edit.remove_ceilings, read_members);
  reader.optional("set_ceilings", edit.set_ceilings, std::bind_front(read_ceilings, Rate{}));
  reader.optional("remove_minimums", edit.remove_minimums, read_members);
  reader.optional("set_minimums", edit.set_minimums, read_minimums);
  if (absl::Status status = reader.finish(); !status.ok()) return status;
  if (object.empty()) return absl::InvalidArgumentError("body: names nothing to change");
  return edit;
}

}  // namespace tidegate
