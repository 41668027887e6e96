#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "base/units.h"
#include "commands/families.h"
#include "commands/group_write.h"
#include "commands/text_table.h"
#include "config/quota.h"
#include "config/state/members.h"
#include "config/state/minimums.h"
#include "csv/groups_file.h"

namespace tidegate::commands {
namespace {

constexpr int kTriesAgainstOtherWriters = 5;
constexpr std::size_t kMembersShown = 50;
constexpr const char* kNoMemberNamed = "no address is named; to remove every member, give --no-members";

struct MemberList {
  std::vector<std::string> words;
  std::string file;

  [[nodiscard]] bool given() const { return !words.empty() || !file.empty(); }

  [[nodiscard]] std::vector<Prefix> read() const {
    const std::string bytes = file.empty() ? "" : read_input(file);
    std::string room;
    const std::string_view listed = valid("members", csv::text_of(bytes, room));
    return valid("members", csv::parse_members(fmt::format("{} {}", listed, fmt::join(words, " "))));
  }

  [[nodiscard]] std::vector<Prefix> read_some(
      const char* complaint = "name at least one address or prefix") const {
    std::vector<Prefix> members = read();
    if (members.empty()) fail(absl::InvalidArgumentError(complaint));
    return members;
  }
};

void add_member_list(CLI::App& command, MemberList& members) {
  command.add_option("members", members.words, "Addresses and prefixes, perhaps as IP@NETWORK or default:IP")
      ->type_name("IP");
  command.add_option("--members-file", members.file, "More from a file, or - for standard input")
      ->type_name("FILE");
}

struct Settings {
  std::optional<std::string> mode;
  std::optional<std::string> ingress_cap;
  std::optional<std::string> egress_cap;
  std::optional<std::string> cap;
  std::optional<bool> shadow;
  std::optional<bool> is_protected;
  std::optional<std::string> quota;
  std::optional<std::string> over_quota;
  std::optional<std::string> quota_direction;
  std::optional<std::string> quota_pool;
  MemberList members;
  bool no_members = false;
  bool replace = false;

  // Nothing if they are not named.
  [[nodiscard]] std::optional<std::vector<Prefix>> all_members() const {
    if (no_members) return std::vector<Prefix>();
    return members.given() ? std::optional(members.read_some(kNoMemberNamed)) : std::nullopt;
  }

