#include <fmt/chrono.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <mutex>

#include "admin/live_region.h"
#include "cluster/program.h"
#include "cluster/unused_address.h"
#include "http/server.h"
#include "net/socket.h"

// Commands that would do harm, or cannot finish, say so.
namespace tidegate {
namespace {

using nlohmann::json;
using ::testing::AllOf;
using ::testing::HasSubstr;

class Slips : public LiveRegion {
 protected:
  std::string exit_with(int code, const std::string& command) {
    const Outcome outcome = run(command);
    EXPECT_EQ(outcome.exit_code, code) << command << ": " << outcome.output;
    return outcome.output;
  }

  // A removal is rightly refused while a node that stays is stalled.
  void remove_once_allowed(const std::string& node) {
    Outcome outcome;
    eventually([&] { return (outcome = run("tidegate fleet remove " + node)).exit_code != 1; });
    ASSERT_EQ(outcome.exit_code, 0) << outcome.output;
  }
};

TEST_F(Slips, AListingsSummaryThatIsPutBackLosesNoMember) {
  ASSERT_EQ(run("tidegate group set listed --cap 100Mbps --members 10.9.9.9").exit_code, 0);
  const nlohmann::json groups = call("GET", "/v1/groups").json["groups"];
  const auto summary =
      std::ranges::find_if(groups, [](const auto& group) { return group["name"] == "listed"; });
  EXPECT_EQ(call("PUT", "/v1/groups/listed", summary->dump()).status, 400);
  EXPECT_EQ(call("GET", "/v1/groups/listed").json["member_count"], 1);
}

TEST_F(Slips, AnEmptyFlagInACallIsNoConsent) {
  exit_with(0, "tidegate group set acme --cap 100Mbps");
  const std::string other = "name,mode,ingress_cap,egress_cap,members\nother,strict,10Mbps,10Mbps,\n";
  EXPECT_EQ(call("POST", "/v1/import?replace=&allow_mass_delete=", other).status, 400);
  EXPECT_EQ(call("GET", "/v1/groups/acme").status, 200);
}

TEST_F(Slips, AFileOfMembersMayHaveAByteOrderMark) {
  for (const char* encoding : {"UTF-8", "UTF-16LE", "UTF-16BE"}) {
    exit_with(0, fmt::format(R"(printf '\357\273\27710.0.0.1\r\n10.0.0.9\r\n' | iconv -f UTF-8 -t {} > list)",
                             encoding));
    exit_with(0, "tidegate group set acme --cap 100Mbps --members-file list");
    EXPECT_EQ(call("GET", "/v1/groups/acme").json["member_count"], 2) << encoding;
  }
}

TEST_F(Slips, ABackupToStandardOutputByItsNameIsWhole) {
  exit_with(0, "tidegate group set acme --cap 100Mbps && tidegate backup /dev/stdout | cat > piped");
  exit_with(0, "tidegate restore piped --dry-run");
}

TEST_F(Slips, CommandsKeepTheCommentsOfATokenFile) {
  exit_with(
      0,
      "tidegate token add few a write && echo '# for graphs' >> few && tidegate token add few b read && "
      "tidegate token add few c read && tidegate token remove few a");
  EXPECT_EQ(exit_with(0, "cut -c-6 few"), "# for \nb read\nc read\n");
}

TEST_F(Slips, ABillWaitsForTheLastSecondOfAPeriodThatHasJustEnded) {
  std::atomic<int> calls = 0;
  http::Router router;
  router.add({"GET", "/v1/usage", http::Access::kPublic, [&](const http::Request&, const http::Reply& reply) {
                reply({.body = json{{"from", nullptr},
                                    {"until", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))},
                                    {"open", ++calls < 3},
                                    {"groups", json::array()},
                                    {"next_after", nullptr}}
                                   .dump()});
              }});
  const auto allocator = http::Server::start({}, std::move(router)).value();
  EXPECT_EQ(
      json::parse(exit_with(0, "tidegate usage --json --dir cluster --endpoint " + allocator->url()))["open"],
      false);
}

