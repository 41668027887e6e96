// Blocked, protected, default and exempt groups, and networks, through the API and the commands.
#include <gmock/gmock.h>

#include "admin/live_region.h"

namespace tidegate {
namespace {

using testing::HasSubstr;

class Kinds : public LiveRegion {
 protected:
  void SetUp() override {
    LiveRegion::SetUp();
    const Outcome made = run(
        "tidegate group set acme --ingress 20Mbps --egress blocked --protected --members 10.0.0.0/24@7 && "
        "tidegate ceiling set acme 10.0.0.9@7 --ingress blocked && "
        "tidegate group set rest --cap 10Mbps --members default:10.0.0.0/16 && "
        "tidegate group set storage --mode exempt --members 192.0.2.0/24");
    ASSERT_EQ(made.exit_code, 0) << made.output;
  }

  static constexpr const char* kExport =
      "name,mode,ingress_cap,egress_cap,members,shadow,ceilings,protected,last_row\n"
      "acme,strict,20Mbps,blocked,10.0.0.0/24@7,false,10.0.0.9@7=blocked/unlimited,true,false\n"
      "rest,strict,10Mbps,10Mbps,default:10.0.0.0/16,false,,false,false\n"
      "storage,exempt,unlimited,unlimited,192.0.2.0/24,false,,false,true\n";
};

TEST_F(Kinds, SurviveAnExportAndABackupAndAreFoundByAddress) {
  EXPECT_EQ(call("GET", "/v1/export").body, kExport);
  const std::string backup = call("GET", "/v1/backup").body;
  for (const auto& [target, body] : {std::pair<std::string, std::string>{"/v1/import", kExport},
                                     {"/v1/restore?discard_later_changes=true", backup}}) {
    ASSERT_EQ(run("tidegate group set acme --no-protected && for g in acme rest storage; do tidegate group "
                  "delete $g || exit 1; done")
                  .exit_code,
              0);
    EXPECT_EQ(call("POST", target, body).json["created"], 3);
    EXPECT_EQ(call("GET", "/v1/export").body, kExport);
  }
  EXPECT_EQ(call("PUT", "/v1/groups/acme", call("GET", "/v1/groups/acme").body).status, 200);
  EXPECT_EQ(call("POST", "/v1/import", kExport).json["unchanged"], 3);
  EXPECT_EQ(call("GET", "/v1/addresses/10.0.0.9@7").json["ceiling"]["ingress_cap"], "blocked");
  EXPECT_EQ(call("GET", "/v1/addresses/10.0.0.9@8").json["held_as"], "default:10.0.0.9");
  EXPECT_THAT(run("tidegate member find 10.1.0.1").output, HasSubstr("unless it is on a VXLAN network"));
  EXPECT_THAT(run("tidegate group list").output, HasSubstr("protected"));
}

TEST_F(Kinds, RefuseWhatMakesNoSenseAndChangeNothing) {
  for (const auto& [words, cause] : std::vector<std::pair<std::string, std::string>>{
           {"group delete acme", "protected from deletion"},
           {"export | grep -v acme | tidegate import --replace -", "protected from deletion"},
           {"group set acme --cap 0", "give blocked"},
           {"group set acme --cap 1", "below the region's minimum"},
           {"group set acme --shadow", "nothing of it can be blocked"},
           {"group set storage --cap blocked", "must be unlimited"},
           {"ceiling set storage 192.0.2.1 --cap 10Mbps", "can have none"},
           {"ceiling set acme 10.0.0.1 --cap 10Mbps", "not wholly among"},
           {"member add storage 10.0.0.1@7", "overlaps 10.0.0.0/24@7"},
           {"member add acme 10.1.0.0@7/24", "must end in a VXLAN network"},
           {"member add acme 10.1.0.1@16777216", "must end in a VXLAN network"},
           {"member add acme 10.1.0.1@", "must end in a VXLAN network"},
           {"member add acme 10.1.0.1/24@7", "give 10.1.0.0/24@7 or 10.1.0.1@7"}}) {
    const Outcome outcome = run("tidegate " + words);
    EXPECT_NE(outcome.exit_code, 0) << words;
    EXPECT_THAT(outcome.output, HasSubstr(cause));
  }
  for (const char* body : {R"({"ingress_cap": 1})", R"({"ingress_cap": 1.0})", R"({"protected": "no"})",
                           R"({"mode": "exempt"})"})
    EXPECT_EQ(call("PATCH", "/v1/groups/acme", body).status, 400) << body;
  EXPECT_EQ(call("POST", "/v1/import", "name,mode,ingress_cap,egress_cap,members\nrest,strict,1,1,\n").status,
            400);
  EXPECT_EQ(call("DELETE", "/v1/groups/acme").status, 409);
  EXPECT_EQ(call("GET", "/v1/export").body, kExport);
}

}  // namespace
}  // namespace tidegate
