#include <fmt/format.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"
#include "admin/calls.h"
#include "admin/group_secret.h"
#include "admin/limits.h"
#include "admin/routes.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "config/state/ceilings.h"
#include "config/state/machine.h"
#include "config/state/members.h"
#include "config/state/minimums.h"
#include "config/state/network_hint.h"
#include "net/cipher.h"
#include "net/secrets.h"
#include "node/allocator_node.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

absl::StatusOr<std::optional<ConfigVersion>> precondition_of(const Request& request) {
  const auto match = http::find(request.headers, "if-match");
  const auto none_match = http::find(request.headers, "if-none-match");
  if (none_match && (match || *none_match != "*")) {
    return absl::InvalidArgumentError("If-None-Match: takes only *, and not together with If-Match");
  }
  if (none_match) return 0;
  if (!match) return std::nullopt;
  return parse_number("If-Match", std::string(absl::StripSuffix(absl::StripPrefix(*match, "\""), "\"")));
}

absl::StatusOr<std::string> name_in(const Request& request) {
  const std::string& name = request.path_parameters.at("name");
  if (const auto refusal = check_name(name)) return to_status(to_result(*refusal));
  return name;
}

// Makes `change` to the group that the request names, under the request's precondition. The time of a boost
// or a token counts from the request.
absl::StatusOr<wire::Command> command_of(const Request& request, wire::GroupChange change) {
  TIDEGATE_ASSIGN(*change.mutable_name(), name_in(request));
  TIDEGATE_ASSIGN(const auto if_version, precondition_of(request));
  if (if_version) change.set_if_version(*if_version);
  TIDEGATE_ASSIGN(wire::Command command, command_for(request, Conditions::kHonoured));
  if (change.passing().has_boost()) {
    wire::BoostSpec& boost = *change.mutable_passing()->mutable_boost();
    boost.set_until_unix_ms(command.unix_ms() + boost.until_unix_ms());
  }
  if (const std::int64_t life = change.passing().add_token().until_unix_ms(); life != 0)
    change.mutable_passing()->mutable_add_token()->set_until_unix_ms(command.unix_ms() + life);
  *command.mutable_groups()->add_changes() = std::move(change);
  return command;
}

absl::Status save_change(const NodeLink& link, const Request& request, wire::GroupChange change,
                         const Reply& reply) {
  TIDEGATE_ASSIGN(wire::Command command, command_of(request, std::move(change)));
  save(link, std::move(command), reply);
  return absl::OkStatus();
}

absl::Status put_group(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
  TIDEGATE_ASSIGN(const GroupDefinition group, group_from_json(request.path_parameters.at("name"), body));
  wire::GroupChange change;
  *change.mutable_put() = group.spec();
  return save_change(link, request, std::move(change), reply);
}

absl::Status patch_group(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
  TIDEGATE_ASSIGN(const GroupEdit edit, edit_from_json(body));
  wire::GroupChange change;
  wire::GroupPatch& patch = *change.mutable_patch();
  write_edit(edit, patch);
  patch.set_add(pack_members(edit.add));
  patch.set_remove(pack_members(edit.remove));
  patch.set_move(pack_members(edit.move));
  patch.set_remove_ceilings(pack_members(edit.remove_ceilings));
  for (const Ceiling& ceiling : edit.set_ceilings) *patch.add_set_ceilings() = to_spec(ceiling);
  patch.set_remove_minimums(pack_members(edit.remove_minimums));
  for (const Minimum& minimum : edit.set_minimums) *patch.add_set_minimums() = to_spec(minimum);
  return save_change(link, request, std::move(change), reply);
}

absl::Status delete_group(const NodeLink& link, const Request& request, const Reply& reply) {
  wire::GroupChange change;
  change.set_erase(true);
  return save_change(link, request, std::move(change), reply);
}

absl::Status put_boost(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
  TIDEGATE_ASSIGN(const Boost boost, boost_from_json(body));
  wire::GroupChange change;
  *change.mutable_passing()->mutable_boost() = to_spec(boost);
  return save_change(link, request, std::move(change), reply);
}

absl::Status end_boost(const NodeLink& link, const Request& request, const Reply& reply) {
  wire::GroupChange change;
  change.mutable_passing()->set_end_boost(true);
  return save_change(link, request, std::move(change), reply);
}

absl::Status top_up(const NodeLink& link, const Request& request, const Reply& reply) {
  wire::GroupChange change;
  wire::QuotaMonth& order = *change.mutable_passing()->mutable_top_up();
  if (request.method == "POST") {
    TIDEGATE_ASSIGN(const Json body, parse_json_object(request.body));
    TIDEGATE_ASSIGN(const std::uint64_t bytes, top_up_from_json(body));
    order.set_extra(bytes);
  }
  return save_change(link, request, std::move(change), reply);
}

