#include <fmt/format.h>

#include "audit/render.h"
#include "base/units.h"
#include "scenario/words.h"

namespace tidegate::audit {
namespace {

using scenario::to_millis;

constexpr std::size_t kBreachesShown = 10;

std::string percent(double share) { return fmt::format("{:.2f}%", 100 * share); }
std::string fine_percent(double share) { return fmt::format("{:.3f}%", 100 * share); }

std::string text_of(const Place& place) {
  return fmt::format("{} {} at {:.3f} s", place.group, direction_name(place.direction), to_seconds(place.at));
}

std::string text_of(const Quantiles& values) {
  if (values.count == 0) return "none measured";
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, worst {:.1f} ms, of {}", to_millis(values.p50),
                     to_millis(values.p99), to_millis(values.max), values.count);
}

std::string text_of(const GroupLoss& group) {
  return fmt::format("  {:>8} {:9.0f} kB  cap {}, load up to {:.2f} on up to {} servers; worst {}\n",
                     fine_percent(group.loss.shortfall()), group.loss.short_bytes / 1000,
                     to_string(group.cap), group.peak_load, group.most_servers, text_of(group.place));
}

std::string text_of(const Watched& watched) {
  std::string text = fmt::format(
      "  {} {}: mean {}, floor {}, worst second {}, shortfall {}, delay p99 {:.1f} ms (worst {:.1f})\n",
      watched.group, direction_name(watched.direction), percent(watched.mean_rate),
      watched.floor ? percent(*watched.floor) : "unscored", percent(watched.worst_window),
      fine_percent(watched.loss.shortfall()), to_millis(watched.delay.p99), to_millis(watched.delay.max));
  for (const MoveTimes& move : watched.moves) {
    text += fmt::format("    recovery from {} servers to {}: {}\n", move.servers_before, move.servers_after,
                        text_of(move.took));
  }
  return text;
}

std::string text_of(const Delays& delays) {
  constexpr std::array<std::string_view, kDelayClasses.size()> kTitles = {
      "Added delay", "  over 1 ms", "  smooth", "  lumpy", "    full", "    under 90%", "    huge"};
  std::string text;
  for (std::size_t i = 0; i < kTitles.size(); ++i) {
    if (i != kAllPackets && delays.by_class[i].count == 0) continue;
    text += fmt::format("{:<14}{}", kTitles[i], text_of(delays.by_class[i]));
    const bool busy = i == kSmooth && delays.worst_busy_smooth.delay.count > 0;
    const GroupDelay& worst = busy ? delays.worst_busy_smooth : delays.worst[i];
    if (worst.delay.count > 0) {
      text += fmt::format("; worst {}cap p99 {:.1f} ms, {}", busy ? "busy " : "", to_millis(worst.delay.p99),
                          text_of(worst.place));
    }
    text += '\n';
  }
  if (delays.overdue == 0) return text;
  return text + fmt::format("  overdue     {} packets waited too long; worst {:.1f} ms, {}\n", delays.overdue,
                            1000 * delays.most_overdue.value, text_of(delays.most_overdue.place));
}

std::string losses_text(const Report& report) {
  std::string text = fmt::format("Under the cap {} lost", fine_percent(report.under_cap.shortfall()));
  if (!report.worst_under_cap.empty()) {
    const GroupDrops& worst = report.worst_under_cap.front();
    text += fmt::format("; most by {}, {}", text_of(worst.place), fine_percent(worst.loss.shortfall()));
  }
  text += '\n';
  if (!report.unfairness) return text;
  const Unfairness& worst = *report.unfairness;
  return text + fmt::format("Unfairness    {:.1f} points: s{} lost {} and the whole cap {}, {}\n",
                            100 * worst.gap(), worst.server, percent(worst.server_loss),
                            percent(worst.cap_loss), text_of(worst.place));
}

std::string evidence(const Report& report, Promise promise) {
  double unleased = 0;
  switch (promise) {
    case Promise::kStrictCap:
      return fmt::format("worst second {} of the cap", percent(report.worst_strict_window.value));
    case Promise::kLooseExcess:
      return fmt::format("longest {:.2f} s, worst second {}", report.longest_loose_excess.value,
                         percent(report.worst_loose_window.value));
    case Promise::kSafeShare:
      for (const UnleasedSpell& spell : report.unleased) unleased = std::max(unleased, spell.worst_window);
      return fmt::format("worst second {} of cap / N", percent(unleased));
    case Promise::kChanges:
      return fmt::format("{} acknowledged, {} lost", report.changes_acknowledged, report.lost_changes);
    case Promise::kFloor:
      return report.floor ? fmt::format("emptiest second {} of the cap", percent(report.floor->value))
                          : "no calm second under a majority";
    case Promise::kWait:
      return fmt::format("{} overdue", report.delays.overdue);
  }
  return {};
}

template <std::size_t kCount>
std::string classes_text(std::string_view title, const std::array<std::string_view, kCount>& names,
                         const std::array<Loss, kCount>& losses, const Loss& total) {
  std::string text;
  for (std::size_t i = 0; i < kCount; ++i) {
    if (losses[i].ideal_bytes == 0) continue;
    text +=
        fmt::format("  {:<10} {:<16} {:>9} {:>10} {:>12}\n", text.empty() ? title : "", names[i],
                    fine_percent(losses[i].shortfall()), percent(losses[i].ideal_bytes / total.ideal_bytes),
                    percent(losses[i].short_bytes / std::max(1.0, total.short_bytes)));
  }
  return text;
}

}  // namespace

