#include "client/api_client.h"

#include <gmock/gmock.h>

#include <mutex>

#include "base/time.h"
#include "client/token_file.h"
#include "http/server.h"

namespace tidegate {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::SizeIs;

// Gives every DELETE of a group the same answer, and notes its idempotency key.
class FakeReplica {
 public:
  explicit FakeReplica(http::Response answer, bool gives_keys_back = true) {
    http::Router router;
    if (!gives_keys_back) answer.headers["idempotency-key"] = "";
    router.add({"DELETE", "/v1/groups/{name}", http::Access::kPublic,
                [this, answer = std::move(answer)](const http::Request& request, const http::Reply& reply) {
                  const std::lock_guard lock(mutex_);
                  keys_.push_back(request.headers.at("idempotency-key"));
                  reply(answer);
                }});
    server_ = http::Server::start({}, std::move(router)).value();
  }

  [[nodiscard]] std::string url() const { return server_->url(); }
  [[nodiscard]] std::vector<std::string> keys() {
    const std::lock_guard lock(mutex_);
    return keys_;
  }

 private:
  std::mutex mutex_;
  std::vector<std::string> keys_;
  std::unique_ptr<http::Server> server_;
};

TEST(ApiClient, RepeatsAWriteElsewhereUnderTheSameKey) {
  FakeReplica cut_off(http::error_response(absl::DeadlineExceededError("no majority")));
  FakeReplica well({.body = R"({"version": 7})"});
  ApiClient client = ApiClient::create({.endpoints = {cut_off.url(), well.url()}}).value();
  EXPECT_EQ(client.delete_group("acme").value(), 7);
  EXPECT_EQ(cut_off.keys(), well.keys());

  EXPECT_EQ(client.delete_group("acme").value(), 7);
  EXPECT_THAT(cut_off.keys(), SizeIs(1));
  EXPECT_NE(well.keys().at(0), well.keys().at(1));
}

TEST(ApiClient, TakesNoLongCallPastAReplicaThatIsBusyWithAnother) {
  FakeReplica busy(http::error_response(absl::ResourceExhaustedError("busy with another import")));
  FakeReplica idle({.body = R"({"version": 7})"});
  ApiClient client = ApiClient::create({.endpoints = {busy.url(), idle.url()}, .patience = 300ms}).value();
  EXPECT_THAT(client.call({.method = "DELETE", .path = "/v1/groups/acme"}, kBulkAttempt).status().message(),
              HasSubstr("busy"));
  EXPECT_THAT(idle.keys(), SizeIs(0));
}

TEST(ApiClient, DoesNotRepeatARefusal) {
  FakeReplica replica(http::error_response(absl::FailedPreconditionError("if_version: it is 9")));
  ApiClient client = ApiClient::create({.endpoints = {replica.url()}}).value();
  EXPECT_EQ(client.delete_group("acme").status(), absl::FailedPreconditionError("if_version: it is 9"));
  EXPECT_THAT(replica.keys(), SizeIs(1));
}

TEST(ApiClient, NeverDeniesAChangeThatMayBeSaved) {
  FakeReplica unsure(http::error_response(absl::DeadlineExceededError("it may be saved")));
  FakeReplica sure(http::error_response(absl::UnavailableError("it was not made")));
  for (const std::vector<std::string>& endpoints :
       {std::vector{unsure.url(), sure.url()}, {sure.url(), unsure.url()}}) {
    ApiClient client = ApiClient::create({.endpoints = endpoints, .patience = 500ms}).value();
    EXPECT_EQ(client.delete_group("acme").status(), absl::UnavailableError("it may be saved"));
  }
}

TEST(ApiClient, ARefusalThatComesBeforeTheKeyDoesNotDenyAnEarlierAttempt) {
  FakeReplica unsure(http::error_response(absl::DeadlineExceededError("it may be saved")));
  for (const http::Response& answer : {http::error_response(absl::PermissionDeniedError("it may only read")),
                                       {.status = 404, .body = "<html>"},
                                       {.body = "<html>"},
                                       {.status = 404, .body = R"({"error": {"code": 404}})"},
                                       {.body = R"({"status": "ok"})"}}) {
    FakeReplica other(answer);
    ApiClient client =
        ApiClient::create({.endpoints = {unsure.url(), other.url()}, .patience = 500ms}).value();
    EXPECT_EQ(client.delete_group("acme").status(), absl::UnavailableError("it may be saved"))
        << answer.status;
  }
}

TEST(ApiClient, TakesAProxysFailureForAChangeThatMayBeSaved) {
  FakeReplica sure(http::error_response(absl::UnavailableError("it was not made")));
  for (const int status : {500, 502, 503, 504}) {
    FakeReplica proxy({.status = status, .body = "<html>"});
    ApiClient client = ApiClient::create({.endpoints = {proxy.url(), sure.url()}, .patience = 100ms}).value();
    const absl::Status error = client.delete_group("acme").status();
    EXPECT_TRUE(absl::IsUnavailable(error)) << error;
    EXPECT_THAT(error.message(), HasSubstr("the change may or may not be saved"));
  }
}

TEST(ApiClient, SoItDoesAnyOtherAnswerOfAGateway) {
  const auto error = [](int status, const std::string& code) {
    return http::Response{.status = status,
                          .body = R"({"error": {"message": "no", "code": ")" + code + "\"}}"};
  };
  for (const http::Response& answer : {error(500, "InternalServerError"),
                                       error(404, "ResourceNotFound"),
                                       error(503, "unavailable"),
                                       {.status = 302},
                                       {.body = "<html>"},
                                       {.body = R"({"version": "1.2"})"}}) {
    FakeReplica gateway(answer);
    ApiClient client = ApiClient::create({.endpoints = {gateway.url()}, .patience = 100ms}).value();
    const absl::Status result = client.delete_group("acme").status();
    EXPECT_TRUE(absl::IsUnavailable(result)) << result;
    EXPECT_THAT(result.message(), HasSubstr("the change may or may not be saved")) << answer.status;
  }
}

