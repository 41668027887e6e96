#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "admin/live_region.h"
#include "net/socket.h"

namespace tidegate {
namespace {

using nlohmann::json;
using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

class Commands : public LiveRegion {
 protected:
  std::string succeed(const std::string& command) {
    const Outcome outcome = run(command);
    EXPECT_EQ(outcome.exit_code, 0) << command << ": " << outcome.output;
    return outcome.output;
  }

  std::string refuse(const std::string& command, int exit_code) {
    const Outcome outcome = run(command);
    EXPECT_EQ(outcome.exit_code, exit_code) << command << ": " << outcome.output;
    return outcome.output;
  }

  // Enough groups to be staged in several steps.
  void write_large_file(const std::string& name, const std::string& last_line = "") {
    std::ofstream file(scratch / name);
    file << "name,mode,ingress_cap,egress_cap,members\n";
    for (int i = 0; i < 5000; ++i)
      file << fmt::format("g{},strict,10Mbps,20Mbps,10.{}.{}.0/24\n", i, i / 256, i % 256);
    file << last_line;
  }
};

TEST_F(Commands, SetKeepsWhatItDoesNotName) {
  EXPECT_THAT(refuse("tidegate group set acme --egress-cap 1Gbps", 2), HasSubstr("--ingress-cap"));
  EXPECT_THAT(
      succeed("tidegate group set acme --cap 200Mbps --mode loose --members 10.0.0.1,10.0.0.2 --wait"),
      HasSubstr("Applied on all 3 servers"));
  succeed("tidegate group set acme --egress-cap 1Gbps --shadow");
  succeed("tidegate group set acme --members 10.0.0.3 10.0.0.4");
  succeed(
      "echo 10.0.1.0/24 | tidegate member add acme --members-file - && tidegate member remove acme 10.0.0.3");
  const json group = json::parse(succeed("tidegate group get acme --json"));
  EXPECT_EQ(group["members"], json({"10.0.0.4", "10.0.1.0/24"}));
  for (const char* command : {"group get acme", "group list", "member find 10.0.1.9"}) {
    EXPECT_THAT(succeed(fmt::format("tidegate {}", command)),
                ContainsRegex("acme +loose +200Mbps +1Gbps +2 .*SHADOW"));
  }
  succeed("tidegate group set acme --no-shadow");
  EXPECT_THAT(succeed("tidegate group list"), Not(HasSubstr("SHADOW")));
  EXPECT_THAT(succeed("tidegate changes acme"), HasSubstr("200Mbps -> 1Gbps"));

  refuse(fmt::format("tidegate group delete acme --if-version {}", group["version"].dump()), 1);
  succeed("tidegate group delete acme");
  refuse("tidegate group get acme", 1);
}

TEST_F(Commands, CeilingsAndUnlimitedCapsComeBackFromEveryForm) {
  succeed(
      "tidegate group set acme --ingress-cap 1Gbps --egress-cap unlimited --members 10.0.0.0/24 "
      "2001:db8::/48");
  succeed("tidegate ceiling set acme 10.0.0.9 2001:db8::/64 --ingress-cap 20Mbps");
  succeed("tidegate ceiling set acme 10.0.0.9 --egress-cap 30Mbps --wait");
  EXPECT_THAT(refuse("tidegate ceiling set acme 10.0.1.9 --cap 20Mbps", 2), HasSubstr("not wholly among"));
  EXPECT_THAT(refuse("tidegate ceiling set acme 10.0.0.1 --cap 1Mbps", 2), HasSubstr("minimum"));
  EXPECT_THAT(succeed("tidegate group get acme"), AllOf(ContainsRegex("acme +strict +1Gbps +unlimited"),
                                                        ContainsRegex("2001:db8::/64 +20Mbps +unlimited")));
  EXPECT_THAT(succeed("tidegate member find 10.0.0.9"), ContainsRegex("10.0.0.9 +20Mbps +30Mbps"));
  EXPECT_EQ(call("GET", "/v1/addresses/10.0.0.9").json["ceiling"]["egress_cap"], 30'000'000);

  const Answer group = call("GET", "/v1/groups/acme");
  EXPECT_EQ(group.json["egress_cap"], "unlimited");
  EXPECT_THAT(succeed("tidegate backup saved && tidegate export | tee then.csv"),
              HasSubstr("10.0.0.9=20Mbps/30Mbps 2001:db8::/64=20Mbps/unlimited"));
  const auto spoil = [&] {
    succeed("tidegate ceiling remove acme 10.0.0.9 && tidegate group set acme --members 10.0.0.0/24");
    EXPECT_FALSE(call("GET", "/v1/groups/acme").json.contains("ceilings"));
  };
  for (const char* mend : {"import then.csv", "restore saved --discard-later-changes"}) {
    spoil();
    succeed(fmt::format("tidegate {} && tidegate export | cmp - then.csv", mend));
  }
  spoil();
  EXPECT_EQ(call("PUT", "/v1/groups/acme", group.body).status, 200);
  succeed("tidegate export | cmp - then.csv");
}

TEST_F(Commands, BadCeilingsInABodyAreRefused) {
  succeed("tidegate group set acme --cap 1Gbps --members 10.0.0.1");
  for (const char* item :
       {R"("10.0.0.1")", R"({"member": "10.0.0.1"})", R"({"member": "10.0.0.1", "ingress_cap": 0})",
        R"({"member": "10.0.0.1", "ingress_cap": null})", R"({"member": "10.0.0.1", "cap": "1Gbps"})",
        R"({"member": "10.0.0.1", "egress_cap": {}})",
        R"({"member": "10.0.0.1", "egress_cap": 18446744073709551615})",
        R"({"member": "10.0.0.1", "egress_cap": 1e9, "egress_cap": 2e9})"}) {
    EXPECT_EQ(call("PATCH", "/v1/groups/acme", fmt::format(R"({{"set_ceilings": [{}]}})", item)).status, 400)
        << item;
  }
  EXPECT_EQ(
      call("PATCH", "/v1/groups/acme", R"({"set_ceilings": [{"member": "10.0.0.1", "egress_cap": "1Gbps"}]})")
          .status,
      200);
}

TEST_F(Commands, ArgumentsOutrankTheEnvironment) {
  const std::string endpoint = cluster->manifest().allocators[1].admin;
  succeed("TIDEGATE_ENDPOINT=nonsense TIDEGATE_TOKEN_FILE=missing tidegate status --dir cluster");
  succeed("unset TIDEGATE_DIR; TIDEGATE_TOKEN_FILE=cluster/tokens TIDEGATE_ENDPOINT=" + endpoint +
          " tidegate status");
  EXPECT_THAT(refuse("tidegate status --endpoint " + endpoint, 2), HasSubstr("give a token"));
  succeed("tidegate group set acme --cap 10Mbps --if-version 0");
  refuse("tidegate group set acme --cap 10Mbps --if-version 0", 1);
}

TEST_F(Commands, AMisspeltCommandIsNamed) {
  EXPECT_THAT(refuse("tidegate stats", 2), AllOf(HasSubstr("no command 'stats'"), HasSubstr("status")));
  EXPECT_THAT(refuse("tidegate group lst --json", 2),
              AllOf(HasSubstr("no command 'lst'"), HasSubstr("list")));
  EXPECT_THAT(refuse("tidegate fleet", 2), HasSubstr("add, cordon, uncordon, remove, drain, replace"));
}

TEST_F(Commands, NameTheStragglerAndOutliveTheLeader) {
  fault("kill", "leader");
  fault("pause", "s1");
  EXPECT_THAT(refuse("tidegate group set acme --cap 10Mbps --wait --wait-timeout 2 --timeout 30", 4),
              AllOf(HasSubstr("Saved acme"), HasSubstr("Applied on 2 of 3 servers; not yet on s1.")));
  EXPECT_THAT(refuse("tidegate status --check", 1), HasSubstr("without a lease: s1"));
  fault("resume", "s1");
  EXPECT_THAT(succeed("tidegate rollout --wait"), HasSubstr("Applied on all 3"));

  fault("kill", "follower");
  refuse("tidegate group get acme --timeout 0.1", 3);
}

TEST_F(Commands, JsonGivesTheServersAsLongToAnswerAsTextDoes) {
  fault("pause", "s1");
  const auto began = std::chrono::steady_clock::now();
  EXPECT_THAT(succeed("tidegate group set acme --cap 10Mbps --json"), ContainsRegex("\"binding\": ?false"));
  EXPECT_GE(std::chrono::steady_clock::now() - began, 150ms) << "a server reports every 100 ms";
  fault("resume", "s1");
  EXPECT_THAT(succeed("tidegate rollout --wait --json"), ContainsRegex("\"binding\": ?true"));
}

TEST_F(Commands, PassOverAFrozenReplica) {
  fault("pause", "a0");
  EXPECT_THAT(succeed("timeout 60 tidegate export --timeout 30"), HasSubstr("ingress_cap"));
}

TEST_F(Commands, ImportIsAllOrNothing) {
  succeed("tidegate group set old --cap 10Mbps --members 192.0.2.1");
  write_large_file("bad.csv", "late,strict,10Mbps,10Mbps,192.0.2.0/24\nlow,strict,1Mbps,10Mbps,\n");
  EXPECT_THAT(refuse("tidegate import bad.csv", 2),
              AllOf(ContainsRegex("bad.csv:5002: .*old"), ContainsRegex("bad.csv:5003: .*ingress_cap")));
  EXPECT_THAT(refuse("head -n 1 bad.csv | tidegate import - --replace", 2), HasSubstr("no groups"));
  write_large_file("good.csv");
  EXPECT_THAT(succeed("tidegate import good.csv --replace --dry-run"),
              AllOf(ContainsRegex("delete +old"), HasSubstr("5000 created")));
  EXPECT_EQ(call("GET", "/v1/groups?limit=1").json["total"], 1);

  EXPECT_THAT(succeed("tidegate import good.csv --wait"), HasSubstr("5000 created, 0 changed, 0 deleted"));
  EXPECT_EQ(json::parse(succeed("tidegate group list --json"))["groups"].size(), 5001);
  const Answer again = call("POST", "/v1/import?replace=true&dry_run=true", succeed("tidegate export"));
  EXPECT_EQ(again.json["unchanged"], 5001);
  EXPECT_EQ(again.json["differences"], json::array());
}

TEST_F(Commands, AFileCutShortDeletesNothingUnlessAllowed) {
  write_large_file("all.csv");
  succeed("tidegate import all.csv && head -n 4500 all.csv > cut.csv");
  EXPECT_THAT(refuse("tidegate import cut.csv --replace --dry-run", 1),
              AllOf(HasSubstr("501 deleted"), HasSubstr("would be refused")));
  refuse("tidegate import cut.csv --replace --dry-run --json", 1);
  succeed("tidegate import cut.csv --replace --dry-run --allow-mass-delete");
  EXPECT_THAT(refuse("tidegate import cut.csv --replace", 1),
              AllOf(HasSubstr("501 of the 5000"), HasSubstr("--allow-mass-delete")));
  EXPECT_THAT(succeed("head -n 4501 all.csv | tidegate import - --replace"), HasSubstr("500 deleted"));
  EXPECT_THAT(succeed("head -n 13 all.csv | tidegate import - --replace --allow-mass-delete"),
              HasSubstr("4488 deleted"));
  refuse("head -n 2 all.csv | tidegate import - --replace", 1);
  EXPECT_THAT(succeed("head -n 3 all.csv | tidegate import - --replace"), HasSubstr("10 deleted"));
}

TEST_F(Commands, AMappedAddressIsItsDottedForm) {
  succeed("tidegate group set acme --cap 10Mbps --members ::ffff:100.64.0.1");
  EXPECT_THAT(succeed("tidegate member find 100.64.0.1"), HasSubstr("acme"));
  EXPECT_THAT(succeed("tidegate member find ::ffff:6440:1"), HasSubstr("acme"));
  EXPECT_THAT(refuse("tidegate group set zeta --cap 10Mbps --members 100.64.0.1", 1), HasSubstr("overlaps"));
}

TEST_F(Commands, AnInterruptedImportChangesNothing) {
  std::ofstream file(scratch / "slow.csv");
  file << "name,mode,ingress_cap,egress_cap,members\n";
  for (int i = 0; i < 200'000; ++i) file << fmt::format("g{},strict,10Mbps,10Mbps,\n", i);
  file.close();
  succeed(
      "tidegate import slow.csv 2> progress & until grep -q Staged progress || ! kill -0 $!; do sleep 0.05; "
      "done; kill $!");
  for (std::size_t replica = 0; replica < 3; ++replica) {
    ASSERT_TRUE(
        eventually([&] { return call("GET", "/v1/import", "", {}, replica).json["phase"] == "idle"; }));
  }
  EXPECT_EQ(call("GET", "/v1/groups?limit=1").json["total"], 0);
}

TEST_F(Commands, RestoreNeedsConsentAndAWholeBackup) {
  write_large_file("groups.csv");
  succeed("tidegate import groups.csv && tidegate backup saved && tidegate export then.csv");
  succeed(
      "tidegate group set new --cap 10Mbps && tidegate member move new 10.0.0.1 && tidegate group delete g7");

  EXPECT_THAT(refuse("tidegate restore saved", 2), HasSubstr("--discard-later-changes"));
  EXPECT_EQ(call("POST", "/v1/restore", succeed("cat saved")).status, 400);
  EXPECT_THAT(refuse("head -c 5000 saved | tidegate restore - --discard-later-changes", 2),
              HasSubstr("backup"));
  EXPECT_THAT(succeed("tidegate restore saved --dry-run"), HasSubstr("1 created, 1 changed, 1 deleted"));
  succeed("tidegate restore saved --discard-later-changes --wait && tidegate export | cmp - then.csv");
}

TEST_F(Commands, AGroupThatIsBroughtBackKeepsItsSerial) {
  const auto serials = [&] {
    json found;
    EXPECT_TRUE(
        eventually([&] { return (found = call("GET", "/v1/usage/g4000").json).contains("serials"); }));
    return found["serials"];
  };
  write_large_file("all.csv");
  succeed("tidegate import all.csv && tidegate backup saved");
  const json before = serials();
  succeed("tidegate group delete g4000 && tidegate restore saved --discard-later-changes");
  succeed("head -n 3 all.csv | tidegate import - --replace --allow-mass-delete && tidegate import all.csv");
  EXPECT_EQ(serials(), before);
}

// Every later version must open this file.
TEST_F(Commands, RestoreOpensABackupOfTheFirstFormat) {
  const std::string stem = TIDEGATE_SOURCE_DIR "/tests/admin/fixtures/format-1";
  succeed(fmt::format("tidegate restore '{0}.backup' --discard-later-changes", stem));
  succeed(fmt::format("tidegate export | sed 's/,[a-z_]*$//' | cmp - '{}.csv'", stem));  // Less `last_row`.
}

TEST_F(Commands, ImportRefusesAnExportThatWasCutBetweenRows) {
  succeed("for name in a b c; do tidegate group set $name --cap 10Mbps; done && tidegate export all.csv");
  succeed("! head -n 3 all.csv | tidegate import - --replace 2>said && grep 'was cut short' said");
  succeed("tidegate export | cmp - all.csv && grep -v ^b all.csv | tidegate import - --replace");
}

TEST_F(Commands, ImportNamesAnIgnoredColumnOfAddresses) {
  const std::string file = "name,mode,ingress_cap,egress_cap,members,gateway\na,strict,1Gbps,1Gbps,,10.0.0.1";
  EXPECT_THAT(succeed("echo '" + file + "' | tidegate import - 2>&1"), HasSubstr("'gateway' is ignored"));
  EXPECT_THAT(call("POST", "/v1/import?dry_run=true", file).body, HasSubstr("ignored_address_columns"));
}

TEST_F(Commands, ChangeTheRoster) {
  const std::string address = cluster->manifest().servers[2].control;
  EXPECT_THAT(refuse("tidegate fleet remove s2 --powered-off", 1), HasSubstr("s2 is running"));
  EXPECT_THAT(succeed("tidegate fleet drain s2"), HasSubstr("s2 is removed"));
  EXPECT_EQ(call("GET", "/v1/status").json["servers"].size(), 2);
  EXPECT_THAT(succeed("tidegate fleet add s2 " + address), HasSubstr("s2 is ready for traffic"));
  EXPECT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == true; }));