// Its clock is a day ahead of the region's, so it does not wait.
TEST_F(Slips, ABillInCsvSaysWhetherItIsOpen) {
  std::atomic<bool> is_open = false;
  http::Router router;
  router.add({"GET", "/v1/usage", http::Access::kPublic, [&](const http::Request&, const http::Reply& reply) {
                json page = R"({"from": null, "intervals_with_gaps": 0, "next_after": null, "groups": [
                    {"group": "acme", "serial": 1, "ingress": {"bytes": 1, "p95_bps": null},
                     "egress": {"bytes": 1, "p95_bps": null}}]})"_json;
                page["until"] = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr) - 86400));
                page["open"] = is_open.load();
                reply({.body = page.dump()});
              }});
  const auto allocator = http::Server::start({}, std::move(router)).value();
  for (const bool open : {true, false}) {
    is_open = open;
    EXPECT_THAT(exit_with(0, "tidegate usage --csv --dir cluster --endpoint " + allocator->url()),
                AllOf(HasSubstr(",intervals_with_gaps,open"), HasSubstr(fmt::format(",0,{}", open))));
  }
}

TEST_F(Slips, AnEmptyValueChangesNothing) {
  exit_with(0, "tidegate group set acme --cap 100Mbps --members 100.64.0.1 && : > empty");
  const std::string before = call("GET", "/v1/groups/acme").body;
  for (const char* members :
       {"--members ''", "--members ' '", "--members-file empty", "--replace --cap 1Gbps --members ''"})
    EXPECT_THAT(exit_with(2, fmt::format("tidegate group set acme {}", members)), HasSubstr("--no-members"));
  for (const char* option :
       {"--if-version", "--idempotency-key", "--members-file", "--egress-cap", "--dir"}) {
    EXPECT_THAT(exit_with(2, fmt::format("tidegate group set acme --shadow {} ''", option)),
                AllOf(HasSubstr(option), HasSubstr("empty")));
  }
  exit_with(2, "tidegate group delete acme --if-version ''");
  EXPECT_EQ(call("GET", "/v1/groups/acme").body, before);

  exit_with(0, "tidegate group list --after '' && tidegate group set acme --no-members");
  EXPECT_EQ(call("GET", "/v1/groups/acme").json["members"], json::array());
}

// Each of these would otherwise act on more than was meant: the region of /etc/tidegate, or every customer.
TEST_F(Slips, AnEmptyNameIsNoAbsentOne) {
  for (const char* command : {"override show --dir ''", "usage ''", "changes ''", "rollout ''"})
    EXPECT_THAT(exit_with(2, fmt::format("tidegate {}", command)), HasSubstr("the value is empty"));
}

TEST_F(Slips, AChangeThatIsSavedButCannotBePrintedDoesNotExitAsIfNothingHadChanged) {
  std::ignore = run("tidegate export > groups.csv && echo other,strict,10Mbps,10Mbps, >> groups.csv");
  for (const char* command :
       {"group set acme --cap 100Mbps", "group delete acme --json", "import groups.csv", "fleet cordon s0",
        "fleet uncordon s0 --json", "token add new-tokens deploy write"}) {
    EXPECT_THAT(exit_with(4, fmt::format("(tidegate {} > /dev/full)", command)),
                AllOf(HasSubstr("cannot write the output"), HasSubstr("saved")));
  }
  exit_with(1, "(tidegate group list > /dev/full)");
}

TEST_F(Slips, AFlagThatIsGivenAsFalseMeansItsOpposite) {
  for (const auto& [flag, shadow] : {std::pair{"--shadow", true},
                                     {"--shadow=false", false},
                                     {"--no-shadow=false", true},
                                     {"--no-shadow", false}}) {
    exit_with(0, fmt::format("tidegate group set acme --cap 100Mbps {}", flag));
    EXPECT_EQ(call("GET", "/v1/groups/acme").json["shadow"], shadow) << flag;
  }
}

TEST_F(Slips, AWriteThatCannotHonourAConditionIsRefused) {
  const std::string groups = "name,mode,ingress_cap,egress_cap,members\nacme,strict,10Mbps,10Mbps,\n";
  for (const auto& [header, value] : {std::pair{"if-match", "\"1\""}, {"if-none-match", "*"}}) {
    EXPECT_THAT(call("POST", "/v1/import", groups, {{header, value}}).error(), HasSubstr(header));
    EXPECT_EQ(call("PUT", "/v1/servers/s0/cordon", "", {{header, value}}).status, 400);
  }
  EXPECT_EQ(call("GET", "/v1/groups/acme").status, 404);
  EXPECT_EQ(call("POST", "/v1/import", groups).status, 200);
}