TEST(ApiClient, DoesNotRepeatAWriteThatAGatewayRefusesToPassOn) {
  for (const int status : {403, 413}) {
    FakeReplica gateway({.status = status, .body = "<html>"});
    ApiClient client = ApiClient::create({.endpoints = {gateway.url()}, .patience = 100ms}).value();
    const absl::Status result = client.delete_group("acme").status();
    // A filter of answers sends 403 after the replica has saved the change.
    EXPECT_EQ(absl::IsUnavailable(result), status == 403);
    EXPECT_EQ(testing::Value(result.message(), HasSubstr("may or may not be saved")), status == 403);
    EXPECT_THAT(gateway.keys(), SizeIs(1));
  }
}

TEST(ApiClient, AGatewaysCopyOfAReplicasRefusalIsNotBelieved) {
  http::Response refusal = http::error_response(absl::NotFoundError("there is no group called acme"));
  const auto result = [&] {
    const FakeReplica replica(refusal);
    return ApiClient::create({.endpoints = {replica.url()}, .patience = 100ms})
        ->delete_group("acme")
        .status();
  };
  EXPECT_TRUE(absl::IsNotFound(result()));
  refusal.headers["idempotency-key"] = "of-the-call-that-it-was-copied-from";
  EXPECT_THAT(result().message(), HasSubstr("the change may or may not be saved"));
}

TEST(ApiClient, ARefusalWithoutTheCallsKeyLeavesAWriteUncertain) {
  FakeReplica gateway(http::error_response(absl::NotFoundError("there is no group called acme")),
                      /*gives_keys_back=*/false);
  ApiClient client = ApiClient::create({.endpoints = {gateway.url()}, .patience = 100ms}).value();
  const absl::Status result = client.delete_group("acme").status();
  EXPECT_TRUE(absl::IsUnavailable(result)) << result;
}