  fault("kill", "s1");
  EXPECT_THAT(refuse("tidegate fleet drain s1 --wait-timeout 2", 4), HasSubstr("--powered-off"));
  EXPECT_THAT(refuse("tidegate status --check", 1), ContainsRegex("silent while joining or draining.*: s1"));
  EXPECT_THAT(succeed("tidegate fleet remove s1 --powered-off"), HasSubstr("s1 is removed"));
}

TEST_F(Commands, ACordonShowsInStatusAndOutlastsARestart) {
  EXPECT_THAT(refuse("tidegate fleet cordon a1", 2), HasSubstr("name a server"));
  EXPECT_EQ(call("PUT", "/v1/servers/s9/cordon").status, 404);
  EXPECT_THAT(succeed("tidegate fleet cordon s1 --wait --idle 0.2"), HasSubstr("s1 has had no packet"));
  fault("kill", "s1");
  ASSERT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == false; }));
  EXPECT_THAT(refuse("tidegate fleet cordon s1 --wait --idle 0.1 --wait-timeout 1", 4), HasSubstr("silent"));
  fault("start", "s1");
  ASSERT_TRUE(eventually([&] { return call("GET", "/v1/status").json["healthy"] == true; }));
  EXPECT_THAT(succeed("tidegate status"), ContainsRegex("s1 .* cordoned +leased +no"));
  EXPECT_THAT(succeed("tidegate fleet uncordon s1"), HasSubstr("s1 is ready for traffic"));
  EXPECT_EQ(call("DELETE", "/v1/servers/s1/cordon").status, 200);
}