  [[nodiscard]] GroupEdit edit() const {
    GroupEdit edit{.shadow = shadow, .is_protected = is_protected};
    if (mode) edit.mode = valid("--mode", parse_mode(*mode));
    if (edit.mode == Mode::kExempt) edit.ingress_cap = edit.egress_cap = kUnlimited;
    if (cap) edit.ingress_cap = edit.egress_cap = valid("--cap", parse_cap(*cap));
    if (ingress_cap) edit.ingress_cap = valid("--ingress-cap", parse_cap(*ingress_cap));
    if (egress_cap) edit.egress_cap = valid("--egress-cap", parse_cap(*egress_cap));
    if (quota) edit.quota = is_none(*quota) ? 0 : valid("--quota", parse_quota(*quota));
    if (over_quota)
      edit.over_quota = is_none(*over_quota) ? Rate{} : valid("--over-quota", parse_cap(*over_quota));
    if (quota_direction)
      edit.quota_direction = valid("--quota-direction", parse_quota_direction(*quota_direction));
    if (quota_pool)
      edit.quota_pool = is_none(*quota_pool) ? "" : valid("--quota-pool", parse_pool(*quota_pool));
    return edit;
  }
};

void add_cap_options(CLI::App& command, Settings& settings) {
  command
      .add_option("--cap", settings.cap, "The cap of each direction, such as 200Gbps, unlimited or blocked")
      ->type_name("RATE");
  command.add_option("--ingress-cap,--ingress", settings.ingress_cap, "The cap on traffic to members")
      ->type_name("RATE");
  command.add_option("--egress-cap,--egress", settings.egress_cap, "The cap on traffic from members")
      ->type_name("RATE");
}

// Lays the settings over `base`, which has no caps if the group is new.
absl::StatusOr<std::uint64_t> put_over(ApiClient& client, GroupDefinition base, const GroupEdit& edit,
                                       const std::optional<std::vector<Prefix>>& members,
                                       const WriteOptions& options) {
  if (base.limits.caps[0] == Rate{} && !(edit.ingress_cap && edit.egress_cap)) {
    return absl::InvalidArgumentError(
        fmt::format("creating {} needs --cap, or --ingress-cap and --egress-cap", base.name));
  }
  PlanEdit named;
  apply_edit(edit, named);
  base.is_protected.reset();
  base.edit_plan(named);
  if (members) {
    base.members = *members;
    const std::vector<Prefix> cover = cover_of(*members);
    std::erase_if(base.ceilings,
                  [&](const Ceiling& ceiling) { return overlapping(cover, ceiling.member).empty(); });
    prune_minimums(cover, base.minimums);
  }
  return client.put_group(base, options);
}

// Edits the group, or creates it. No call depends on a read, so a repeat under one key makes the same calls,
// and each gets its first result.
absl::StatusOr<std::uint64_t> edit_or_create(ApiClient& client, const Write& write, const GroupEdit& edit) {
  WriteOptions options = write.options;
  for (int tries = 1;; ++tries) {
    auto edited = client.edit_group(write.group, edit, options);
    if (!absl::IsNotFound(edited.status())) return edited;
    auto created = put_over(client, {write.group}, edit, std::nullopt, {0, options.idempotency_key});
    if (!absl::IsFailedPrecondition(created.status()) || tries == kTriesAgainstOtherWriters) return created;
    if (!options.idempotency_key.empty()) options.idempotency_key += '+';
  }
}

// Never overwrites a setting that the command did not name, even one that another writer has just changed.
absl::StatusOr<std::uint64_t> set_group(ApiClient& client, const Write& write, const Settings& settings) {
  const GroupEdit edit = settings.edit();
  const auto members = settings.all_members();
  if (settings.replace || write.options.if_version == 0)
    return put_over(client, {write.group}, edit, members, write.options);
  if (!members) {
    if (to_json(edit).empty())
      return absl::InvalidArgumentError("name a setting, such as --cap or --members");
    return edit_or_create(client, write, edit);
  }
  if (!write.options.idempotency_key.empty())
    return absl::InvalidArgumentError("--idempotency-key with a list of members needs --replace");

  for (int tries = 1;; ++tries) {
    auto stored = client.get_group(write.group);
    if (absl::IsNotFound(stored.status())) stored = StoredGroup{{write.group}, 0};
    TIDEGATE_TRY(stored.status());
    const WriteOptions unchanged_since{write.options.if_version.value_or(stored->version)};
    auto saved = put_over(client, stored->definition, edit, members, unchanged_since);
    const bool raced = absl::IsFailedPrecondition(saved.status()) && !write.options.if_version;
    if (!raced || tries == kTriesAgainstOtherWriters) return saved;
  }
}

// Adds --NAME and --no-NAME.
void add_switch(CLI::App& command, const std::string& name, std::optional<bool>& setting, const char* if_on,
                const char* if_off) {
  // The count is negative for `=false`, where add_flag_callback() would do nothing.
  auto* on =
      command.add_flag_function("--" + name, [&setting](std::int64_t count) { setting = count > 0; }, if_on);
  command.add_flag_function(
             "--no-" + name, [&setting](std::int64_t count) { setting = count <= 0; }, if_off)
      ->excludes(on);
}

void add_set(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("set", "Create a group, or change the settings that are named");
  const auto settings = std::make_shared<Settings>();
  add_cap_options(command, *settings);
  command
      .add_option("--mode", settings->mode,
                  "A new group is strict. Traffic with an exempt one is neither capped nor billed")
      ->type_name("strict|loose|exempt");
  add_switch(command, "shadow", settings->shadow, "Forward everything, and count what would be dropped",
             "Enforce the caps");
  add_switch(command, "protected", settings->is_protected, "Refuse to delete the group",
             "Allow the group to be deleted again");
  command.add_option("--quota", settings->quota, "The bytes of a calendar month, such as 20TB; or none")
      ->type_name("BYTES");
  command.add_option("--over-quota", settings->over_quota, "The cap after them, such as 10Mbps or blocked")
      ->type_name("RATE");
  command
      .add_option("--quota-direction", settings->quota_direction,
                  "What counts, and is then capped; at first both")
      ->type_name("both|ingress|egress");
  command
      .add_option("--quota-pool", settings->quota_pool,
                  "Groups that name one pool share the sum of their quotas; or none")
      ->type_name("NAME");
  command
      .add_option("--members,--member", settings->members.words,
                  "All its addresses and prefixes, perhaps as IP@NETWORK or default:IP")
      ->type_name("IP")
      ->check([](const std::string& word) { return word.empty() ? kNoMemberNamed : ""; });
  command
      .add_option("--members-file", settings->members.file, "The same from a file, or - for standard input")
      ->type_name("FILE");
  command
      .add_flag("--no-members", settings->no_members, "Remove every member; the addresses become unlimited")
      ->excludes("--members", "--members-file");
  // Makes the group exactly what the command says, whatever it was. Off, as members that are not named lose
  // their cap. Use it in scripts that hold the whole definition. See "Switches" in journal/admin-api.md.
  command.add_flag("--replace", settings->replace,
                   "Reset all that is not named, including members, ceilings and minimums. Protection stays");
  const auto write = add_write_options(command);
  command.callback(
      [=] { write->run("Saved", [&](ApiClient& client) { return set_group(client, *write, *settings); }); });
}

void add_delete(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "delete", "Delete a group; its addresses become unlimited, or go to a default group");
  command.callback([write = add_write_options(command)] {
    write->run("Deleted",
               [&](ApiClient& client) { return client.delete_group(write->group, write->options); });
  });
}

void add_boost(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("boost", "Raise a group's caps for a while; its plan stays");
  const auto settings = std::make_shared<Settings>();
  add_cap_options(command, *settings);
  command.get_option("--cap")->description("The cap of each direction, such as 200Gbps or unlimited");
  const auto* length = command.add_option("--for", "How long, such as 90m, 6h or 7d")->type_name("TIME");
  const auto* end = command.add_flag("--end")->description("End the boost now");
  command.get_option("--end")->excludes("--cap", "--ingress-cap", "--egress-cap", "--for");
  command.callback([=, write = add_write_options(command)] {
    const bool ends = end->as<bool>();
    Json body = to_json(settings->edit());
    if (!ends && (body.empty() || length->count() == 0))
      fail(absl::InvalidArgumentError("give a cap and a time, such as --cap 2Gbps --for 6h; or give --end"));
    body["for"] = length->as<std::string>();
    write->run(ends ? "Ended the boost of" : "Boosted", [&](ApiClient& client) {
      return client.write_state(ends ? "DELETE" : "PUT", write->group, "boost", ends ? "" : to_text(body),
                                write->options);
    });
  });
}

std::string cap_cell(const Json& cap) {
  return cap.is_string() ? cell(cap) : to_string(Rate{cap.get<std::uint64_t>()});
}

// Of ceilings or minimums, whose fields for the two directions end in `suffix`.
std::string rate_table(const char* title, const std::string& suffix, const Json& items, std::size_t most) {
  TextTable rows{{title, "INGRESS", "EGRESS"}};
  for (const Json& item : items) {
    if (rows.size() > most) break;
    rows.push_back({cell(item.at("member")), cap_cell(item.value("ingress" + suffix, Json("none"))),
                    cap_cell(item.value("egress" + suffix, Json("none")))});
  }
  const std::size_t hidden = items.size() + 1 - rows.size();
  return "\n" + align_columns(rows) +
         (hidden > 0 ? fmt::format("and {} more; --all shows them\n", hidden) : "");
}

std::string notes_on(const Json& group) {
  std::vector<std::string> notes;
  if (group.contains("in_force")) notes.push_back(printable(cell(group["in_force"].at("summary"))));
  if (group.contains("over_quota")) notes.push_back(describe_quota(plan_in(group)));
  if (group.value("protected", false)) notes.emplace_back("protected");
  if (group.at("shadow") == true) notes.emplace_back(kShadowNote);
  return fmt::to_string(fmt::join(notes, "; "));
}

TextTable group_rows(const Json& groups) {
  TextTable rows{{"NAME", "MODE", "INGRESS", "EGRESS", "MEMBERS", "VERSION"}};
  for (const Json& group : groups) {
    rows.push_back({cell(group.at("name")), cell(group.at("mode")), cap_cell(group.at("ingress_cap")),
                    cap_cell(group.at("egress_cap")), cell(group.at("member_count")),
                    cell(group.at("version")), notes_on(group)});
  }
  return rows;
}

void print_group(const Json& group, bool all_members) {
  std::string text = align_columns(group_rows(Json::array({group})));
  const Json& members = group.at("members");
  const std::size_t shown = all_members ? members.size() : std::min(members.size(), kMembersShown);
  for (std::size_t i = 0; i < shown; ++i)
    text += fmt::format("{}{}\n", i == 0 ? "\n" : "", printable(cell(members[i])));
  if (shown < members.size()) text += fmt::format("and {} more; --all shows them\n", members.size() - shown);
  if (group.contains("ceilings"))
    text += rate_table("CEILING", "_cap", group["ceilings"], all_members ? SIZE_MAX : kMembersShown);
  if (group.contains("minimums"))
    text += rate_table("MINIMUM", "_rate", group["minimums"], all_members ? SIZE_MAX : kMembersShown);
  print(text);
}

void add_get(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("get", "Show a group, its members, ceilings and minimums");
  const auto* name = command.add_option("group", "The group's name")->required();
  const auto* all = command.add_flag("--all")->description("Show every member, ceiling and minimum");
  command.callback([name, all, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json group = get_json(client, "/v1/groups/" + http::percent_encode(name->as<std::string>()));
    target->json ? print(to_text(group)) : print_group(group, all->count() > 0);
  });
}

// Follows the pages for as long as `limit` allows.
Json list_groups(ApiClient& client, std::string after, std::size_t limit) {
  constexpr std::size_t kPage = 5'000;
  Json list{{"groups", Json::array()}, {"total", 0}, {"next", std::move(after)}};
  while (!list["next"].is_null() && list["groups"].size() < limit) {
    const std::size_t size = std::min(kPage, limit - list["groups"].size());
    Json page = get_json(client, "/v1/groups", {{"after", list["next"]}, {"limit", std::to_string(size)}});
    for (Json& group : page.at("groups")) list["groups"].push_back(std::move(group));
    list["total"] = page.at("total");
    list["next"] = page.at("next");
  }
  return list;
}

void add_list(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("list", "List groups in order of name");
  const auto* after = command.add_option("--after", "Start after this name")->type_name("NAME");
  const auto limit = std::make_shared<std::size_t>(SIZE_MAX);
  command.add_option("--limit", *limit, "At most this many; by default all")->check(CLI::PositiveNumber);
  command.callback([after, limit, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json list = list_groups(client, after->as<std::string>(), *limit);
    if (target->json) {
      print(to_text(list));
      return;
    }
    print(align_columns(group_rows(list["groups"])));
    if (!list["next"].is_null()) print(fmt::format("More follow: --after {}\n", printable(list["next"])));
  });
}

void add_member_edit(CLI::App& parent, const char* name, const char* about,
                     std::vector<Prefix> GroupEdit::* list) {
  CLI::App& command = *parent.add_subcommand(name, about);
  const auto write = add_write_options(command);
  const auto members = std::make_shared<MemberList>();
  add_member_list(command, *members);
  command.callback([=] {
    GroupEdit edit;
    edit.*list = members->read_some();
    write->run("Saved",
               [&](ApiClient& client) { return client.edit_group(write->group, edit, write->options); });
  });
}

void add_ceiling_set(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("set", "Give each address or prefix a ceiling, or change the directions named");
  const auto write = add_write_options(command);
  const auto settings = std::make_shared<Settings>();
  add_member_list(command, settings->members);
  add_cap_options(command, *settings);
  command.callback([=] {
    const GroupEdit caps = settings->edit();
    if (!caps.ingress_cap && !caps.egress_cap)
      fail(absl::InvalidArgumentError("give --cap, --ingress-cap or --egress-cap"));
    if (caps.ingress_cap == Rate{} || caps.egress_cap == Rate{})
      fail(absl::InvalidArgumentError("a ceiling is at least the region's minimum cap"));
    GroupEdit edit;
    for (const Prefix& member : settings->members.read_some())
      edit.set_ceilings.push_back(
          {member, {caps.ingress_cap.value_or(Rate{}), caps.egress_cap.value_or(Rate{})}});
    write->run("Saved",
               [&](ApiClient& client) { return client.edit_group(write->group, edit, write->options); });
  });
}

void add_minimum_set(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("set", "Give each address a minimum, or change the directions named");
  const auto write = add_write_options(command);
  const auto members = std::make_shared<MemberList>();
  add_member_list(command, *members);
  const auto* both =
      command.add_option("--rate", "The minimum of each direction, such as 20Mbps")->type_name("RATE");
  const auto* ingress =
      command.add_option("--ingress-rate,--ingress", "For traffic to the address")->type_name("RATE");
  const auto* egress = command.add_option("--egress-rate,--egress", "For traffic from it")->type_name("RATE");
  const auto rate_of = [both](const CLI::Option* own) {
    const CLI::Option& option = own->count() > 0 ? *own : *both;
    if (option.count() == 0) return Rate{};
    const Rate rate = valid(option.get_name(), parse_rate(option.as<std::string>()));
    if (rate < kLowestMinimum)
      fail(absl::InvalidArgumentError("a minimum is at least " + to_string(kLowestMinimum)));
    return rate;
  };
  command.callback([=] {
    const std::array rates = {rate_of(ingress), rate_of(egress)};
    if (std::ranges::max(rates) == Rate{})
      fail(absl::InvalidArgumentError("give --rate, --ingress-rate or --egress-rate"));
    GroupEdit edit;
    for (const Prefix& member : members->read_some("name at least one address"))
      edit.set_minimums.push_back({member, rates});
    write->run("Saved",
               [&](ApiClient& client) { return client.edit_group(write->group, edit, write->options); });
  });
}

void add_member_find(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("find", "Show the group that holds an address");
  const auto* address =
      command.add_option("address", "Such as 100.64.0.1, or 100.64.0.1@7 on VXLAN network 7")
          ->type_name("IP")
          ->required();
  command.callback([address, target = add_target_options(command)] {
    ApiClient client = connect(*target);
    const Json group = get_json(client, "/v1/addresses/" + http::percent_encode(address->as<std::string>()));
    print(target->json ? to_text(group) : align_columns(group_rows(Json::array({group}))));
    if (!target->json && group.contains("held_as"))
      print(fmt::format("\nHeld as {}\n", printable(cell(group["held_as"]))));
    if (!target->json && group.contains("ceiling"))
      print(rate_table("CEILING", "_cap", Json::array({group["ceiling"]}), 1));
  });
}

}  // namespace