// Else that server would be left with one replica of two.
TEST_F(Slips, NoChangeOfAllocatorsCutsAServerOffFromItsMajority) {
  fault("partition", "s1", "a2");
  ASSERT_TRUE(eventually(
      [&] { return testing::Value(call("GET", "/v1/status").body, HasSubstr("out of touch with a2: s1")); }));
  const std::string via_a2 = " --dir cluster --endpoint " + cluster->manifest().allocators[2].admin;
  EXPECT_THAT(exit_with(1, "tidegate fleet remove s1 --powered-off" + via_a2), HasSubstr("s1 is running"));
  EXPECT_THAT(exit_with(1, "tidegate fleet remove a1"), HasSubstr("s1 would not reach a majority"));
  exit_with(0, "tidegate fleet remove a2");
  EXPECT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == true; }));
}

// As when the only allocator is replaced by one that a server does not reach.
TEST_F(Slips, TheOnlyAllocatorThatAServerReachesStays) {
  exit_with(0, "tidegate fleet remove a2");
  fault("partition", "s1", "a1");
  ASSERT_TRUE(eventually(
      [&] { return testing::Value(call("GET", "/v1/status").body, HasSubstr("out of touch with a1: s1")); }));
  EXPECT_THAT(exit_with(1, "tidegate fleet remove a0"), HasSubstr("s1 would not reach a majority"));
  exit_with(0, "tidegate fleet remove a1");
}

// The first step of replacing the only allocator. The newcomer will be needed for every lease.
TEST_F(Slips, ANewcomerWaitsForItsVoteWhileItMissesAServerThatWouldNeedIt) {
  remove_once_allowed("a2");
  remove_once_allowed("a1");
  fault("wipe", "a1");
  fault("partition", "s1", "a1");
  const auto status = [&] { return call("GET", "/v1/status"); };
  const auto is_leased = [&] { return status().json["servers"][1]["lease"] == "leased"; };
  ASSERT_TRUE(eventually(is_leased));
  const std::string address = cluster->manifest().allocators[1].control;
  EXPECT_THAT(exit_with(4, "tidegate fleet add a1 --wait-timeout 3 " + address),
              HasSubstr("reach the servers"));
  EXPECT_TRUE(
      eventually([&] { return testing::Value(status().body, HasSubstr("out of touch with a1: s1")); }));
  EXPECT_TRUE(
      eventually([&] { return testing::Value(status().body, HasSubstr("or they are removed: s1")); }));
  EXPECT_EQ(status().json["allocators"][1]["state"], "joining");
  EXPECT_TRUE(eventually(is_leased));
  fault("heal");
  EXPECT_TRUE(eventually([&] { return status().json["allocators"][1]["state"] == "active"; }));
  EXPECT_TRUE(eventually(is_leased));
}

TEST_F(Slips, ANewcomerGoesOnWaitingThoughThatServerIsDownAndTheLeaderRestarts) {
  remove_once_allowed("a2");
  remove_once_allowed("a1");
  fault("wipe", "a1");
  fault("partition", "s1", "a1");
  const auto status = [&] { return call("GET", "/v1/status"); };
  const auto is_leased = [&] { return status().json["servers"][1]["lease"] == "leased"; };
  const auto is_awaited_by = [&](std::size_t replica) {
    return eventually([&] {
      return testing::Value(call("GET", "/v1/status", "", {}, replica).body,
                            HasSubstr("or they are removed: s1"));
    });
  };
  ASSERT_TRUE(eventually(is_leased));
  exit_with(4, "tidegate fleet add a1 --wait-timeout 3 " + cluster->manifest().allocators[1].control);
  ASSERT_TRUE(is_awaited_by(0));
  ASSERT_TRUE(is_awaited_by(1));  // The newcomer judges by itself.
  fault("kill", "s1");
  fault("kill", "a0");
  fault("start", "a0");
  std::this_thread::sleep_for(8s);  // Longer than a new leader's doubt.
  ASSERT_TRUE(is_awaited_by(0));
  fault("start", "s1");
  EXPECT_TRUE(eventually(is_leased));
  EXPECT_EQ(status().json["allocators"][1]["state"], "joining");
  fault("heal");
  EXPECT_TRUE(eventually([&] { return status().json["allocators"][1]["state"] == "active"; }));
}

