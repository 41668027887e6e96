#include "daemon/override_route.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "lease/stamper.h"
#include "net/clock.h"
#include "net/secrets.h"

namespace tidegate {
namespace {

using nlohmann::json;

constexpr Duration kChallengeLife = 10s;
constexpr std::size_t kLongestOrder = 1024;

struct Order {
  Override override;
  std::uint64_t challenge = 0;
};

// The prefix keeps it from passing for a control message, which the same key signs.
std::string signed_text(std::string_view body) { return fmt::format("tidegate override\n{}", body); }

absl::Status check_signature(const http::Request& request, const Keyring& keys) {
  std::string tag;
  if (absl::Base64Unescape(http::find(request.headers, kSignatureHeader).value_or(""), &tag) &&
      tag.size() == Keyring::kTagBytes && keys.verifies(signed_text(request.body), tag)) {
    return absl::OkStatus();
  }
  return absl::UnauthenticatedError("the order is not signed with this server's key");
}

absl::StatusOr<Order> read_order(const http::Request& request, const Keyring& keys) {
  TIDEGATE_TRY(check_signature(request, keys));
  json body = json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) return absl::InvalidArgumentError("the body must be a JSON object");
  Order order;
  const auto* const mode = std::ranges::find_if(
      kOverrideModes, [&](OverrideMode each) { return body["mode"] == std::string(to_string(each)); });
  if (mode == kOverrideModes.end() || *mode == OverrideMode::kTrial)
    return absl::InvalidArgumentError("mode: it must be even-shares, forward-all or none");
  order.override.mode = *mode;
  if (*mode != OverrideMode::kNone) {
    const json& seconds = body["seconds"];
    if (!seconds.is_number_unsigned() || seconds < 1 || seconds > kLongestOverride / 1s)
      return absl::InvalidArgumentError(fmt::format("seconds: it must be 1 to {}", kLongestOverride / 1s));
    order.override.left = 1s * seconds.get<std::int64_t>();
  }
  if (!body["challenge"].is_string() ||
      !absl::SimpleAtoi(body["challenge"].get<std::string>(), &order.challenge))
    return absl::InvalidArgumentError("challenge: it must be the one that a GET gave");
  return order;
}

// Used on the node's thread only.
class Switch {
 public:
  explicit Switch(const Keyring& keys) : keys_(keys) {}

  [[nodiscard]] http::Response describe(Instant now, const ServerNode& node) const {
    const ServerStatus status = node.status(now);
    json roster = json::array();
    for (const RosterEntry& entry : node.region().servers) {
      if (entry.state != ServerState::kLeaving) roster.push_back(to_string(entry.id));
    }
    const json answer = {{"server", to_string(status.id)},
                         {"mode", to_string(status.override.mode)},
                         {"seconds", std::chrono::ceil<std::chrono::seconds>(status.override.left).count()},
                         {"lease", to_string(status.lease_state)},
                         {"policy_in_use", to_string(status.policy_in_use)},
                         {"ready", status.ready},
                         {"applied_version", status.applied_version},
                         {"roster", roster},
                         {"key_serial", keys_.has_cluster_key() ? json() : json(keys_.serial())},
                         {"challenge", std::to_string(challenges_.stamp(now))}};
    return {.body = answer.dump() + "\n"};
  }

  [[nodiscard]] absl::Status obey(Instant now, ServerNode& node, const Order& order) {
    const Instant issued = challenges_.read(now, order.challenge).value_or(kLongAgo);
    if (issued <= last_order_ || now >= issued + kChallengeLife)
      return absl::AbortedError("challenge: it is old, used, or another server's; get a new one");
    if (node.status(now).override.mode == OverrideMode::kTrial)
      return absl::AbortedError(
          "the region's file has this server on trial, so it forwards everything already");
    last_order_ = issued;
    node.set_override(now, order.override);
    spdlog::warn("override: {} for {} s", to_string(order.override.mode), order.override.left / 1s);
    return absl::OkStatus();
  }

 private:
  const Keyring& keys_;
  lease::Stamper challenges_{local_now(), random_seed()};
  Instant last_order_ = kLongAgo;  // When its challenge was issued.
};

}  // namespace

std::string sign_override(const Keyring& keys, std::string_view body) {
  const Keyring::Tag tag = keys.sign(signed_text(body));
  return absl::Base64Escape(std::string(tag.begin(), tag.end()));
}

void add_override_routes(http::Router& router, const Keyring& keys, const NodeVisitor& visit) {
  const auto state = std::make_shared<Switch>(keys);
  const auto show = [=](const http::Request&, const http::Reply& reply) {
    visit([=](Instant now, const ServerNode& node) { reply(state->describe(now, node)); });
  };
  const auto set = [=, &keys](const http::Request& request, const http::Reply& reply) {
    visit([=, &keys](Instant now, ServerNode& node) {
      const absl::StatusOr<Order> order = read_order(request, keys);
      if (!order.ok()) return reply(http::error_response(order.status()));
      const absl::Status status = state->obey(now, node, *order);
      reply(status.ok() ? state->describe(now, node) : http::error_response(status));
    });
  };
  router.add({"GET", kOverridePath, http::Access::kPublic, show});
  router.add({"PUT", kOverridePath, http::Access::kPublic, set, kLongestOrder});
}

}  // namespace tidegate