std::string verdict_text(const Report& report) {
  constexpr std::array<std::string_view, kPromiseCount> kTitles = {
      "Strict: no second over the cap + 1%", "Loose: excess ends within 3 s", "No lease: at most cap / N",
      "Changes bind in 2 s and stay",        "Demand gets 90% within 2 s",    "No packet waits over 300 ms"};
  std::string text;
  for (std::size_t i = 0; i < kPromiseCount; ++i) {
    const auto promise = static_cast<Promise>(i);
    if (report.held(promise) && report.coverage[i].scored_seconds == 0) {
      text += fmt::format("{:<9} {}\n", "unscored", kTitles[i]);
      continue;
    }
    text += fmt::format("{:<9} {:<36} {}; {:.0f}% unscored\n", report.held(promise) ? "held" : "BROKEN",
                        kTitles[i], evidence(report, promise), 100 * report.coverage[i].unscored());
    std::size_t count = 0;
    for (const Breach& breach : report.breaches) {
      if (breach.promise == promise && ++count <= kBreachesShown)
        text += fmt::format("{:<9}   {}: {}\n", "", text_of(breach.place), breach.detail);
    }
    if (count > kBreachesShown) text += fmt::format("{:<9}   and {} more\n", "", count - kBreachesShown);
  }
  const Shortfall& shortfall = report.shortfall;
  text +=
      fmt::format("\nShortfall     {} in all, {} under half the cap, {} for the worst busy group\n",
                  fine_percent(shortfall.total.shortfall()), fine_percent(shortfall.by_load[0].shortfall()),
                  fine_percent(shortfall.worst_busy.empty() ? 0 : shortfall.worst_busy[0].loss.shortfall()));
  text += losses_text(report);
  text += fmt::format("Recovery      {}\n", text_of(report.recovery));
  text += text_of(report.delays);
  if (report.totals.marked > 0)
    text += fmt::format("ECN           {} of {} forwarded packets were marked\n", report.totals.marked,
                        report.totals.received);
  if (report.changes_acknowledged > 0)
    text += fmt::format("Change delay  {}\n", text_of(report.change_delay));
  if (!report.watched.empty()) text += "Watched groups\n";
  for (const Watched& watched : report.watched) text += text_of(watched);
  return text;
}

std::string breakdown_text(const Report& report) {
  const Shortfall& all = report.shortfall;
  std::string text =
      fmt::format("{:<29} {:>9} {:>10} {:>12}\n", "Shortfall by", "shortfall", "of bytes", "of the loss");
  text += classes_text("load", kLoadClasses, all.by_load, all.total);
  text += classes_text("thickness", kThicknessClasses, all.by_thickness, all.total);
  text += classes_text("age", kAgeClasses, all.by_age, all.total);
  text += classes_text("pacing", kPacingClasses, all.by_pacing, all.total);
  text += classes_text("mode", kModeClasses, all.by_mode, all.total);
  text += "Worst busy groups\n";
  for (const GroupLoss& group : all.worst_busy) text += text_of(group);
  text += "Most bytes lost\n";
  for (const GroupLoss& group : all.most_bytes) text += text_of(group);
  text += "Slowest recoveries\n";
  for (const Recovery& recovery : report.slowest_recoveries) {
    text +=
        fmt::format("  {:7.0f} ms{} after {}, {} servers to {}, load {:.2f}; {}\n", to_millis(recovery.took),
                    recovery.interrupted ? "+" : " ", to_string(recovery.cause), recovery.servers_before,
                    recovery.servers_after, recovery.load, text_of(recovery.place));
  }
  return text;
}

}  // namespace tidegate::audit