TEST_F(Slips, ARegionWhoseServersAreAllCordonedIsNotHealthy) {
  exit_with(0, "tidegate fleet cordon s0 && tidegate fleet cordon s1");
  EXPECT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == true; }));
  exit_with(0, "tidegate fleet cordon s2");
  EXPECT_TRUE(eventually(
      [&] { return testing::Value(call("GET", "/v1/status").body, HasSubstr("every server is cordoned")); }));
}

TEST_F(Slips, StatusNamesAnotherReplicaThatStillTrustsItsDisk) {
  json file = json::parse(std::ifstream(scratch / "cluster/region.json"));
  const std::string control = unused_address();
  file["allocators"].push_back({{"id", "a3"}, {"control", control}, {"admin", unused_address()}});
  std::ofstream(scratch / "cluster/copy.json") << file;
  const Program trusting(
      {"allocator", "--config", scratch / "cluster/copy.json", "--id", "a3", "--trust-disk"});
  exit_with(0, "tidegate fleet add a3 " + control);
  EXPECT_TRUE(eventually([&] {
    return testing::Value(call("GET", "/v1/status").body, HasSubstr("a3 still runs with --trust-disk"));
  }));
}

TEST_F(Slips, TheLastServerCannotBeDrained) {
  for (const char* server : {"s0", "s1"})
    EXPECT_EQ(call("DELETE", fmt::format("/v1/servers/{}", server)).status, 200);
  EXPECT_THAT(exit_with(1, "tidegate fleet drain s2"), HasSubstr("add another first"));
}

TEST_F(Slips, AReplacementThatStopsHalfwaySaysWhatWasSaved) {
  fault("kill", "a2");
  ASSERT_TRUE(eventually([&] {
    const json allocators = call("GET", "/v1/status").json["allocators"];
    return allocators[0]["healthy"] == true && allocators[1]["healthy"] == true &&
           allocators[2]["healthy"] == false;
  }));
  const std::string taken = cluster->manifest().servers[0].control;
  EXPECT_THAT(
      exit_with(4, "tidegate fleet replace a2 a3 " + taken),
      AllOf(HasSubstr("a2 was removed"), HasSubstr("cannot both be at"), HasSubstr("tidegate fleet add a3")));
}

TEST_F(Slips, AReplacementWhoseFirstStepIsNotCompleteSaysHowToFinish) {
  ASSERT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == true; }));
  const Fd unanswered = bind_udp(Endpoint::loopback(0)).value();
  EXPECT_THAT(exit_with(4, "tidegate fleet replace a2 a3 --wait-timeout 0 " +
                               Endpoint::of_socket(unanswered.get()).to_string()),
              AllOf(HasSubstr("a3 is not active yet"), HasSubstr("finish with `tidegate fleet remove a2`")));
}

TEST_F(Slips, AGatewaysPageReplacesNoBackupOrExport) {
  http::Router router;
  for (const char* path : {"/readyz", "/v1/backup", "/v1/export"}) {
    router.add({"GET", path, http::Access::kPublic,
                [](const http::Request&, const http::Reply& reply) { reply({.body = "<html>Back soon"}); }});
  }
  const auto gateway = http::Server::start({}, std::move(router)).value();
  for (const char* command : {"backup", "export"}) {
    exit_with(0, fmt::format("tidegate {} saved && cp saved copy", command));
    exit_with(3, fmt::format("tidegate {} saved --dir cluster --endpoint {}", command, gateway->url()));
    exit_with(0, "cmp saved copy");
  }
}

// Answers the calls that replace a0 with a3, one at a time.
class ScriptedReplica {
 public:
  using Answer = std::function<http::Response(const http::Request&)>;