void add_group_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("group", "Set, show, list, delete, boost and suspend groups")
                         ->require_subcommand(1);
  add_set(group);
  add_get(group);
  add_list(group);
  add_delete(group);
  add_boost(group);
  add_plan_commands(group);

  CLI::App& member =
      *app.add_subcommand("member", "Add, remove, move and find addresses")->require_subcommand(1);
  add_member_edit(member, "add", "Add addresses that are in no other group", &GroupEdit::add);
  add_member_edit(member, "remove", "Remove addresses, which become unlimited, or go to a default group",
                  &GroupEdit::remove);
  add_member_edit(member, "move", "Move addresses into a group, so that they are never unlimited",
                  &GroupEdit::move);
  add_member_find(member);

  CLI::App& ceiling =
      *app.add_subcommand("ceiling", "Cap one address or prefix inside its group")->require_subcommand(1);
  add_ceiling_set(ceiling);
  add_member_edit(ceiling, "remove", "Remove ceilings; the group's cap still applies",
                  &GroupEdit::remove_ceilings);

  CLI::App& minimum =
      *app.add_subcommand("minimum", "Guarantee one address a rate inside its group")->require_subcommand(1);
  add_minimum_set(minimum);
  add_member_edit(minimum, "remove", "Remove minimums; the addresses keep their equal shares",
                  &GroupEdit::remove_minimums);
}

}  // namespace tidegate::commands