absl::Status set_suspended(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_TRY(check_no_body(request));
  wire::GroupChange change;
  change.mutable_passing()->set_suspended(request.method == "PUT");
  return save_change(link, request, std::move(change), reply);
}

absl::Status add_token(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const Json body, parse_json_object(check_no_body(request).ok() ? "{}" : request.body));
  TIDEGATE_ASSIGN(const std::chrono::seconds life, token_life_from_json(body));
  const std::string salt = random_secret();
  wire::GroupChange change;
  wire::GroupToken& token = *change.mutable_passing()->mutable_add_token();
  token.set_digest(digest_of_secret(group_secret_for(request, salt)));
  token.set_until_unix_ms(life / 1ms);
  token.set_cursor_key(random_bytes(sizeof(Secret)));
  TIDEGATE_ASSIGN(wire::Command command, command_of(request, std::move(change)));
  command.set_answer(salt);
  link.submit(std::move(command), [request, reply](const absl::StatusOr<wire::CommandResult>& result) {
    if (const absl::Status outcome = outcome_of(result); !outcome.ok())
      return reply(http::error_response(outcome));
    const std::string secret = group_secret_for(request, result->answer());
    wire::GroupToken saved;
    saved.set_digest(digest_of_secret(secret));
    reply(json_response({{"token", secret},
                         {"id", id_of(saved)},
                         {"version", result->version()},
                         {"replayed", result->replayed()}}));
  });
  return absl::OkStatus();
}

absl::Status revoke_tokens(const NodeLink& link, const Request& request, const Reply& reply) {
  const std::string id = http::find(request.path_parameters, "id").value_or("");
  if (!std::ranges::all_of(id, absl::ascii_isxdigit))
    return absl::InvalidArgumentError("id: give the token's id, as the group's list of tokens has it");
  wire::GroupChange change;
  change.mutable_passing()->set_revoke_token(id);
  return save_change(link, request, std::move(change), reply);
}

absl::Status list_tokens(const NodeLink& link, const Request& request, const Reply& reply) {
  link.read(reply, [reply, name = request.path_parameters.at("name")](Instant, AllocatorNode& node) {
    const GroupPtr group = node.config().find(name);
    if (!group) return reply(http::error_response(absl::NotFoundError("no group is named " + excerpt(name))));
    reply(deferred_json([group] {
      Json tokens = Json::array();
      for (const wire::GroupToken& token : group->tokens->all())
        tokens.push_back({{"id", id_of(token)}, {"until", time_json(token.until_unix_ms())}});
      return Json{{"tokens", std::move(tokens)}};
    }));
  });
  return absl::OkStatus();
}

Json describe(const Group& group, bool with_members) {
  Json json{{"name", group.name}};
  json.update(with_members ? to_json(definition_of(group)) : to_json(edit_of(group.plan)));
  add_in_force(group.plan, group.passing, json);
  json["member_count"] = group.member_count;
  json["version"] = group.version;
  return json;
}

// Keeps the text of the large group that was read last, as its readers tend to come together.
class LastRendered {
 public:
  std::string text_of(const GroupPtr& group) {
    const std::lock_guard lock(mutex_);
    if (group_.lock() != group) {
      text_ = to_text(describe(*group, /*with_members=*/true));
      group_ = group;
    }
    return text_;
  }

 private:
  std::mutex mutex_;
  std::weak_ptr<const Group> group_;
  std::string text_;
};

http::Response show(const GroupPtr& group, std::function<Json()> make) {
  http::Response response = deferred_json(std::move(make));
  response.headers["etag"] = fmt::format("\"{}\"", group->version);
  return response;
}

absl::Status get_group(const std::shared_ptr<LastRendered>& last, const NodeLink& link,
                       const Request& request, const Reply& reply) {
  constexpr std::size_t kFewMembers = 1'000;
  link.read(reply, [last, reply, name = request.path_parameters.at("name")](Instant, AllocatorNode& node) {
    const GroupPtr group = node.config().find(name);
    if (!group) return reply(http::error_response(absl::NotFoundError("no group is named " + excerpt(name))));
    http::Response response = show(group, [group] { return describe(*group, /*with_members=*/true); });
    response.render_is_long = group->member_count + group->ceilings.size() > kFewMembers;
    if (response.render_is_long) response.render = [last, group] { return last->text_of(group); };
    reply(std::move(response));
  });
  return absl::OkStatus();
}