  ScriptedReplica(Answer status, Answer add, Answer remove) {
    http::Router router;
    const auto serve = [&](const char* method, const char* path, Answer answer) {
      router.add({method, path, http::Access::kPublic,
                  [this, answer = std::move(answer)](const http::Request& request, const http::Reply& reply) {
                    const std::lock_guard lock(mutex_);
                    reply(answer(request));
                  }});
    };
    serve("GET", "/v1/status", std::move(status));
    serve("PUT", "/v1/allocators/a3", std::move(add));
    serve("DELETE", "/v1/allocators/a0", std::move(remove));
    server_ = http::Server::start({}, std::move(router)).value();
  }

  [[nodiscard]] std::string url() const { return server_->url(); }
  [[nodiscard]] std::string replace_command() const {
    return "tidegate fleet replace a0 a3 127.0.0.1:1 --dir cluster --timeout 0 --endpoint " + server_->url();
  }

 private:
  std::mutex mutex_;
  std::unique_ptr<http::Server> server_;
};

http::Response saved() { return {.body = R"({"version": 1})"}; }

// `old_health` is none once a0 has been removed.
http::Response status_with(std::optional<bool> old_health, bool has_leader = true) {
  json allocators = json::array({{{"id", "a3"}, {"state", "active"}, {"healthy", has_leader}}});
  if (old_health) allocators.push_back({{"id", "a0"}, {"state", "active"}, {"healthy", *old_health}});
  return {.body = json{{"version", 1}, {"allocators", allocators}}.dump()};
}

TEST_F(Slips, AGatewaysAnswerToALaterQuestionDoesNotDenyASavedStep) {
  const ScriptedReplica gateway([](const auto&) { return http::Response{.body = R"({"status": "away"})"}; },
                                [](const auto&) { return saved(); }, [](const auto&) { return saved(); });
  exit_with(4, "tidegate fleet remove a0 --wait-timeout 0 --dir cluster --endpoint " + gateway.url());
}

// The leader dies once a3 has joined. The first removal is refused, and the second is saved but not answered.
TEST_F(Slips, AReplacementOutlastsAnElection) {
  std::string refused_key;
  std::string saved_key;
  const ScriptedReplica replica(
      [&](const auto&) { return status_with(saved_key.empty() ? std::optional(true) : std::nullopt); },
      [](const auto&) { return saved(); },
      [&](const http::Request& request) {
        const std::string& key = request.headers.at("idempotency-key");
        if (refused_key.empty()) refused_key = key;
        if (key == refused_key) return http::error_response(absl::AbortedError("no majority"));
        if (key == saved_key) return saved();
        if (!saved_key.empty()) return http::error_response(absl::NotFoundError("a0 is not an allocator"));
        saved_key = key;
        return http::error_response(absl::DeadlineExceededError("the change may still be made"));
      });
  EXPECT_THAT(exit_with(0, replica.replace_command()), HasSubstr("a0 is removed"));
}

TEST_F(Slips, ALiveAllocatorDoesNotGoFirstForAnElection) {
  int looks = 0;
  bool added = false;
  bool removed = false;
  const ScriptedReplica replica(
      [&](const auto&) {
        ++looks;  // Nobody leads, and then the leader has not heard a0 yet.
        return removed ? status_with(std::nullopt) : status_with(looks > 3, looks > 2);
      },
      [&](const auto&) {
        added = true;
        return saved();
      },
      [&](const auto&) {
        EXPECT_TRUE(added);
        removed = true;
        return saved();
      });
  exit_with(0, replica.replace_command());
}

TEST_F(Slips, AnAllocatorThatHasJustDiedGoesFirst) {
  bool missed = false;
  bool removed = false;
  const ScriptedReplica replica(
      [&](const auto&) { return removed ? status_with(std::nullopt) : status_with(!missed); },
      [&](const auto&) {
        missed = true;
        return removed ? saved() : http::error_response(absl::AbortedError("remove a dead replica first"));
      },
      [&](const auto&) {
        removed = true;
        return saved();
      });
  EXPECT_THAT(exit_with(0, replica.replace_command()), HasSubstr("a3 is active"));
}

}  // namespace
}  // namespace tidegate
