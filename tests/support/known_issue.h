#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>
#include <string>
#include <string_view>

// Expected failures, for docs/known-issues.md. Such a test has KnownIssue in its name, which is how
// scripts/known-issues finds it. It sets its scene with ordinary assertions, and passes only the check that
// the bug breaks as `check`, so that a test that cannot run still fails.
namespace tidegate::known_issue {

// Runs `check`, prints its failures in place of reporting them, and says whether it had any.
template <typename Check>
bool shows(std::string_view bug, const Check& check) {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  EXPECT_NE((std::string(test.test_suite_name()) + test.name()).find("KnownIssue"), std::string::npos)
      << "scripts/known-issues would not find this test";
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(
        testing::ScopedFakeTestPartResultReporter::INTERCEPT_ONLY_CURRENT_THREAD, &results);
    check();
  }
  bool shown = false;
  for (int i = 0; i < results.size(); ++i) {
    const testing::TestPartResult& result = results.GetTestPartResult(i);
    if (!result.failed()) continue;
    std::cout << "Known issue " << bug << " shows: " << result.message() << '\n';
    shown = true;
  }
  if (!shown) std::cout << "Known issue " << bug << " does not show.\n";
  return shown;
}

// For a bug that repeats exactly: the test fails once `check` passes.
template <typename Check>
void fails(std::string_view bug, const Check& check) {
  const bool shown = shows(bug, check);
  EXPECT_TRUE(shown) << "Make this an ordinary test, and take " << bug << " off docs/known-issues.md.";
}

// For a bug that depends on timing.
template <typename Check>
void may_fail(std::string_view bug, const Check& check) {
  shows(bug, check);
}

}  // namespace tidegate::known_issue
