#include "admin/service.h"

#include <nlohmann/json.hpp>

#include "admin/calls.h"
#include "admin/customer_gate.h"
#include "admin/routes.h"
#include "admin/token_store.h"
#include "base/status.h"
#include "client/token_file.h"
#include "net/secrets.h"

namespace tidegate {
namespace {

constexpr int kHttpThreads = 2;  // One large body being parsed must not hold up every other call.

constexpr const char* kOpenApi =
#include "admin/openapi.inc"
    ;

Json describe_tokens(admin::TokenStore& store) {
  Json json{{"tokens", Json::array()}, {"problem", nullptr}};
  for (const http::Caller& caller : store.callers()) {
    json["tokens"].push_back({{"name", caller.name}, {"access", access_name(caller.access)}});
  }
  if (const absl::Status status = store.status(); !status.ok())
    json["problem"] = std::string(status.message());
  return json;
}

class RunningService final : public AdminService {
 public:
  RunningService(const std::string& token_file, PostToNode post)
      : tokens_(token_file), link_(std::move(post)) {}
  ~RunningService() override { link_.close(); }

  absl::Status listen(AdminOptions host, http::Router router) {
    TIDEGATE_TRY(tokens_.status());
    add_routes(router);
    admin::add_fleet_routes(router, link_, std::move(host.check_removal));
    admin::add_bulk_routes(router, link_, std::move(host.count_quotas), host.usage_backups);
    admin::add_limits_routes(router, link_);
    admin::add_upgrade_routes(router, link_);
    admin::add_outage_policy_routes(router, link_);
    admin::add_status_routes(router, link_, std::move(host.host_problems), std::move(host.host_notes));
    http::ServerOptions& options = host.http;
    options.threads = std::max(options.threads, kHttpThreads);
    options.authenticate = [this](std::string_view secret) { return tokens_.authenticate(secret); };
    options.guests = admin::customer_gate(link_);
    TIDEGATE_ASSIGN(server_, http::Server::start(std::move(options), std::move(router)));
    return absl::OkStatus();
  }

  [[nodiscard]] std::string url() const override { return server_->url(); }
  [[nodiscard]] bool follows_token_file() const override { return tokens_.was_in_force(); }

 private:
  void add_routes(http::Router& router) {
    admin::add_group_routes(router, link_);
    admin::add_event_routes(router, link_);
    const admin::Action tokens = [this](const admin::NodeLink&, const http::Request&,
                                        const http::Reply& reply) {
      reply(admin::json_response(describe_tokens(tokens_)));
      return absl::OkStatus();
    };
    router.add({"GET", "/v1/tokens", http::Access::kRead, admin::handler(link_, tokens)});
    router.add({"GET", "/v1/openapi.json", http::Access::kPublic,
                [](const http::Request&, const http::Reply& reply) { reply({.body = kOpenApi}); }});
  }

  admin::TokenStore tokens_;
  admin::NodeLink link_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<AdminService>> AdminService::start(AdminOptions options, PostToNode post,
                                                                  http::Router router) {
  start_sodium();
  auto service = std::make_unique<RunningService>(options.token_file, std::move(post));
  TIDEGATE_TRY(service->listen(std::move(options), std::move(router)));
  return service;
}

}  // namespace tidegate
