#include "admin/step_submitter.h"

#include <gmock/gmock.h>

#include <deque>

namespace tidegate::admin {
namespace {

class StepSubmitterTest : public testing::Test {
 protected:
  StepSubmitterTest() { command.set_idempotency_key("key"); }

  const absl::Status undecided = absl::DeadlineExceededError("may still be made");
  const absl::Status not_made = absl::UnavailableError("was not made");
  std::deque<absl::StatusOr<wire::CommandResult>> tries;
  wire::Command command;
  std::stop_source caller;
  bool hangs_up_during_a_try = false;
  StepSubmitter submitter{[this](const wire::Command&) {
                            if (hangs_up_during_a_try) caller.request_stop();
                            auto outcome = std::move(tries.front());
                            tries.pop_front();
                            return outcome;
                          },
                          caller.get_token()};
};

TEST_F(StepSubmitterTest, NeverDeniesACommitThatMayStillBeMade) {
  command.mutable_stage()->set_commit(true);
  tries = {not_made, not_made, not_made, undecided, not_made, absl::ResourceExhaustedError("busy")};
  EXPECT_EQ(submitter.submit(command).status(), not_made);
  EXPECT_EQ(submitter.submit(command).status(), undecided);
}

TEST_F(StepSubmitterTest, OutlastsBusyServers) {
  tries.assign(10, absl::ResourceExhaustedError("busy"));
  tries.emplace_back(wire::CommandResult());
  EXPECT_TRUE(submitter.submit(command).ok());
}

// The batch was then found too large for one command, but a late copy may meet smaller groups.
TEST_F(StepSubmitterTest, RemembersAnUndecidedBatchThroughLaterSteps) {
  command.mutable_groups();
  tries = {undecided, wire::CommandResult(), not_made, not_made, not_made};
  EXPECT_TRUE(submitter.submit(command).ok());
  command.mutable_stage()->mutable_begin();
  EXPECT_EQ(submitter.submit(command).status(), undecided);
  caller.request_stop();
  EXPECT_EQ(submitter.submit(command).status(), undecided);
}

TEST_F(StepSubmitterTest, NeverCallsAnImportSavedForAStepThatOnlyPreparesIt) {
  command.mutable_stage()->mutable_begin();
  tries.assign(3, absl::DeadlineExceededError("the change is saved"));
  const absl::Status outcome = submitter.submit(command).status();
  EXPECT_TRUE(absl::IsUnavailable(outcome));
  EXPECT_THAT(std::string(outcome.message()), testing::HasSubstr("changed nothing"));
}

TEST_F(StepSubmitterTest, MakesNoFurtherTryOnceTheCallerHasHungUp) {
  command.mutable_groups();
  tries = {absl::ResourceExhaustedError("busy"), wire::CommandResult()};
  hangs_up_during_a_try = true;
  EXPECT_TRUE(absl::IsAborted(submitter.submit(command).status()));
  EXPECT_EQ(tries.size(), 1);
}

}  // namespace
}  // namespace tidegate::admin
