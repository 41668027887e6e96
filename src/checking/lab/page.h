#pragma once

#include <string>
#include <vector>

#include "audit/records.h"
#include "audit/report.h"
#include "lab/plot.h"
#include "scenario/scenario.h"

namespace tidegate::lab {

struct PageText {
  std::string conclusion;
  std::string verdicts;
  std::string breakdown;
};

// The plots of a run: first the groups that broke a promise, then the watched ones, then the busiest.
class Page {
 public:
  Page(const scenario::Scenario& scenario, const audit::History& history, const audit::Report& report);

  [[nodiscard]] std::string html(const PageText& text) const;  // With no script, and nothing to fetch.
  [[nodiscard]] std::string picture() const;                   // The first plot, as an SVG file.

 private:
  // The faults, and the changes and breaches of the trace's group. Without a trace, those of every group.
  [[nodiscard]] std::vector<Mark> marks_for(const audit::Trace* trace) const;
  [[nodiscard]] std::string events() const;

  const scenario::Scenario& scenario_;
  const audit::History& history_;
  const audit::Report& report_;
  std::vector<const audit::Trace*> traces_;
};

}  // namespace tidegate::lab
