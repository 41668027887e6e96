#include "csv/groups_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "absl/strings/str_replace.h"
#include "base/units.h"
#include "support/known_issue.h"

#include <array>
#include <random>

namespace tidegate::csv {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::StartsWith;

const std::string kHeader = "name,mode,ingress_cap,egress_cap,members\n";

std::vector<GroupDefinition> sample() {
  return {{"acme",
           {{Rate{200'000'000}, Rate{100'000'000}}, Mode::kStrict},
           parse_members("100.64.0.1 2001:db8::/64").value()},
          {"zeta", {{Rate{1'500'000'000}, Rate{10'000'000}}, Mode::kLoose}, {}}};
}

std::vector<std::string> problems_in(const std::string& text) {
  std::vector<std::string> problems;
  for (const Problem& problem : read_groups(text).problems) problems.push_back(to_string(problem));
  return problems;
}

std::string as_utf16(const std::string& ascii) {
  std::string bytes = "\xFF\xFE";
  for (const char c : ascii) bytes += {c, '\0'};
  return bytes;
}

TEST(GroupsFile, ReadsWhatSpreadsheetsSave) {
  const std::string clean =
      kHeader + "acme,strict,200Mbps,100000000,100.64.0.1 2001:db8::/64\nzeta,loose,1.5Gbps,10Mbps,\n";
  for (const std::string& text :
       std::vector<std::string>{clean, "\xEF\xBB\xBF" + clean, as_utf16(clean),
                                "Customers, \"Q3\",,,\r\n,,,,\r\n" + clean + ",,,,\r\n\r\n",
                                "sep=;\r\nName;Mode;Ingress Cap;EGRESS-CAP;Members;;\r\nacme; STRICT ;200 "
                                "Mbps;100mbps;\"100.64.0.1\r\n2001:DB8::/64\"\r\n"
                                ";;;;\r\nzeta;Loose;1.5\u00a0Gbps;10Mbps;",
                                "members\tnotes\tname\tegress_cap\tingress_cap\tmode\r100.64.0.1, "
                                "2001:db8::/64\tcaf\xE9\tacme\t100Mbps\t200Mbps\tstrict\r"
                                "\t\tzeta\t10Mbps\t1500Mbps\tloose\r"}) {
    EXPECT_THAT(problems_in(text), IsEmpty()) << text;
    EXPECT_EQ(read_groups(text).groups, sample()) << text;
  }
}

TEST(GroupsFile, ReadsNumbersOnlyWhereTheyAreUnambiguous) {
  const auto row = [](const std::string& cap) { return kHeader + "a,strict,10Mbps,\"" + cap + "\",\n"; };
  for (const char* cap :
       {"1.5E+09", "1,5E+09", "1,500,000,000", "1.500.000.000", "1 500 000 kbps", "1,5 Gbps"}) {
    EXPECT_EQ(read_groups(row(cap)).groups.at(0).limits.caps[1], Rate{1'500'000'000}) << cap;
  }
  for (const char* cap : {"1,500 Mbps", "1,500.000,000", "9E+99", "1.5E+00"}) {
    EXPECT_THAT(problems_in(row(cap)), ElementsAre(StartsWith("line 2: egress_cap:"))) << cap;
  }
}

TEST(GroupsFile, APointMayMeanThousandsAmongSemicolons) {
  EXPECT_THAT(problems_in("name;mode;ingress_cap;egress_cap;members\na;strict;10Mbps;2.500 Gbps;\n"),
              ElementsAre(StartsWith("line 2: egress_cap: '2.500 Gbps' is ambiguous")));
  EXPECT_FALSE(parse_rate_cell("2.500 Gbps", '\t').ok());
  EXPECT_EQ(parse_rate_cell("2.500 Gbps", ',').value(), Rate{2'500'000'000});
  for (const Rate rate : {Rate{1'234'000'000}, Rate{2'500'000'000}}) {
    EXPECT_EQ(parse_rate_cell(tidegate::to_string(rate), ';').value(), rate);
  }
}

TEST(GroupsFile, NamesEveryBadLineAndItsColumn) {
  EXPECT_THAT(problems_in("Title\n" + kHeader +
                          "a,strict,10Mbps,10Mbps,\"10.0.0.0/24\n10.1.0.1\"\n"
                          "\n"
                          "b,tight,10Mbps,10Mbps,\n"
                          "c,strict,,10Mbps,\n"
                          "d,strict,10Mbps,10Mbps,10.0.0.7\n"
                          "a,strict,10Mbps,10Mbps,\n"
                          "e,strict,10Mbps,10Mbps,10.2.0.1,10.2.0.2\n"
                          "f,strict,10Mbps,10Mbps,10.3.0.256\n"),
              ElementsAre(StartsWith("line 6: mode: 'tight'"), StartsWith("line 7: ingress_cap:"),
                          "line 8: members: 10.0.0.7 overlaps 10.0.0.0/24 of group 'a' on line 3",
                          "line 9: name: 'a' is already on line 3", StartsWith("line 10: 6 cells"),
                          StartsWith("line 11: members: '10.3.0.256'")));
}

TEST(GroupsFile, RefusesGroupsAboveTheHeader) {
  EXPECT_THAT(problems_in("Customers,Q3,exported by,Ann,2027\n"
                          "a,strict,10Mbps,,10.0.0.1\n"
                          "b,tight,10Mbps,unlimited,\"10.0.0.2\n10.0.0.3\"\n" +
                          kHeader + "z,strict,10Mbps,10Mbps,\n"),
              ElementsAre(StartsWith("line 2: this row is above the header, on line 5"),
                          StartsWith("line 3: this row is above")));
}

TEST(GroupsFile, SkipsTotalsAndAnExampleAboveTheHeader) {
  EXPECT_THAT(
      problems_in("Total,,120Gbps,80Gbps,\n1,2,3,4,5\n# e.g. a,strict,1Gbps,1Gbps,10.0.0.1\n" + kHeader),
      IsEmpty());
}

TEST(GroupsFile, RefusesARowThatEndsBeforeItsMembers) {
  for (const char* end : {"", "\n", "\r\nb,strict,10Mbps,10Mbps,\n"}) {
    EXPECT_THAT(problems_in(kHeader + "a,strict,10Mbps,10Mbps" + end),
                ElementsAre(StartsWith("line 2: the row ends before its members cell")));
  }
  EXPECT_THAT(problems_in(groups_header({.ceilings = true}) + "a,strict,10Mbps,10Mbps,\n,,\n"), IsEmpty());
}

TEST(GroupsFile, AnExportThatIsCutAnywhereLosesNoMemberOfAGroup) {
  std::vector<GroupDefinition> groups = sample();
  groups[1].members = parse_members("10.0.0.11 10.0.1.0/24 10.0.2.1").value();
  const std::string whole = write_groups(groups);
  for (std::size_t size = 0; size <= whole.size(); ++size) {
    const GroupsFile file = read_groups(whole.substr(0, size));
    for (std::size_t i = 0; i < file.groups.size() && file.problems.empty(); ++i)
      EXPECT_EQ(file.groups[i].members, groups[i].members) << size;
  }
}

TEST(GroupsFile, NorDoesOneThatIsCutWithinALineChangeAnythingElseOfAGroup) {
  for (const std::string last : {"true,,,", "true,10.0.0.1=15Mbps/12Mbps 10.0.0.2=11Mbps,,", "true,,true,",
                                 "true,10.0.0.1=15Mbps,true,10.0.0.1=2Mbps/1Mbps 10.0.0.2=1Mbps"}) {
    const std::string row = ",strict,20Mbps,20Mbps,10.0.0.0/24," + last + "\n";
    const GroupsFile given =
        read_groups(groups_header({true, true, true}) + "a,strict,10Mbps,10Mbps,,false,,\nb" + row);
    ASSERT_THAT(given.problems, IsEmpty());
    const std::string whole = write_groups(given.groups);
    const std::vector<GroupDefinition> groups = read_groups(whole).groups;
    for (std::size_t size = 1; size < whole.size(); ++size) {
      const GroupsFile file = read_groups(whole.substr(0, size));
      const bool is_between_rows = whole[size - 1] == '\n' || (whole[size] == '\n' && !file.groups.empty());
      EXPECT_TRUE(is_between_rows || !file.problems.empty() ||
                  (!file.groups.empty() && file.groups.back() == groups.at(file.groups.size() - 1)))
          << whole.substr(0, size);
    }
  }
}

std::string marked_export() {
  const ExtraColumns extra{.last_row = true};
  std::string text = groups_header(extra);
  for (const GroupDefinition& group : sample()) append_group(text, group, extra, group.name == "zeta");
  return text;
}

TEST(GroupsFile, AnExportWithItsMarksIsWholeOrRefusedWhereverItIsCut) {
  const std::string whole = marked_export();
  EXPECT_THAT(problems_in(whole), IsEmpty());
  for (std::size_t size = 0; size <= whole.size(); ++size) {
    const GroupsFile file = read_groups(whole.substr(0, size));
    EXPECT_TRUE(!file.problems.empty() || file.groups == sample()) << whole.substr(0, size);
  }
  EXPECT_THAT(problems_in(whole.substr(0, whole.find("zeta"))), ElementsAre(HasSubstr("was cut short")));
}

TEST(GroupsFile, AnExportThatASpreadsheetSavedIsRefusedIfItIsCutAfterItsHeader) {
  const std::string whole = absl::StrReplaceAll(marked_export(), {{",", ";"}, {"\n", "\r\n"}});
  for (std::size_t size = whole.find('\r'); size <= whole.size(); ++size) {
    const GroupsFile file = read_groups(whole.substr(0, size));
    EXPECT_TRUE(!file.problems.empty() || file.groups == sample()) << whole.substr(0, size);
  }
}

TEST(GroupsFile, SoIsOneWithEveryCellQuoted) {
  std::string whole = '"' + absl::StrReplaceAll(marked_export(), {{",", "\",\""}, {"\n", "\"\n\""}});
  whole.pop_back();
  ASSERT_EQ(read_groups(whole).groups, sample());
  for (std::size_t size = whole.find('\n'); size < whole.size(); ++size) {
    const GroupsFile file = read_groups(whole.substr(0, size));
    EXPECT_TRUE(!file.problems.empty() || file.groups == sample()) << whole.substr(0, size);
  }
}

TEST(GroupsFile, AnEditedExportIsNotTakenForACutOne) {
  const std::string whole = marked_export();
  const std::string header = whole.substr(0, whole.find("acme"));
  const std::string first = whole.substr(header.size(), whole.find("zeta") - header.size());
  const std::string last = whole.substr(whole.find("zeta"));
  const std::string typed = "new,strict,10Mbps,10Mbps,10.0.0.1\n";
  const std::array edits{last, last + first, first + last + typed, first + typed, typed};
  for (const std::string& rows : edits) EXPECT_THAT(problems_in(header + rows), IsEmpty()) << rows;
}

Findings with_column(const std::string& title, const std::string& cell) {
  return for_each_group("name," + title +
                            ",mode,ingress_cap,egress_cap,members\na,,strict,10Mbps,10Mbps,\nb," + cell +
                            ",strict,10Mbps,10Mbps,10.0.0.1\n",
                        [](auto&&...) {});
}

TEST(GroupsFile, RefusesASecondColumnOfMembers) {
  for (const char* title : {"members_v6", "members6", "IPv6", "IPv6 prefixes", "IP addresses", "Subnet 2"}) {
    for (const char* cell : {"2001:db8:1::/64", "10.0.1.1-10.0.1.9", "2001:db8::1 (new)"}) {
      const Findings found = with_column(title, cell);
      ASSERT_EQ(found.problems.size(), 1) << title << cell;
      EXPECT_THAT(to_string(found.problems[0]), HasSubstr(fmt::format("'{}' would have no cap", title)));
    }
    EXPECT_THAT(with_column(title, "yes").problems, IsEmpty());
  }
}

TEST(GroupsFile, FindsIgnoredAddressesThatAreNotWrittenAsMembersAre) {
  for (const char* cell : {"010.000.001.002", "10.0.1.*", "10.0.1.2:80", "{10.0.1.2}", "It is 10.0.1.2.",
                           "10.0.1.2\u201310.0.1.9", "\u200b10.0.1.2", "<2001:DB8::1%eth0>",
                           "default:2001:db8::/48", "IPv6: fd00::"})
    EXPECT_THAT(with_column("second site", cell).ignored_columns, testing::SizeIs(1)) << cell;
  for (const char* cell : {"00:11:22:33:44:55", "wait...", "5.1.2026", "std::vector"})
    EXPECT_THAT(with_column("second site", cell).ignored_columns, IsEmpty()) << cell;
}

TEST(GroupsFile, NamesEveryOtherIgnoredColumnThatHoldsAddresses) {
  const Findings gateways = with_column("Gateway IP", "10.0.0.254");
  EXPECT_THAT(gateways.problems, IsEmpty());
  EXPECT_THAT(gateways.ignored_columns, ElementsAre("'Gateway IP'"));
  EXPECT_THAT(with_column("", "2001:db8::/48").ignored_columns, ElementsAre("number 2"));
  EXPECT_THAT(with_column("since", "2026-01-05 12:30:00 v1.2.3").ignored_columns, IsEmpty());
}

TEST(GroupsFile, ATypedFileNeedsNoLastLineEnd) {
  const std::string row = "strict,10Mbps,10Mbps,10.0.0.";
  EXPECT_THAT(problems_in(kHeader + "a," + row + "1"), IsEmpty());
  EXPECT_THAT(problems_in(groups_header({}) + "a," + row + "1,false"), IsEmpty());
  EXPECT_THAT(problems_in(groups_header({}) + "a," + row + "1\nb," + row + "2"), IsEmpty());
  EXPECT_THAT(problems_in(groups_header({}) + "a," + row + "1,false\nb," + row + "2"),
              ElementsAre(StartsWith("line 3: the file ends in the middle of this row")));

  const std::string header = groups_header({.ceilings = true});
  EXPECT_THAT(problems_in(header + "b," + row + "1,false,\na," + row + "2,false,"), IsEmpty());
  EXPECT_THAT(problems_in(header + "a," + row + "1\nb," + row + "2,,10.0.0.2=1Mbps"), IsEmpty());
  EXPECT_THAT(problems_in(header.substr(0, header.size() - 1) + "\r\na," + row + "1,FALSE,"), IsEmpty());
}

TEST(GroupsFile, KnownIssueAFileThatIsCutInItsLastColumnPassesAsWhole) {
  const GroupsFile file =
      read_groups(kHeader + "a,strict,10Mbps,10Mbps,10.0.1.1 10.0.1.2\nb,strict,10Mbps,10Mbps,10.0.0.1 ");
  ASSERT_EQ(file.groups.at(0).members.size(), 2) << "only the last row is short";
  known_issue::fails("cut-file-passes-as-whole",
                     [&] { EXPECT_THAT(file.problems, testing::Not(IsEmpty())); });
}

TEST(GroupsFile, StopsAtAnEndlessRow) {
  const std::string padding(9 << 20, ' ');
  const std::string rows =
      kHeader + "a,strict,10Mbps,10Mbps," + padding + "\nb,strict,10Mbps,10Mbps," + padding;
  EXPECT_THAT(problems_in(rows), ElementsAre());
  EXPECT_THAT(problems_in(rows + padding), ElementsAre(StartsWith("line 3: the row is over 16 MiB")));
}

TEST(GroupsFile, NeverLosesRowsToAnOpenQuote) {
  EXPECT_THAT(problems_in("name,mode,ingress_cap,egress_cap,members,notes\n"
                          "a,strict,10Mbps,10Mbps,,\"oops\n"
                          "b,strict,10Mbps,10Mbps,,\n"),
              ElementsAre(StartsWith("line 2: a quote")));
}

TEST(GroupsFile, NorToTwoDittoMarks) {
  const std::string header = "name,mode,ingress_cap,egress_cap,members,notes\n";
  EXPECT_THAT(problems_in(header + "a,strict,10Mbps,10Mbps,,\"\nb,strict,10Mbps,10Mbps,,\"\n"),
              ElementsAre(StartsWith("line 2: a quote in this row is closed only in a later one")));
  EXPECT_THAT(problems_in(header + "a,strict,10Mbps,10Mbps,,\"Was\nslow, strict, and cheap\n10.0.0.1\"\n"),
              IsEmpty());
}

TEST(GroupsFile, NorToDittoMarksInAnyColumn) {
  for (const char* separator : {",", ";", "\t"}) {
    for (std::size_t column = 0; column <= 5; ++column) {
      const auto row = [&](std::vector<std::string> cells, const std::string& note) {
        cells.insert(cells.begin() + static_cast<std::ptrdiff_t>(column), note);
        return fmt::format("{}\n", fmt::join(cells, separator));
      };
      const auto with = [&](const std::string& note) {
        return problems_in(row({"name", "mode", "ingress_cap", "egress_cap", "members"}, "notes") +
                           row({"a", "strict", "1Gbps", "1Gbps", "10.0.0.1"}, note) +
                           row({"b", "strict", "2Gbps", "2Gbps", "\"10.0.0.2,10.0.0.3\""}, note));
      };
      EXPECT_THAT(with("\""), ElementsAre(StartsWith("line 2: a quote"))) << separator << column;
      EXPECT_THAT(with("\"Was\n1.0.0.1,1.0.0.2,1.0.0.3,1.0.0.4,1.0.0.5,1.0.0.6\""), IsEmpty())
          << separator << column;
    }
  }
}

TEST(GroupsFile, NorToStrayQuotesInNotesWithCommas) {
  for (const std::string between : {"", "b,x,strict,10Mbps,10Mbps,10.0.0.2\n"}) {
    EXPECT_THAT(problems_in("name,notes,mode,ingress_cap,egress_cap,members\n"
                            "a,\"old, slow,strict,10Mbps,10Mbps,10.0.0.1\n" +
                            between + "c,rack, 19\",strict,10Mbps,10Mbps,10.0.0.3\n"),
                ElementsAre(StartsWith("line 2: a quote")));
  }
}

TEST(GroupsFile, LosesNoItemOfAListToTheNextColumn) {
  const auto file = [](const std::string& columns, const std::string& cells) {
    return problems_in("name,mode,ingress_cap,egress_cap,members," + columns + "\na,strict,10Mbps,10Mbps," +
                       cells + "\n");
  };
  const auto names_it = ElementsAre(StartsWith("line 2: '10.0.0.2"));
  EXPECT_THAT(file("Notes", "10.0.0.1, 10.0.0.2"), names_it);
  EXPECT_THAT(file("owner", "10.0.0.1,10.0.0.2,"), names_it);
  EXPECT_THAT(file("ceilings,comment", "10.0.0.0/24,10.0.0.1=10Mbps,10.0.0.2=10Mbps"), names_it);
  EXPECT_THAT(file("gateway", "10.0.0.1,10.0.0.2"), IsEmpty());
  EXPECT_THAT(file("notes", "10.0.0.1,was 10.0.0.2"), IsEmpty());
}

TEST(GroupsFile, TakesNoNetmaskForAMember) {
  EXPECT_THAT(
      problems_in(kHeader + "a,strict,10Mbps,10Mbps,10.1.0.0 255.255.255.0\n"),
      ElementsAre("line 2: members: 255.255.255.0 is a netmask; write /24 after the address instead"));
  EXPECT_THAT(problems_in(kHeader + "a,strict,10Mbps,10Mbps,10.1.0.0 0.0.3.255\n"),
              ElementsAre("line 2: members: 0.0.3.255 is a netmask; write /22 after the address instead"));
  EXPECT_FALSE(parse_members("10.1.0.0 255.255.255.0@7").ok());
  EXPECT_TRUE(parse_members("0.0.0.1 0.0.0.2 0.0.0.3").ok());
  EXPECT_TRUE(parse_members("10.1.0.0 255.255.255.0/32 255.1.0.0 255.255.255.255").ok());
}

TEST(GroupsFile, ReadsItsExportOfAMemberThatLooksLikeANetmask) {
  GroupDefinition group = read_groups(kHeader + "a,strict,10Mbps,10Mbps,10.1.0.0\n").groups.at(0);
  for (const char* member : {"255.255.255.0", "10.1.0.0@7", "255.255.255.0@7"})
    group.members.push_back(parse_member(member).value());
  EXPECT_THAT(problems_in(write_groups({&group, 1})), IsEmpty());
}

TEST(GroupsFile, IgnoresNoColumnThatIsNearlyOneOfItsOwn) {
  const auto with = [](const std::string& columns) { return problems_in(columns + "," + kHeader); };
  for (const char* slip : {"Ceiling", "cielings", "minimum", "protect", "is_protected", "Protected?",
                           "Shadow mode", "celings", "ceillings", "ceilings (optional)", "ceilings*",
                           "minumums", "minima", "protection", "protected (y/n)", "shadw", "in shadow"})
    EXPECT_THAT(with(slip), ElementsAre(HasSubstr("would be ignored; call it"))) << slip;
  EXPECT_THAT(
      with("minimum term,DDoS "
           "protection,ceiling,ceilings,names,product,provider,price,shared,site,city,centre,minutes,"),
      IsEmpty());
}

TEST(GroupsFile, TellsAnotherColumnFromAMisspeltFlagByItsCells) {
  const auto with = [](const std::string& columns, const std::string& cells) {
    return problems_in(columns + "," + kHeader + cells + ",a,strict,10Mbps,10Mbps,10.1.0.0\n");
  };
  EXPECT_THAT(with("Project,shard", "Apollo,7"), IsEmpty());
  EXPECT_THAT(with("Project,protcted", "Apollo,yes"), ElementsAre(HasSubstr("'protcted' would be ignored")));
  EXPECT_THAT(with("Protected?", "x"), ElementsAre(HasSubstr("would be ignored")));
  EXPECT_THAT(with("shaddow", "true,b,strict,10Mbps,10Mbps,\nn/a"),
              ElementsAre(HasSubstr("would be ignored")));
}

TEST(GroupsFile, SaysWhatIsWrongWithTheHeader) {
  EXPECT_THAT(problems_in(""), ElementsAre(HasSubstr("no header")));
  EXPECT_THAT(problems_in("\nname,mode,cap,egress_cap,members\n"),
              ElementsAre("line 2: the header has no column ingress_cap"));
  EXPECT_THAT(problems_in("Name," + kHeader), ElementsAre("line 1: the header has two columns name"));
  EXPECT_THAT(problems_in("PK\x03\x04"), ElementsAre(HasSubstr("save the sheet as CSV")));
}

TEST(GroupsFile, ReadsBackWhatItWrote) {
  std::vector<GroupDefinition> groups = sample();
  groups[1].limits.shadow = true;
  groups[1].limits.caps[0] = Rate{400'000'000'001};
  EXPECT_EQ(read_groups(write_groups(groups)).groups, groups);
}

TEST(Table, KeepsFormulasAsText) {
  std::string text;
  append_row(text, std::array<std::string_view, 3>{"=1+1", "@x", "a,\"b\""});
  EXPECT_EQ(text, "'=1+1,'@x,\"a,\"\"b\"\"\"\n");
}

TEST(Table, AnyCellSurvivesARoundTrip) {
  constexpr std::array<Column, 2> kColumns{{{"key"}, {"value"}}};
  constexpr std::string_view kAlphabet = "=+-@'\",;a1";
  std::mt19937 random(1);
  std::string text = "key,value\n";
  std::vector<std::string> written(2000);
  for (std::string& value : written) {
    while (random() % 5 != 0) value += kAlphabet[random() % kAlphabet.size()];
    append_row(text, std::array<std::string_view, 2>{"k", value});
  }
  std::vector<std::string> read;
  EXPECT_THAT(read_table(text, kColumns,
                         [&read](const Row& row) {
                           read.push_back(row.cells[1]);
                           return absl::OkStatus();
                         }),
              IsEmpty());
  EXPECT_EQ(read, written);
}

TEST(GroupsFile, ReadsCeilingsAndUnlimitedCapsAndWritesThemBack) {
  const std::string head =
      "name,mode,ingress_cap,egress_cap,members,Ceilings\nacme,strict,Unlimited,1Gbps,10.0.0.0/8,";
  const GroupsFile file = read_groups(head + "10.0.0.1=1.5Gbps;10.1.0.0/16=unlimited/2E+7\n");
  ASSERT_THAT(file.problems, testing::IsEmpty());
  EXPECT_EQ(file.groups.at(0).limits.caps[0], kUnlimited);
  EXPECT_THAT(file.groups[0].ceilings,
              testing::ElementsAre(
                  Ceiling{parse_prefix("10.0.0.1").value(), {Rate{1'500'000'000}, Rate{1'500'000'000}}},
                  Ceiling{parse_prefix("10.1.0.0/16").value(), {kUnlimited, Rate{20'000'000}}}));
  EXPECT_EQ(read_groups(write_groups(file.groups)).groups, file.groups);
  for (const char* cell :
       {"10.0.0.1", "10.0.0.1=", "10.0.0.1=0", "10.0.0.1=20 Mbps", "10.0.0.1=1/2/3", "=1Gbps"})
    EXPECT_THAT(read_groups(head + cell).problems.at(0).cause, testing::StartsWith("ceilings: ")) << cell;
}

}  // namespace
}  // namespace tidegate::csv