// Its export takes as long as `probes` checks of its health. With none, it freezes as the export begins.
class ExportingReplica {
 public:
  explicit ExportingReplica(int probes) : probes_left_(probes) {
    http::Router router;
    const auto add = [&](const char* path, auto handler) {
      router.add({"GET", path, http::Access::kPublic,
                  [this, handler](const http::Request&, const http::Reply& reply) {
                    const std::lock_guard lock(mutex_);
                    handler(reply);
                  },
                  /*max_body=*/0, /*timeout=*/1min});
    };
    add("/readyz", [this](const http::Reply& reply) { kept_.empty() ? reply({}) : kept_.push_back(reply); });
    add("/v1/export", [this](const http::Reply& reply) { kept_.push_back(reply); });
    add("/healthz", [this](const http::Reply& reply) {
      if (probes_left_ == 0) return kept_.push_back(reply);
      if (!kept_.empty() && --probes_left_ == 0) kept_.front()({.body = "groups"});
      reply({});
    });
    server_ = http::Server::start({}, std::move(router)).value();
  }
  ExportingReplica(const ExportingReplica&) = delete;
  ExportingReplica& operator=(const ExportingReplica&) = delete;
  ~ExportingReplica() {
    const std::lock_guard lock(mutex_);
    kept_.clear();
  }

  [[nodiscard]] std::string url() const { return server_->url(); }

 private:
  std::mutex mutex_;
  int probes_left_;
  std::vector<http::Reply> kept_;
  std::unique_ptr<http::Server> server_;
};

TEST(ApiClient, LeavesAFrozenReplicaInALongCallAndWaitsForOneThatWorks) {
  const ExportingReplica frozen(0);
  const ExportingReplica slow(6);
  ApiClient client =
      ApiClient::create({.endpoints = {frozen.url(), slow.url()}, .patience = 1s, .attempt = 1s}).value();
  const auto answer = client.call({.method = "GET", .path = "/v1/export"}, 20s);
  ASSERT_TRUE(answer.ok()) << answer.status();
  EXPECT_EQ(answer->body, "groups");
}

TEST(ApiClient, AsksEachReplicaOnceAboutATokenThatOneDoesNotKnow) {
  FakeReplica behind(http::error_response(absl::UnauthenticatedError("who?")));
  FakeReplica well({.body = R"({"version": 7})"});
  FakeReplica unsure(http::error_response(absl::DeadlineExceededError("it may be saved")));
  const auto delete_at = [](std::vector<std::string> endpoints, std::chrono::milliseconds patience) {
    return ApiClient::create({.endpoints = std::move(endpoints), .patience = patience})->delete_group("acme");
  };
  EXPECT_EQ(delete_at({behind.url(), behind.url()}, 60s).status(), absl::UnauthenticatedError("who?"));
  EXPECT_THAT(behind.keys(), SizeIs(2));
  EXPECT_EQ(delete_at({behind.url(), well.url()}, 60s).value(), 7);
  EXPECT_EQ(delete_at({unsure.url(), behind.url()}, 500ms).status(),
            absl::UnavailableError("it may be saved"));
}

TEST(ApiClient, DoesNotTakeAStrangersAnswerForSuccess) {
  FakeReplica stranger({.body = "<html>"});
  EXPECT_FALSE(
      ApiClient::create({.endpoints = {stranger.url()}, .patience = 100ms})->delete_group("acme").ok());
  EXPECT_THAT(ApiClient::create({.endpoints = {"a0:7000"}}).status().ToString(),
              HasSubstr("https://HOST:PORT"));
}

TEST(TokenFile, ReadsBothFormsAndKeepsSecretsOutOfErrors) {
  const std::string from_init(64, 'a');
  const auto tokens =
      parse_tokens("# On call\r\n" + from_init + "\r\n\r\ngrafana read fedcba9876543210\n").value();
  EXPECT_EQ(write_tokens(tokens), "admin write " + from_init + "\ngrafana read fedcba9876543210\n");
  for (const char* text : {"\nme own hush-hush-hush-hush", "\nhush",
                           "you read hush-hush-hush-hush\nme read hush-hush-hush-hush"}) {
    EXPECT_THAT(parse_tokens(text).status().ToString(),
                ::testing::AllOf(HasSubstr("line 2"), Not(HasSubstr("hush"))));
  }
}

}  // namespace
}  // namespace tidegate
