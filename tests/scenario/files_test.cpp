#include "scenario/files.h"

#include <gmock/gmock.h>

#include "absl/strings/str_replace.h"
#include "base/status.h"
#include "scenario/cases.h"
#include "scenario/workload.h"
#include "support/scratch_dir.h"

namespace tidegate::scenario {
namespace {

using testing::HasSubstr;

const std::filesystem::path kExamples = TIDEGATE_SOURCE_DIR "/examples/scenarios";

TEST(Files, EveryExampleIsValid) {
  for (const auto& example : std::filesystem::directory_iterator(kExamples)) {
    EXPECT_EQ(read_scenario(example).status(), absl::OkStatus());
  }
}

TEST(Files, EveryCaseSurvivesBeingWrittenAndRead) {
  const ScratchDir folder;
  for (const Case& known : all_cases()) {
    for (const std::uint16_t servers : {3, 96}) {
      Scenario made = generate_workload(
          {.servers = servers, .groups = 30, .members = 300, .offered = mbps(200), .duration = 40s});
      ASSERT_EQ(add_case(made, known.name), absl::OkStatus());
      ASSERT_EQ(write_scenario(made, folder.path()), absl::OkStatus());
      const auto read = read_scenario(folder.path());
      ASSERT_EQ(read.status(), absl::OkStatus()) << known.name;
      EXPECT_TRUE(*read == made) << known.name << " on " << servers;
    }
  }
}

TEST(Files, AByteOrderMarkAndCarriageReturnsChangeNothing) {
  const ScratchDir folder;
  for (const auto& file : std::filesystem::directory_iterator(kExamples / "demo")) {
    const std::string saved = "\xef\xbb\xbf" + absl::StrReplaceAll(*read_file(file), {{"\n", "\r\n\r\n"}});
    ASSERT_TRUE(write_file(folder.path() / file.path().filename(), saved).ok());
  }
  EXPECT_TRUE(read_scenario(folder.path()).value() == read_scenario(kExamples / "demo").value());
}

TEST(Files, TheEcnColumnIsOptionalAndChecked) {
  const ScratchDir folder;
  Scenario made = read_scenario(kExamples / "demo").value();
  ASSERT_EQ(write_scenario(made, folder.path()), absl::OkStatus());
  EXPECT_THAT(*read_file(folder / "traffic.csv"), testing::Not(HasSubstr("ecn")));
  made.rows[1].ecn = true;
  ASSERT_EQ(write_scenario(made, folder.path()), absl::OkStatus());
  EXPECT_TRUE(read_scenario(folder.path()).value() == made);
  const std::string spoilt = absl::StrReplaceAll(*read_file(folder / "traffic.csv"), {{"yes", "ce"}});
  ASSERT_EQ(write_file(folder / "traffic.csv", spoilt), absl::OkStatus());
  EXPECT_THAT(message_of(read_scenario(folder.path()).status()), HasSubstr("traffic.csv:3: ecn:"));
}

TEST(Files, TheTcpColumnNeedsRoomForItsHeader) {
  const ScratchDir folder;
  Scenario made = read_scenario(kExamples / "demo").value();
  Row& row = made.rows[1];
  row.tcp = true;
  row.source = row.destination = *parse_address("2001:db8::1");
  row.bytes = kSmallestTcpOverIpv6;
  ASSERT_EQ(write_scenario(made, folder.path()), absl::OkStatus());
  EXPECT_TRUE(read_scenario(folder.path()).value() == made);
  --row.bytes;
  ASSERT_EQ(write_scenario(made, folder.path()), absl::OkStatus());
  EXPECT_THAT(message_of(read_scenario(folder.path()).status()), HasSubstr("traffic.csv:3: bytes: TCP"));
}

TEST(Files, APointThatMaySeparateThousandsIsNotTakenForAFraction) {
  const ScratchDir folder;
  std::filesystem::copy(kExamples / "demo", folder.path());
  const auto with_row = [&](const std::string& end_ms, const std::string& bps, const std::string& separator) {
    const std::string table = "start_ms;end_ms;src;dst;bps;bytes;pacing;servers\n0;" + end_ms +
                              ";198.51.100.7;100.64.0.1;" + bps + ";imix;even;0\n";
    EXPECT_TRUE(
        write_file(folder.path() / "traffic.csv", absl::StrReplaceAll(table, {{";", separator}})).ok());
    return read_scenario(folder.path());
  };
  EXPECT_THAT(message_of(with_row("2.500", "1Mbps", ";").status()), HasSubstr("may separate thousands"));
  EXPECT_EQ(with_row("2.500", "1Mbps", ",").value().rows[0].end, 2500us);
  EXPECT_EQ(with_row("2500", "40.000.000", ";").value().rows[0].rate, mbps(40));
}

TEST(Files, AnErrorGivesTheFileTheLineAndTheCause) {
  struct Mistake {
    std::string file, right, wrong, message;
  };
  const std::vector<Mistake> mistakes = {
      {"scenario.json", "\"servers\": 8", "\n\"servers\": 0",
       "scenario.json:2: servers must be a whole number from 1"},
      {"scenario.json", "16000", "1e999", "scenario.json:1: a number is too large"},
      {"scenario.json", "\"seed\"", "\n\nseed", "scenario.json:3: this is not valid JSON"},
      {"groups.csv", "100.64.1.1", "100.64.8.1", "groups.csv:3: "},
      {"traffic.csv", "0,3000", "3000,3000", "traffic.csv:2: end_ms must be later"},
      {"traffic.csv", "2-7", "2-8", "traffic.csv:3: servers: '2-8' is not a number or range within 0-7"},
      {"traffic.csv", "1500", "63", "traffic.csv:5: bytes: '63'"},
      {"traffic.csv", "even", "burst:0", "traffic.csv:5: pacing: 'burst:0'"},
      {"traffic.csv", "2001:db8:ffff::7", "1.2.3.4", "traffic.csv:5: src and dst must both be"},
      {"events.csv", "kill", "explode", "events.csv:2: unknown action 'explode'"},
      {"events.csv", "s7", "a3", "events.csv:3: there is no a3"},
      {"events.csv", "11000", "nan", "events.csv:4: at_ms: 'nan'"},
      {"events.csv", "acme", "nobody", "events.csv:5: target: groups.csv has no group 'nobody'"},
      {"events.csv", "set_cap,acme,ingress=20Mbps", "add_member,bolt,100.64.8.4",
       "events.csv:5: value: 100.64.8.4 overlaps 100.64.8.0/24 of acme"},
  };
  for (const Mistake& mistake : mistakes) {
    const ScratchDir folder;
    std::filesystem::copy(kExamples / "demo", folder.path());
    const auto path = folder.path() / mistake.file;
    ASSERT_TRUE(
        write_file(path, absl::StrReplaceAll(*read_file(path), {{mistake.right, mistake.wrong}})).ok());
    EXPECT_THAT(message_of(read_scenario(folder.path()).status()), HasSubstr(mistake.message));
  }
  EXPECT_THAT(message_of(read_scenario(kExamples / "missing").status()),
              HasSubstr("scenario.json: No such file"));
}

}  // namespace
}  // namespace tidegate::scenario
