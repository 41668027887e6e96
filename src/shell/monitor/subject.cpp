#include "monitor/subject.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "config/group.h"
#include "config/state/members.h"
#include "config/state/network_hint.h"
#include "monitor/stays.h"
#include "monitor/words.h"

namespace tidegate::monitor {
namespace {

constexpr std::ptrdiff_t kMostStays = 8;  // Each costs a question to every server.

// Takes `192.0.2.1:443` and `[2001:db8::1]:443` too, as logs and tickets give them.
absl::StatusOr<Prefix> parse_place(std::string_view text) {
  absl::StatusOr<Prefix> prefix = parse_member(text);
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

bool is_all_in(const Group& group, const Prefix& prefix) {
  if (prefix == Prefix::single(prefix.base)) return true;  // Which spares unpacking a large group.
  const std::vector<Prefix> cover = group.cover();
  const auto rest = cut_out({&prefix, 1}, overlapping(cover, prefix), 1);
  return rest && rest->empty();
}

void name_present_holders(const ConfigMachine& config, const Prefix& prefix,
                          wire::Question::Holder& question) {
  for (std::size_t rank = 0; rank < Scope::kRanks; ++rank) {
    wire::Answer::Holder::Other& present = *question.add_present_by_rank();
    const std::optional<Scope> scope = prefix.base.scope.at_rank(rank);
    const std::vector<GroupPtr> holders =
        scope ? config.holders_of(prefix.in(*scope)) : std::vector<GroupPtr>{};
    if (holders.empty()) continue;
    present.set_serial(holders[0]->limits.serial);
    present.set_name(holders[0]->name);
  }
}

absl::Status no_such_group(const std::string& name) {
  return absl::NotFoundError(fmt::format("there is no group called {}", excerpt(name)));
}

std::vector<FormerSettings> former_settings(const wire::Answer::Holder& holder, telemetry::Serial serial) {
  const auto is_whole = [](const CeilingChange& ceiling) {
    return ceiling.before_size() == 2 && ceiling.after_size() == 2;
  };
  std::vector<FormerSettings> former;
  for (const wire::Answer::Holder::Settings& settings : holder.settings()) {
    if (settings.serial() != serial || settings.caps_size() != 2) continue;
    former.push_back({.until = settings.until(),
                      .limits = {.caps = {Rate{settings.caps(0)}, Rate{settings.caps(1)}},
                                 .mode = mode_of(settings),
                                 .shadow = settings.shadow()}});
    std::ranges::copy_if(settings.ceilings(), std::back_inserter(former.back().ceilings), is_whole);
  }
  return former;
}

}  // namespace

Subject::Subject(std::string text, bool by_name, bool is_private)
    : text_(std::move(text)),
      prefix_(by_name ? no_such_group(text_) : parse_place(text_)),
      is_private_(is_private) {}

wire::Answer::Holder Subject::within_view(wire::Answer::Holder holder) const {
  if (!is_private_) return holder;
  holder.clear_serial();
  holder.clear_others();
  return holder;
}

wire::Question::Holder Subject::question(const ConfigMachine& config, telemetry::Second second,
                                         telemetry::Span span) const {
  wire::Question::Holder question;
  question.set_second(second);
  question.set_from(span.from);
  question.set_until(span.until);
  const absl::StatusOr<ExplainedGroup> present = find_present(config);
  if (present.ok()) question.set_present_serial(present->limits.serial);
  if (prefix_.ok()) {
    append_member(*question.mutable_prefix(), *prefix_);
    name_present_holders(config, *prefix_, question);
  } else if (!check_name(text_)) {  // Nothing else can have been a group's, and it may not be UTF-8.
    question.set_name(text_);
  }
  return question;
}

absl::StatusOr<ExplainedGroup> Subject::find(const ConfigMachine& config, const wire::Answer::Holder& holder,
                                             telemetry::Span span) const {
  TIDEGATE_ASSIGN(ExplainedGroup group, choose(config, holder, span));
  for (const wire::Answer::Holder::Other& other : holder.others()) {
    if (other.serial() != group.limits.serial) group.also_in.push_back(other.name());
  }
  group.former = former_settings(holder, group.limits.serial);
  if (!group.address) return group;
  group.moves.assign(holder.moves().begin(), holder.moves().end());
  group.on_networks = holders_on_networks(config, *prefix_);
  return group;
}

std::vector<ExplainedStay> Subject::find_elsewhere(const ConfigMachine& config,
                                                   const wire::Answer::Holder& holder, telemetry::Span span,
                                                   telemetry::Serial shown) const {
  std::vector<Stay> stays = stays_in(holder, span);
  if (!prefix_.ok()) {
    // A group keeps its name for life, so all of its traffic was under that name.
    for (const auto& other : holder.others())
      stays.insert(stays.begin(), {other.serial(), other.name(), span});
  }
  std::erase_if(stays, [&](const Stay& stay) { return stay.serial == shown; });
  stays.erase(stays.begin(), stays.end() - std::min(std::ssize(stays), kMostStays));
  std::vector<ExplainedStay> elsewhere;
  for (const Stay& stay : stays) {
    elsewhere.push_back({as_it_was(config, stay.serial, stay.name, false), {.span = stay.span}});
    elsewhere.back().group.former = former_settings(holder, stay.serial);
  }
  return elsewhere;
}

// A subject that had no group at that moment stands for the last that it had in the period.
absl::StatusOr<ExplainedGroup> Subject::choose(const ConfigMachine& config,
                                               const wire::Answer::Holder& holder,
                                               telemetry::Span span) const {
  const bool came_later = holder.only_since() >= span.until && (prefix_.ok() || !holder.others().empty());
  if (holder.serial() != 0 && !came_later)
    return as_it_was(config, holder.serial(), holder.name(), holder.loose());
  absl::StatusOr<ExplainedGroup> present =
      came_later
          ? absl::NotFoundError(fmt::format(
                "{} was in no group then, so no cap applied to it; it joined {} at {}",
                prefix_.ok() ? to_string(*prefix_) : text_, holder.name(), format_time(holder.only_since())))
          : find_present(config);
  if (!absl::IsNotFound(present.status()) || holder.others().empty()) return present;
  return as_it_was(config, holder.others(0).serial(), holder.others(0).name(), false);
}

ExplainedGroup Subject::as_it_was(const ConfigMachine& config, telemetry::Serial serial,
                                  const std::string& name, bool loose) const {
  const GroupPtr namesake = config.find(std::string_view(name));
  ExplainedGroup group{name, {.mode = loose ? Mode::kLoose : Mode::kStrict, .serial = serial}};
  if (namesake && namesake->limits.serial == serial) group = as_it_is(namesake);
  if (prefix_.ok()) {
    const absl::StatusOr<ExplainedGroup> present = find_present(config);
    group.address = to_string(*prefix_);
    group.moved = !present.ok() || present->limits.serial != serial;
    group.partly = !group.moved && present->partly;
  }
  return group;
}

absl::StatusOr<ExplainedGroup> Subject::find_present(const ConfigMachine& config) const {
  const Prefix held = config.as_held(prefix_.value_or(Prefix{}));
  const std::vector<GroupPtr> holders = prefix_.ok() ? config.holders_of(held) : std::vector<GroupPtr>{};
  if (holders.size() == 1) {
    ExplainedGroup group = as_it_is(holders[0], to_string(*prefix_));
    group.partly = !is_all_in(*holders[0], held);
    return group;
  }
  if (holders.size() > 1) {
    return absl::InvalidArgumentError(
        fmt::format("{} spans several groups, among them {} and {}; give one of them", to_string(*prefix_),
                    holders[0]->name, holders[1]->name));
  }
  if (const GroupPtr group = config.find(std::string_view(text_))) return as_it_is(group);
  if (prefix_.ok()) {
    return absl::NotFoundError(fmt::format("{} is in no group, so no cap applies to it{}",
                                           to_string(*prefix_), hint_at_network(config, *prefix_)));
  }
  if (parse_address(std::string_view(text_).substr(0, text_.find_first_of("/@"))).ok())
    return prefix_.status();
  return no_such_group(text_);
}

}  // namespace tidegate::monitor