TEST_F(Commands, AddingAServerThatDoesNotRunSaysSo) {
  const Fd unanswered = bind_udp(Endpoint::loopback(0)).value();
  EXPECT_THAT(refuse("tidegate fleet add s9 " + Endpoint::of_socket(unanswered.get()).to_string(), 4),
              HasSubstr("s9 has not been heard from"));
  EXPECT_THAT(succeed("tidegate fleet remove s9 --powered-off"), HasSubstr("s9 is removed"));
}

TEST_F(Commands, RefuseToLoseTheMajority) {
  fault("kill", "a2");
  ASSERT_TRUE(eventually([&] {
    const json status = call("GET", "/v1/status").json;
    return !status["leader"].is_null() && status["allocators"][0]["healthy"] == true &&
           status["allocators"][2]["healthy"] == false;
  }));
  EXPECT_THAT(refuse("tidegate fleet remove a1", 1), HasSubstr("majority"));
  const Fd unanswered = bind_udp(Endpoint::loopback(0)).value();
  refuse("tidegate fleet add a3 --wait-timeout 0 " + Endpoint::of_socket(unanswered.get()).to_string(), 1);
  EXPECT_THAT(succeed("tidegate fleet remove a2"), HasSubstr("a2 is removed"));
  fault("wipe", "a2");
  EXPECT_THAT(succeed("tidegate fleet add a2 " + cluster->manifest().allocators[2].control),
              HasSubstr("a2 is active"));
  fault("kill", "a0");
  succeed("tidegate group set acme --cap 10Mbps --wait --timeout 30");
}

}  // namespace
}  // namespace tidegate
