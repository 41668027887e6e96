#include "monitor/subject.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "base/excerpt.h"
#include "config/group.h"
#include "config/members.h"
#include "monitor/words.h"

namespace tidegate::monitor {
namespace {

// Takes `192.0.2.1:443` and `[2001:db8::1]:443` too, as logs and tickets give them.
absl::StatusOr<Prefix> parse_place(std::string_view text) {
  absl::StatusOr<Prefix> prefix = parse_prefix(text);
  if (prefix.ok()) return prefix;
  const std::size_t colon = text.rfind(':');
  if (std::uint32_t port = 0; colon != std::string_view::npos &&
                              absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) && port <= 65535) {
    text = text.substr(0, colon);
  }
  const bool bracketed = text.starts_with('[') && text.ends_with(']');
  if (!bracketed && text.find(':') != std::string_view::npos) return prefix;
  const absl::StatusOr<Address> address = parse_address(bracketed ? text.substr(1, text.size() - 2) : text);
  return address.ok() ? Prefix::single(*address) : prefix;
}

ExplainedGroup as_it_is(const GroupPtr& group, std::optional<std::string> address = std::nullopt) {
  return {.name = group->name, .limits = group->limits, .address = std::move(address), .present = group};
}

}  // namespace

Subject::Subject(std::string text) : text_(std::move(text)), prefix_(parse_place(text_)) {}

wire::Question::Holder Subject::question(telemetry::Second second) const {
  wire::Question::Holder question;
  question.set_second(second);
  if (prefix_.ok()) {
    append_member(*question.mutable_prefix(), *prefix_);
  } else if (!check_name(text_)) {  // Nothing else can have been a group's, and it may not be UTF-8.
    question.set_name(text_);
  }
  return question;
}

absl::StatusOr<ExplainedGroup> Subject::find(const ConfigMachine& config, const wire::Answer::Holder& holder,
                                             telemetry::Span span) const {
  if (holder.serial() == 0) return find_present(config);
  if (prefix_.ok() && holder.only_since() >= span.until) {
    return absl::NotFoundError(
        fmt::format("{} was in no group then, so no cap applied to it; it joined {} at {}",
                    to_string(*prefix_), holder.name(), format_time(holder.only_since())));
  }
  const GroupPtr namesake = config.find(std::string_view(holder.name()));
  ExplainedGroup group{holder.name(),
                       {.mode = holder.loose() ? Mode::kLoose : Mode::kStrict, .serial = holder.serial()}};
  if (namesake && namesake->limits.serial == holder.serial()) group = as_it_is(namesake);
  if (prefix_.ok()) {
    const absl::StatusOr<ExplainedGroup> present = find_present(config);
    group.address = to_string(*prefix_);
    group.moved = !present.ok() || present->limits.serial != holder.serial();
  }
  return group;
}

absl::StatusOr<ExplainedGroup> Subject::find_present(const ConfigMachine& config) const {
  const std::vector<GroupPtr> holders = prefix_.ok() ? config.holders_of(*prefix_) : std::vector<GroupPtr>{};
  if (holders.size() == 1) return as_it_is(holders[0], to_string(*prefix_));
  if (holders.size() > 1) {
    return absl::InvalidArgumentError(
        fmt::format("{} spans several groups, among them {} and {}; give one of them", to_string(*prefix_),
                    holders[0]->name, holders[1]->name));
  }
  if (const GroupPtr group = config.find(std::string_view(text_))) return as_it_is(group);
  if (prefix_.ok()) {
    return absl::NotFoundError(
        fmt::format("{} is in no group, so no cap applies to it", to_string(*prefix_)));
  }
  if (parse_address(std::string_view(text_).substr(0, text_.find('/'))).ok()) return prefix_.status();
  return absl::NotFoundError(fmt::format("there is no group called {}", excerpt(text_)));
}

}  // namespace tidegate::monitor
