// Minimums, through the API and the commands.
#include <gmock/gmock.h>

#include "admin/live_region.h"

namespace tidegate {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class Minimums : public LiveRegion {
 protected:
  void SetUp() override {
    LiveRegion::SetUp();
    const Outcome made =
        run("tidegate group set acme --cap 100Mbps --members 10.0.0.0/24 2001:db8::1@7 && "
            "tidegate minimum set acme 10.0.0.9 2001:db8::1@7 --ingress 40Mbps && "
            "tidegate minimum set acme 10.0.0.9 --egress 5Mbps");
    ASSERT_EQ(made.exit_code, 0) << made.output;
  }

  static constexpr const char* kExport =
      "name,mode,ingress_cap,egress_cap,members,shadow,minimums,last_row\n"
      "acme,strict,100Mbps,100Mbps,10.0.0.0/24 2001:db8::1@7,false,"
      "10.0.0.9=40Mbps/5Mbps 2001:db8::1@7=40Mbps/none,true\n";
};

TEST_F(Minimums, SurviveAnExportAndABackupAndGoWithTheirAddresses) {
  EXPECT_EQ(call("GET", "/v1/export").body, kExport);
  EXPECT_THAT(call("GET", "/v1/changes").body,
              HasSubstr("set the minimum of 10.0.0.9 to ingress 40Mbps, egress 5Mbps"));
  const std::string backup = call("GET", "/v1/backup").body;
  for (const auto& [target, body] : {std::pair<std::string, std::string>{"/v1/import", kExport},
                                     {"/v1/restore?discard_later_changes=true", backup}}) {
    ASSERT_EQ(run("tidegate minimum remove acme 10.0.0.9").exit_code, 0);
    EXPECT_EQ(call("POST", target, body).json["changed"], 1);
    EXPECT_EQ(call("GET", "/v1/export").body, kExport);
  }
  EXPECT_EQ(call("PUT", "/v1/groups/acme", call("GET", "/v1/groups/acme").body).status, 200);
  ASSERT_EQ(run("tidegate group set acme --cap blocked && tidegate group set acme --cap 100Mbps").exit_code,
            0);
  EXPECT_EQ(call("POST", "/v1/import", kExport).json["unchanged"], 1);
  EXPECT_THAT(run("tidegate group get acme").output, ContainsRegex("2001:db8::1@7 +40Mbps +none"));

  ASSERT_EQ(run("tidegate group set acme --members 10.0.0.0/24").exit_code, 0);
  EXPECT_EQ(call("GET", "/v1/groups/acme").json["minimums"].size(), 1);
  ASSERT_EQ(run("tidegate member remove acme 10.0.0.8/30").exit_code, 0);
  EXPECT_FALSE(call("GET", "/v1/groups/acme").json.contains("minimums"));
}

TEST_F(Minimums, RefuseWhatMakesNoSenseAndChangeNothing) {
  for (const auto& [command, cause] : std::initializer_list<std::pair<std::string, const char*>>{
           {"minimum set acme 10.0.0.1 --rate 21Mbps", "add up to 101Mbps"},
           {"group set acme --ingress 79Mbps", "more than the ingress_cap of 79Mbps"},
           {"minimum set acme 10.0.0.0/30 --rate 1Mbps", "for a single address"},
           {"minimum set acme 10.0.0.1 10.0.1.1 --rate 1Mbps", "10.0.1.1 is not among"},
           {"minimum set acme 10.0.0.1 10.0.0.1 --rate 1Mbps", "named twice"},
           {"minimum set acme 10.0.0.1 --rate 0", "at least 100kbps"},
           {"minimum set acme 10.0.0.1", "give --rate"},
           {"minimum remove acme 10.0.0.9 10.0.0.1", "10.0.0.1 has no minimum"},
           {"group set acme --mode exempt", "an exempt group can have none"}}) {
    const Outcome refused = run("tidegate " + command);
    EXPECT_NE(refused.exit_code, 0) << command;
    EXPECT_THAT(refused.output, HasSubstr(cause));
  }
  for (const std::string fields : {R"("ingress_rate": "unlimited")", R"("ingress_rate": "blocked")",
                                   R"("egress_rate": 0)", R"("egress_rate": [1])", R"("ingress_cap": 1e6)"}) {
    const auto refused =
        call("PATCH", "/v1/groups/acme", R"({"set_minimums": [{"member": "10.0.0.1", )" + fields + "}]}");
    EXPECT_EQ(refused.status, 400) << fields;
    EXPECT_THAT(refused.body, HasSubstr("minimums"));
  }
  EXPECT_EQ(call("GET", "/v1/export").body, kExport);
}

}  // namespace
}  // namespace tidegate
