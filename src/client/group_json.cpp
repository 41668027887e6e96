#include "client/group_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <stdexcept>

#include "base/excerpt.h"
#include "base/status.h"
#include "base/units.h"
#include "config/group.h"

namespace tidegate {
namespace {

constexpr std::size_t kMaxFields = 256;

absl::Status wrong_type(std::string_view wanted, const Json& value) {
  return absl::InvalidArgumentError(fmt::format("must be {}, not {}", wanted, excerpt(value.dump())));
}

absl::StatusOr<Mode> read_mode(const Json& value) {
  return value.is_string() ? parse_mode(value.get_ref<const std::string&>())
                           : wrong_type("strict or loose", value);
}

absl::StatusOr<bool> read_flag(const Json& value) {
  if (!value.is_boolean()) return wrong_type("true or false", value);
  return value.get<bool>();
}

absl::StatusOr<Rate> read_cap(const Json& value) {
  if (value.is_string()) return parse_rate(value.get_ref<const std::string&>());
  if (value.is_number_unsigned()) return Rate{value.get<std::uint64_t>()};
  if (value.is_number_float()) {  // Such as 2e8.
    const auto number = value.get<double>();
    if (number >= 0 && number < 0x1p53 && std::trunc(number) == number)
      return Rate{static_cast<std::uint64_t>(number)};
  }
  return wrong_type(R"(a whole number of bits a second or a rate such as "200Mbps")", value);
}

absl::StatusOr<std::vector<Prefix>> read_members(const Json& value) {
  if (!value.is_array()) return wrong_type("a list of addresses and prefixes", value);
  std::vector<Prefix> members;
  for (const Json& item : value) {
    const auto member = item.is_string() ? parse_prefix(item.get_ref<const std::string&>())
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

}  // namespace

absl::StatusOr<Json> parse_json_object(std::string_view text) {
  std::set<std::string> fields;
  std::string field = "body";
  std::size_t items = 0;
  const auto guard = [&](int depth, Json::parse_event_t event, const Json& value) {
    if ((depth > 0 && event == Json::parse_event_t::object_start) ||
        (depth > 1 && event == Json::parse_event_t::array_start)) {
      throw std::invalid_argument(field + ": is nested too deeply");
    }
    if (depth > 1 && ++items > kMaxGroupMembers) {
      throw std::length_error(fmt::format("{}: a call takes at most {} members", field, kMaxGroupMembers));
    }
    if (event != Json::parse_event_t::key) return true;
    field = excerpt(value.get<std::string>());
    if (!fields.insert(field).second) throw std::invalid_argument(field + ": is given twice");
    if (fields.size() > kMaxFields) throw std::invalid_argument("body: has too many fields");
    return true;
  };
  try {
    Json json = Json::parse(text, guard);
    if (!json.is_object()) return absl::InvalidArgumentError("body: must be a JSON object");
    return json;
  } catch (const Json::parse_error& error) {
    return absl::InvalidArgumentError(fmt::format("body: is not valid JSON at byte {}", error.byte));
  } catch (const Json::exception&) {
    return absl::InvalidArgumentError(field + ": holds a number that is out of range");
  } catch (const std::length_error& error) {
    return absl::OutOfRangeError(error.what());
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

std::string to_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Json to_json(const GroupDefinition& group) {
  Json json{{"name", group.name},
            {"mode", to_string(group.limits.mode)},
            {"shadow", group.limits.shadow},
            {"ingress_cap", group.limits.cap(Direction::kIngress).bits_per_second},
            {"egress_cap", group.limits.cap(Direction::kEgress).bits_per_second}};
  json["members"] = to_json(group.members);
  return json;
}

Json to_json(const GroupEdit& edit) {
  Json json = Json::object();
  if (edit.mode) json["mode"] = to_string(*edit.mode);
  if (edit.shadow) json["shadow"] = *edit.shadow;
  if (edit.ingress_cap) json["ingress_cap"] = edit.ingress_cap->bits_per_second;
  if (edit.egress_cap) json["egress_cap"] = edit.egress_cap->bits_per_second;
  if (!edit.add.empty()) json["add_members"] = to_json(edit.add);
  if (!edit.remove.empty()) json["remove_members"] = to_json(edit.remove);
  if (!edit.move.empty()) json["move_members"] = to_json(edit.move);
  return json;
}

absl::StatusOr<GroupDefinition> group_from_json(std::string_view name, const Json& object) {
  GroupDefinition group{.name = std::string(name)};
  if (object.contains("name") && object["name"] != group.name) {
    return absl::InvalidArgumentError("name: differs from the one in the path");
  }
  FieldReader reader(object);
  reader.optional("mode", group.limits.mode, read_mode);
  reader.optional("shadow", group.limits.shadow, read_flag);
  reader.required("ingress_cap", group.limits.caps[0], read_cap);
  reader.required("egress_cap", group.limits.caps[1], read_cap);
  reader.optional("members", group.members, read_members);
  if (absl::Status status = reader.finish({"name", "version", "member_count"}); !status.ok()) return status;
  return group;
}

absl::StatusOr<GroupEdit> edit_from_json(const Json& object) {
  GroupEdit edit;
  FieldReader reader(object);
  reader.optional("mode", edit.mode, read_mode);
  reader.optional("shadow", edit.shadow, read_flag);
  reader.optional("ingress_cap", edit.ingress_cap, read_cap);
  reader.optional("egress_cap", edit.egress_cap, read_cap);
  reader.optional("add_members", edit.add, read_members);
  reader.optional("remove_members", edit.remove, read_members);
  reader.optional("move_members", edit.move, read_members);
  if (absl::Status status = reader.finish(); !status.ok()) return status;
  if (object.empty()) return absl::InvalidArgumentError("body: names nothing to change");
  return edit;
}

}  // namespace tidegate
