// `tidegate` holds no checking tool, and hands their commands to `tidegate-check`.
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "cluster/harness.h"
#include "cluster/program.h"

namespace tidegate {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

fs::path checking_program() { return fs::path(TIDEGATE_PROGRAM).replace_filename("tidegate-check"); }

bool reads_the_harness(const fs::path& program) {
  std::ostringstream bytes;
  bytes << std::ifstream(program).rdbuf();
  return bytes.view().find(Harness::kDescriptorVariable) != std::string_view::npos;
}

TEST(TwoPrograms, OnlyTheCheckingOneTakesFaults) {
  EXPECT_TRUE(reads_the_harness(checking_program()));
  EXPECT_FALSE(reads_the_harness(TIDEGATE_PROGRAM));
  EXPECT_FALSE(reads_the_harness(fs::path(TIDEGATE_BUILD_DIR) / "src/shell/embed/libtidegate.so"));
}

TEST(TwoPrograms, AnswerAlike) {
  const std::vector<std::vector<std::string>> commands{
      {"--help"}, {"--help", "sim"}, {"lab", "run", "--help"}, {"cluster"}, {"sim", "fuz"}, {"simm"},
      {"manual"}, {"completion"}};
  for (const std::vector<std::string>& words : commands) {
    const Program::Outcome own = run_tidegate(words);
    const Program::Outcome checking = Program(words, checking_program()).finish();
    EXPECT_EQ(own.exit_code, checking.exit_code) << words[0];
    EXPECT_EQ(own.output, checking.output);
  }
  EXPECT_THAT(run_tidegate({"manual"}).output, HasSubstr("tidegate sim fuzz"));
}

TEST(TwoPrograms, TheProductWorksAloneAndNamesWhatIsMissing) {
  const ScratchDir scratch;
  const fs::path alone = scratch.path() / "tidegate";
  fs::copy(TIDEGATE_PROGRAM, alone);
  const Program::Outcome lab = Program({"lab", "cases"}, alone).finish();
  EXPECT_EQ(lab.exit_code, 2);
  EXPECT_THAT(lab.output, HasSubstr("cannot run " + alone.string() + "-check"));
  EXPECT_THAT(Program({"manual"}, alone).finish().output,
              testing::AllOf(HasSubstr("tidegate server"), Not(HasSubstr("tidegate sim fuzz"))));
}

}  // namespace
}  // namespace tidegate
