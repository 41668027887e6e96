#include "admin/customer_gate.h"

#include <fmt/format.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "admin/customer_turns.h"
#include "admin/customer_view.h"
#include "admin/group_secret.h"
#include "client/group_json.h"
#include "config/state/machine.h"
#include "net/clock.h"
#include "node/allocator_node.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;
using http::Response;

// What a group's token may GET. A call must name that group in the path, or else is given it as `group`.
struct Rule {
  std::string_view pattern;
  const char* placeholder = nullptr;
};
constexpr std::array<Rule, 6> kRules = {{{"/v1/groups/{name}", "name"},
                                         {"/v1/groups/{name}/quota", "name"},
                                         {"/v1/usage/{name}", "name"},
                                         {"/v1/explain/{subject}", "subject"},
                                         {"/v1/rates"},
                                         {"/v1/events"}}};

// Only the errors about a call's own parameters are sure to name no node.
Response without_cause(Response response) {
  if (response.status < 429) return response;
  return http::error_response(response.status == 429
                                  ? absl::ResourceExhaustedError("the region is busy; try again")
                                  : absl::UnavailableError("the region cannot answer now; try again"));
}

Response narrowed(Response response, std::string_view pattern, const CustomerView& view,
                  std::shared_ptr<void> turn) {
  if (response.status == 404 && pattern == "/v1/usage/{name}")  // Its message may have the serial.
    return http::error_response(absl::NotFoundError("this replica has no usage of the group yet"));
  if (response.status != 200) return without_cause(std::move(response));
  response.headers.erase("etag");
  response.render = [turn = std::move(turn), view, render = response.render,
                     body = std::exchange(response.body, {})] {
    Json json = Json::parse(render ? render() : body);
    view.narrow(json);
    return to_text(json);
  };
  response.render_is_long = true;
  return response;
}

absl::Status open_cursors(const CustomerView& view, Request& request) {
  for (auto& [name, value] : request.query) {
    if ((name != "after" && name != "before") || value.empty()) continue;
    std::optional<std::string> cursor = view.open_cursor(value);
    if (!cursor)
      return http::expired_error(name + ": this cursor is not of this group's tokens; leave it out");
    value = *std::move(cursor);
  }
  return absl::OkStatus();
}

// Makes the request one about that group alone, or refuses it. The refusal is the same whether or not another
// exists.
absl::Status narrow(std::string_view pattern, const Group& group, Request& request) {
  const auto* const rule = std::ranges::find(kRules, pattern, &Rule::pattern);
  const auto insist = [&request](const char* parameter, const std::string& value) {
    return request.query.try_emplace(parameter, value).first->second == value;
  };
  bool is_own = rule != kRules.end() &&
                (rule->placeholder != nullptr ? request.path_parameters.at(rule->placeholder) == group.name
                                              : insist("group", group.name));
  if (pattern == "/v1/usage/{name}") {
    is_own = is_own && insist("serial", "0");
    request.query["serial"] = std::to_string(group.limits.serial);
  }
  if (pattern == "/v1/explain/{subject}") is_own = is_own && insist("by", "name");
  request.only_serial = group.limits.serial;
  if (is_own) return pattern == "/v1/events" ? open_cursors(CustomerView(group), request) : absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format(
      "this token reads only the plan, quota, rates, usage, events and explanations of {}", group.name));
}

class Gate : public std::enable_shared_from_this<Gate> {
 public:
  explicit Gate(NodeLink link) : link_(std::move(link)) {}

  // This replica's own state decides who may begin, unless it lacks the token, which may be new. The answer
  // waits for a read, so nothing leaves after a revocation, nor of a later group of that name.
  void serve(const http::Route& route, Request request, const Reply& reply) {
    const std::string secret = http::bearer_token(request).value_or("");
    const auto call =
        std::make_shared<Call>(Call{route.pattern, route.handler, std::move(request), reply,
                                    std::string(group_in_secret(secret)), digest_of_secret(secret)});
    link_.peek([self = shared_from_this(), call](Instant now, AllocatorNode& node) {
      if (const GroupPtr group = call->holder(now, node)) return self->admit(call, *group);
      self->confirm(call, [self, call](const Group& group) { self->admit(call, group); });
    });
  }

 private:
  struct Call {
    std::string pattern;
    http::Handler handler;
    Request request;
    Reply reply;
    std::string group;
    std::string digest;

    [[nodiscard]] GroupPtr holder(Instant now, const AllocatorNode& node) const {
      const GroupPtr found = node.config().find(group);
      return found && accepts(*found, digest, node.region_unix_ms(now)) ? found : nullptr;
    }
  };
  using CallPtr = std::shared_ptr<Call>;

  void confirm(const CallPtr& call, std::function<void(const Group&)> then) {
    link_.read([call](Response failure) { call->reply(without_cause(std::move(failure))); },
               [call, then = std::move(then)](Instant now, AllocatorNode& node) {
                 if (const GroupPtr group = call->holder(now, node)) return then(*group);
                 call->reply(http::error_response(
                     absl::UnauthenticatedError("the token is not known to this region")));
               });
  }

  void admit(const CallPtr& call, const Group& group) {
    absl::Status status = narrow(call->pattern, group, call->request);
    const CustomerTurns::Call kind{group.limits.serial,
                                   call->pattern == "/v1/events" && call->request.query.contains("wait")};
    if (status.ok()) {
      const std::scoped_lock lock(mutex_);
      status = turns_.enter(local_now(), kind,
                            [this, call, kind, view = CustomerView(group)] { run(call, kind, view); });
    }
    status.ok() ? start_due() : call->reply(http::error_response(status));
  }

  // The turn lasts until the answer is written out, or the handler has dropped the call.
  void run(const CallPtr& call, CustomerTurns::Call kind, const CustomerView& view) {
    const auto self = shared_from_this();
    const auto turn =
        std::make_shared<std::shared_ptr<void>>(nullptr, [self, kind](void*) { self->leave(kind); });
    std::exchange(call->handler,
                  nullptr)(std::move(call->request), [self, call, turn, view](Response response) {
      self->confirm(call, [call, answer = narrowed(std::move(response), call->pattern, view,
                                                   std::move(*turn))](const Group&) { call->reply(answer); });
    });
  }

  void leave(CustomerTurns::Call kind) {
    std::unique_lock lock(mutex_);
    turns_.leave(local_now(), kind);
    lock.unlock();
    if (!link_.is_closed())
      link_.peek([self = shared_from_this()](Instant, AllocatorNode&) { self->start_due(); });
  }

  void start_due() {
    std::unique_lock lock(mutex_);
    const std::vector<CustomerTurns::Start> due = turns_.take_due(local_now());
    lock.unlock();
    for (const CustomerTurns::Start& start : due) start();
  }

  NodeLink link_;
  std::mutex mutex_;
  CustomerTurns turns_{http::most_connections({}) / 4};  // Half of the places for readers of events.
};

}  // namespace

http::Guests customer_gate(const NodeLink& link) {
  return {std::string(kGroupSecretPrefix), std::bind_front(&Gate::serve, std::make_shared<Gate>(link))};
}

}  // namespace tidegate::admin