absl::Status find_address(const NodeLink& link, const Request& request, const Reply& reply) {
  const std::string& text = request.path_parameters.at("address");
  const auto asked = parse_member(text);
  absl::Status status = parse_address(text.substr(0, text.find('@'))).status();
  status.Update(asked.status());
  if (!status.ok()) return in_context("address", status);
  link.read(reply, [reply, asked = *asked](Instant, AllocatorNode& node) {
    const Prefix held = node.config().as_held(asked);
    const GroupPtr group = node.config().find(held.base);
    if (!group)
      return reply(http::error_response(
          absl::NotFoundError(to_string(asked) + " is in no group" + hint_at_network(node.config(), asked))));
    reply(show(group, [group, held] {
      Json json = describe(*group, /*with_members=*/false);
      if (!held.base.scope.is_plain()) json["held_as"] = to_string(held);
      if (const Ceiling* const ceiling = group->ceiling_over(held)) json["ceiling"] = to_json(*ceiling);
      return json;
    }));
  });
  return absl::OkStatus();
}

// `groups` runs one past the page if there are more.
Json group_page(const std::vector<GroupPtr>& groups, std::size_t limit, std::size_t total) {
  Json page{{"groups", Json::array()}, {"total", total}, {"next", nullptr}};
  for (std::size_t i = 0; i < std::min(limit, groups.size()); ++i) {
    page["groups"].push_back(describe(*groups[i], /*with_members=*/false));
  }
  if (groups.size() > limit) page["next"] = groups[limit - 1]->name;
  return page;
}

absl::Status list_groups(const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const std::size_t limit, page_size(request));
  const std::string after = http::find(request.query, "after").value_or("");
  link.read_in_turn(reply, [reply, after, limit](Instant, AllocatorNode& node) {
    std::vector<GroupPtr> groups = node.config().list(after, limit + 1);
    const std::size_t count = groups.size();
    reply(deferred_json([groups = std::move(groups), total = node.config().group_count(),
                         limit] { return group_page(groups, limit, total); },
                        count));
  });
  return absl::OkStatus();
}

Json change_page(const std::vector<wire::ChangeRecord>& records, std::size_t limit) {
  Json page{{"changes", Json::array()}, {"next", nullptr}};
  for (const wire::ChangeRecord& record : records) {
    page["changes"].push_back({{"version", record.version()},
                               {"time", time_json(record.unix_ms())},
                               {"actor", record.actor()},
                               {"group", record.group()},
                               {"summary", record.summary()}});
  }
  if (records.size() >= limit) page["next"] = records.back().version();
  return page;
}

absl::Status list_changes(const NodeLink& link, const Request& request, const Reply& reply) {
  HistoryQuery query{.group = http::find(request.query, "group").value_or("")};
  TIDEGATE_ASSIGN(query.limit, page_size(request));
  TIDEGATE_ASSIGN(query.before, parse_number("before", http::find(request.query, "before").value_or("0")));
  link.read_in_turn(reply, [reply, query](Instant, AllocatorNode& node) {
    HistoryPage page = node.config().history_page(query);
    const std::size_t count = page.entries.size();
    reply(deferred_json(
        [page = std::move(page), limit = query.limit] { return change_page(page.records(), limit); }, count));
  });
  return absl::OkStatus();
}

}  // namespace

void add_group_routes(http::Router& router, const NodeLink& link) {
  using enum http::Access;
  router.add({"GET", "/v1/groups", kRead, handler(link, list_groups, {"after", "limit"})});
  router.add({"GET", "/v1/groups/{name}", kRead,
              handler(link, std::bind_front(get_group, std::make_shared<LastRendered>()))});
  router.add({"PUT", "/v1/groups/{name}", kWrite, handler(link, put_group), kMaxGroupBodyBytes});
  router.add({"PATCH", "/v1/groups/{name}", kWrite, handler(link, patch_group), kMaxGroupBodyBytes});
  router.add({"DELETE", "/v1/groups/{name}", kWrite, handler(link, delete_group)});
  router.add({"PUT", "/v1/groups/{name}/boost", kWrite, handler(link, put_boost)});
  router.add({"DELETE", "/v1/groups/{name}/boost", kWrite, handler(link, end_boost)});
  for (const char* method : {"PUT", "DELETE"})
    router.add({method, "/v1/groups/{name}/suspension", kWrite, handler(link, set_suspended)});
  for (const char* method : {"POST", "DELETE"})
    router.add({method, "/v1/groups/{name}/top-up", kWrite, handler(link, top_up)});
  router.add({"GET", "/v1/groups/{name}/tokens", kRead, handler(link, list_tokens)});
  router.add({"POST", "/v1/groups/{name}/tokens", kWrite, handler(link, add_token)});
  for (const char* pattern : {"/v1/groups/{name}/tokens", "/v1/groups/{name}/tokens/{id}"})
    router.add({"DELETE", pattern, kWrite, handler(link, revoke_tokens)});
  router.add({"GET", "/v1/addresses/{address}", kRead, handler(link, find_address)});
  router.add({"GET", "/v1/changes", kRead, handler(link, list_changes, {"group", "before", "limit"})});
}

}  // namespace tidegate::admin
