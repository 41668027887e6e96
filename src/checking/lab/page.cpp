#include "lab/page.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/tables.h"

namespace tidegate::lab {
namespace {

using scenario::FaultAction;

constexpr std::size_t kMostPlots = 1000;
constexpr std::size_t kMostEvents = 10'000;
constexpr std::size_t kMostEventsUnfolded = 40;

bool concerns(const audit::Breach& breach, const audit::Trace& trace) {
  return breach.place.group == trace.group && breach.place.direction == trace.direction;
}

Mark mark_of(const audit::FaultRecord& record) {
  const FaultAction action = record.fault.action;
  const bool repair =
      action == FaultAction::kStart || action == FaultAction::kResume || action == FaultAction::kHeal;
  return {record.begun, repair ? Mark::Kind::kRepair : Mark::Kind::kFault, to_string(record.fault)};
}

}  // namespace

Page::Page(const scenario::Scenario& scenario, const audit::History& history, const audit::Report& report)
    : scenario_(scenario), history_(history), report_(report) {
  for (const audit::Trace& trace : report.traces) traces_.push_back(&trace);
  std::ranges::stable_partition(traces_, [&](const audit::Trace* trace) {
    return std::ranges::count(scenario.watched, trace->group) > 0;
  });
  std::ranges::stable_partition(traces_, [&](const audit::Trace* trace) {
    return std::ranges::any_of(report.breaches,
                               [&](const audit::Breach& breach) { return concerns(breach, *trace); });
  });
  traces_.resize(std::min(traces_.size(), kMostPlots));
}

std::vector<Mark> Page::marks_for(const audit::Trace* trace) const {
  std::vector<Mark> marks;
  std::ranges::transform(history_.faults, std::back_inserter(marks), mark_of);
  for (const audit::ChangeRecord& record : history_.changes) {
    const auto& change = std::get<scenario::Change>(scenario_.events[record.event].what);
    if (trace == nullptr || scenario_.groups[change.group].name == trace->group)
      marks.push_back({record.sent, Mark::Kind::kChange, describe(scenario_, change)});
  }
  for (const audit::Breach& breach : report_.breaches) {
    if (trace == nullptr || concerns(breach, *trace))
      marks.push_back({breach.place.at, Mark::Kind::kBreach, breach.detail});
  }
  std::ranges::stable_sort(marks, {}, &Mark::at);
  return marks;
}

std::string Page::events() const {
  constexpr std::array kKinds = {"fault", "repair", "change", "breach"};
  const std::vector<Mark> marks = marks_for(nullptr);
  std::string list = fmt::format("<details{}><summary>Events ({})</summary><table>\n",
                                 marks.size() <= kMostEventsUnfolded ? " open" : "", marks.size());
  for (const Mark& mark : std::span(marks).first(std::min(marks.size(), kMostEvents))) {
    list += fmt::format("<tr><td>{:.3f}&nbsp;s<td>{}<td>{}\n", to_seconds(mark.at),
                        kKinds.at(static_cast<std::size_t>(mark.kind)), escaped(mark.label));
  }
  if (marks.size() > kMostEvents)
    list += fmt::format("<tr><td><td><td>and {} more\n", marks.size() - kMostEvents);
  return list + "</table></details>";
}

std::string Page::html(const PageText& text) const {
  std::string page = fmt::format(
      "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" "
      "content=\"width=device-width\">"
      "<title>tidegate lab report</title>\n<style>body{{font:15px sans-serif;max-width:1000px;margin:2em "
      "auto;padding:0 1em}}"
      "pre{{font-size:12.5px;background:#f5f6f7;padding:1em;overflow-x:auto}}summary{{cursor:pointer}}"
      "td{{padding:.1em .6em;vertical-align:top}}td:first-child{{text-align:right}}"
      "figure{{margin:1.5em 0;content-visibility:auto;contain-intrinsic-size:auto 280px}}{}</style>\n"
      "<h1>{}</h1>\n<p>{} servers, {} allocators and {} groups for {:g} s, with seed {}. Every rate is from "
      "the packets that were "
      "sent and received. The promises are on whole seconds, so a shorter step may pass the "
      "cap.</p>\n<pre>{}</pre>\n"
      "<details><summary>Where the shortfall lies</summary><pre>{}</pre></details>\n{}\n<h2>Busy groups ({} "
      "of "
      "{})</h2>\n",
      plot_style(), escaped(text.conclusion), scenario_.servers, scenario_.allocators,
      scenario_.groups.size(), to_seconds(scenario_.duration), scenario_.seed, escaped(text.verdicts),
      escaped(text.breakdown), events(), traces_.size(), report_.traces.size());
  for (const audit::Trace* trace : traces_) {
    page += fmt::format("<figure><svg viewBox=\"0 0 {} {}\">{}</svg></figure>\n", kPlotWidth, kPlotHeight,
                        plot(*trace, marks_for(trace)));
  }
  return page + "</html>\n";
}

std::string Page::picture() const {
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0} {1}"><style>{2}</style><rect width="{0}" height="{1}" fill="#fff"/>{3}</svg>)"
      "\n",
      kPlotWidth, kPlotHeight, plot_style(),
      traces_.empty() ? R"(<text x="20" y="30">No group was busy.</text>)"
                      : plot(*traces_.front(), marks_for(traces_.front())));
}

}  // namespace tidegate::lab
