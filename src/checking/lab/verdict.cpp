#include "lab/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace tidegate::lab {
namespace {

using audit::Promise;

constexpr double kMostHarnessLoss = 0.001;
constexpr std::size_t kReasonsShown = 3;

std::vector<std::string> reasons_invalid(const Evidence& evidence, const audit::Report& report) {
  const audit::Totals& totals = report.totals;
  std::vector<std::string> reasons = evidence.complaints;
  if (harness_loss(totals) > kMostHarnessLoss) {
    reasons.push_back(
        fmt::format("the harness lost or failed to send {:.2f}% of the packets, and the limit is {}%: the "
                    "machine is too small or too busy for this load",
                    100 * harness_loss(totals), 100 * kMostHarnessLoss));
  }
  if (std::ranges::all_of(report.coverage, [](const auto& one) { return one.scored_seconds == 0; }))
    reasons.emplace_back("no promise was scored, so the run proves nothing");
  return reasons;
}

std::vector<std::string> failures_of(const Evidence& evidence) {
  std::vector<std::string> failures = evidence.failures;
  if (evidence.costs && evidence.costs->crashes > 0)
    failures.push_back(
        fmt::format("{} nodes ended by themselves; see cluster/logs", evidence.costs->crashes));
  return failures;
}

std::string invalid_text(const std::vector<std::string>& invalid) {
  if (invalid.empty()) return {};
  const auto shown = std::span(invalid).first(std::min(invalid.size(), kReasonsShown));
  const std::size_t more = invalid.size() - shown.size();
  return fmt::format("INVALID RUN: {}{}.\n", fmt::join(shown, "; "),
                     more == 0 ? "" : fmt::format("; and {} more in report.json", more));
}

std::string held_text(const audit::Report& report) {
  std::vector<std::string_view> unscored;
  for (std::size_t i = 0; i < audit::kPromiseCount; ++i) {
    if (report.coverage[i].scored_seconds == 0) unscored.push_back(to_string(static_cast<Promise>(i)));
  }
  if (unscored.empty()) return "Every promise held.\n";
  return fmt::format("Every promise that was scored held. Not scored: {}.\n", fmt::join(unscored, ", "));
}

}  // namespace

double harness_loss(const audit::Totals& totals) {
  return static_cast<double>(totals.lost_by_harness) /
         static_cast<double>(std::max<std::uint64_t>(1, totals.sent));
}

Verdict reach_verdict(const Evidence& evidence, const audit::Report& report) {
  Verdict verdict{.failures = failures_of(evidence), .invalid = reasons_invalid(evidence, report)};
  const bool breached = std::ranges::any_of(report.breaches, [&](const audit::Breach& breach) {
    return verdict.invalid.empty() || (!evidence.misleading && breach.proof == audit::Proof::kSeen);
  });
  verdict.conclusion = invalid_text(verdict.invalid);
  for (const std::string& failure : verdict.failures) verdict.conclusion += "FAILED: " + failure + ".\n";
  if (breached || !verdict.failures.empty()) {
    verdict.outcome = Outcome::kBroken;
    verdict.conclusion += "A PROMISE WAS BROKEN.\n";
  } else if (verdict.invalid.empty()) {
    verdict.conclusion = held_text(report);
  } else {
    verdict.outcome = Outcome::kInvalid;
  }
  return verdict;
}

}  // namespace tidegate::lab
