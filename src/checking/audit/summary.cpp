#include "audit/summary.h"

#include <fmt/format.h>

namespace tidegate::audit {
namespace {

constexpr std::size_t kListed = 10;

template <typename Item>
void append(std::vector<Item>& to, std::vector<Item>& from) {
  to.insert(to.end(), std::make_move_iterator(from.begin()), std::make_move_iterator(from.end()));
}

template <typename Losses>
void add_each(Losses& to, const Losses& from) {
  for (std::size_t i = 0; i < from.size(); ++i) to[i] += from[i];
}

template <typename Item, typename Key>
std::vector<Item> largest(std::vector<Item> items, Key key) {
  std::ranges::stable_sort(items, std::greater{}, key);
  if (items.size() > kListed) items.resize(kListed);
  return items;
}

void keep_larger(Finding& kept, Finding& other) {
  if (other.value > kept.value) kept = std::move(other);
}

void keep_slower(GroupDelay& kept, const GroupDelay& other) {
  if (other.delay.count > 0 && (kept.delay.count == 0 || other.delay.p99 > kept.delay.p99)) kept = other;
}

Coverage& coverage_of(Report& report, Promise promise) {
  return report.coverage[static_cast<std::size_t>(promise)];
}

void add_coverage(Coverage& to, const Coverage& from) {
  to.possible_seconds += from.possible_seconds;
  to.scored_seconds += from.scored_seconds;
}

}  // namespace

void Summary::add(Findings findings) {
  append(report_.breaches, findings.breaches);
  append(report_.unleased, findings.unleased);
  append(recoveries_, findings.recoveries);
  keep_larger(report_.worst_strict_window, findings.worst_strict);
  Range& range = report_.worst_strict_range;
  range = {std::max(range.lowest, findings.worst_strict_range.lowest),
           std::max(range.highest, findings.worst_strict_range.highest)};
  keep_larger(report_.worst_loose_window, findings.worst_loose);
  keep_larger(report_.longest_loose_excess, findings.longest_excess);
  add_coverage(coverage_of(report_, Promise::kStrictCap), findings.strict_coverage);
  add_coverage(coverage_of(report_, Promise::kLooseExcess), findings.loose_coverage);
  if (findings.floor && (!report_.floor || findings.floor->value < report_.floor->value))
    report_.floor = findings.floor;
  add_coverage(coverage_of(report_, Promise::kFloor), findings.floor_coverage);
  add_delays(findings);
  report_.under_cap += findings.under_cap.loss;
  if (findings.under_cap.loss.short_bytes > 0) report_.worst_under_cap.push_back(findings.under_cap);
  if (findings.unfairness && (!report_.unfairness || findings.unfairness->gap() > report_.unfairness->gap()))
    report_.unfairness = findings.unfairness;
  if (findings.loss.loss.short_bytes > 0) losses_.push_back(std::move(findings.loss));
  for (const auto& [change, delay] : findings.change_delays)
    change_delays_[change] = std::max(change_delays_[change], delay);
  lost_changes_.insert(findings.lost_changes.begin(), findings.lost_changes.end());
}

void Summary::add(const Shortfall& part) {
  Shortfall& all = report_.shortfall;
  all.total += part.total;
  add_each(all.by_load, part.by_load);
  add_each(all.by_thickness, part.by_thickness);
  add_each(all.by_age, part.by_age);
  add_each(all.by_pacing, part.by_pacing);
  add_each(all.by_mode, part.by_mode);
  all.by_second.resize(std::max(all.by_second.size(), part.by_second.size()));
  add_each(all.by_second, part.by_second);
}

void Summary::add(const DelayCounts& part) {
  for (std::size_t i = 0; i < kDelayClasses.size(); ++i) delays_.by_class[i].add(part.by_class[i]);
  delays_.overdue += part.overdue;
}

void Summary::add_delays(Findings& findings) {
  Delays& delays = report_.delays;
  for (std::size_t i = 0; i < kDelayClasses.size(); ++i) keep_slower(delays.worst[i], findings.delays[i]);
  if (findings.loss.peak_load >= kBusyLoad) keep_slower(delays.worst_busy_smooth, findings.delays[kSmooth]);
  keep_larger(delays.most_overdue, findings.most_overdue);
}

void Summary::rank_losses() {
  report_.worst_under_cap = largest(std::move(report_.worst_under_cap),
                                    [](const GroupDrops& group) { return group.loss.short_bytes; });
  report_.shortfall.most_bytes =
      largest(losses_, [](const GroupLoss& group) { return group.loss.short_bytes; });
  std::erase_if(losses_, [](const GroupLoss& group) { return group.peak_load < kBusyLoad; });
  report_.shortfall.worst_busy =
      largest(std::move(losses_), [](const GroupLoss& group) { return group.loss.shortfall(); });
}

void Summary::rank_recoveries() {
  std::vector<Duration> all;
  std::array<std::vector<Duration>, 3> by_cause;
  for (const Recovery& recovery : recoveries_) {
    all.push_back(recovery.took);
    by_cause.at(static_cast<std::size_t>(recovery.cause)).push_back(recovery.took);
  }
  report_.recovery = quantiles_of(std::move(all));
  std::ranges::transform(by_cause, report_.recovery_by_cause.begin(), quantiles_of);
  report_.slowest_recoveries = largest(std::move(recoveries_), &Recovery::took);
}

// Each change stands for the 2 s that it has to bind in, and is scored if packets or a later read bear on it.
void Summary::count_changes() {
  Coverage& coverage = coverage_of(report_, Promise::kChanges);
  for (const TimedChange& change : run_.contract.changes()) {
    const bool read_back = std::ranges::any_of(run_.history.reads, [&](const ReadRecord& read) {
      return read.group == change.change->group && read.asked >= change.acknowledged;
    });
    coverage.possible_seconds += to_seconds(kTimeToBind);
    if (read_back || change_delays_.contains(&change)) coverage.scored_seconds += to_seconds(kTimeToBind);
    if (change.acknowledged < kForever) ++report_.changes_acknowledged;
  }
  std::vector<Duration> delays;
  delays.reserve(change_delays_.size());
  for (const auto& [change, delay] : change_delays_) delays.push_back(delay);
  report_.change_delay = quantiles_of(std::move(delays));
  report_.lost_changes = static_cast<std::uint32_t>(lost_changes_.size());
}

void Summary::measure_safe_share_coverage() {
  Coverage& coverage = coverage_of(report_, Promise::kSafeShare);
  for (const ServerTimeline& server : run_.fleet.servers) {
    const Spans unreachable = server.reachable.gaps({{}, run_.scenario.duration});
    add_coverage(coverage, {to_seconds(unreachable.length()),
                            to_seconds(unreachable.within(server.unleased).length())});
  }
}

void Summary::judge_waits() {
  const Delays& delays = report_.delays;
  if (delays.by_class[kAllPackets].count == 0 && delays.overdue == 0) return;
  for (const ServerTimeline& server : run_.fleet.servers) {
    const Spans down = server.running.gaps({{}, run_.scenario.duration});
    add_coverage(coverage_of(report_, Promise::kWait),
                 {to_seconds(run_.scenario.duration), to_seconds(run_.scenario.duration - down.length())});
  }
  if (delays.overdue == 0) return;
  const Finding& worst = delays.most_overdue;
  report_.breaches.push_back({Promise::kWait, worst.place, worst.value, to_seconds(kLongestWait),
                              fmt::format("a packet waited {:.1f} ms, and {} in all were overdue",
                                          1000 * worst.value, delays.overdue),
                              false, Proof::kShortfall});
}

Report Summary::finish() && {
  rank_losses();
  rank_recoveries();
  std::ranges::transform(delays_.by_class, report_.delays.by_class.begin(), &Histogram::quantiles);
  report_.delays.overdue = delays_.overdue;
  count_changes();
  measure_safe_share_coverage();
  judge_waits();
  std::ranges::stable_sort(report_.breaches, {},
                           [](const Breach& breach) { return std::pair{breach.promise, breach.place.at}; });
  return std::move(report_);
}

}  // namespace tidegate::audit
