#include "lab/plot.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "absl/strings/str_replace.h"
#include "base/units.h"
#include "csv/group_definition.h"

namespace tidegate::lab {
namespace {

constexpr double kLeft = 74;
constexpr double kRight = kPlotWidth - 20;
constexpr double kTop = 56;
constexpr double kBottom = kPlotHeight - 24;
constexpr double kLetterWidth = 6.2;
constexpr std::size_t kLongestLabel = 36;

// 1, 2 or 5 times a power of ten, such that at most `count` of them span `range`.
double tick_step(double range, double count) {
  const double power = std::pow(10, std::floor(std::log10(range / count)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power * count >= range) return factor * power;
  }
  return 10 * power;
}

class Canvas {
 public:
  explicit Canvas(const audit::Trace& trace)
      : step_(to_seconds(trace.step)), seconds_(step_ * static_cast<double>(trace.cap.size())) {
    for (const auto* rates : {&trace.offered, &trace.forwarded, &trace.cap}) {
      for (const float rate : *rates) highest_ = std::max(highest_, std::isinf(rate) ? 0 : 1.05 * rate);
    }
  }

  [[nodiscard]] std::string axes() const {
    std::string svg;
    const double rate_step = tick_step(highest_, 5);
    for (int i = 0; i * rate_step <= highest_; ++i) {
      svg += fmt::format(
          R"(<path class="grid" d="M{0} {2:.0f}H{1}"/><text x="{3}" y="{2:.0f}" dy="4" text-anchor="end">{4}</text>)",
          kLeft, kRight, y(i * rate_step), kLeft - 6,
          i == 0 ? "0" : to_string(Rate{static_cast<std::uint64_t>(i * rate_step)}));
    }
    const double time_step = tick_step(seconds_, 12);
    for (int i = 0; i * time_step <= seconds_; ++i) {
      svg += fmt::format(R"(<text x="{:.0f}" y="{}" text-anchor="middle">{:g} s</text>)", x(i * time_step),
                         kBottom + 16, i * time_step);
    }
    return svg;
  }

  // Each value holds for one step. An area is closed along the axis. An infinite value is not drawn.
  [[nodiscard]] std::string steps(std::string_view style, const std::vector<float>& rates, bool area) const {
    std::string path = fmt::format("M{} {:.0f}", kLeft, area ? kBottom : y(rates.front()));
    for (std::size_t i = 0; i < rates.size(); ++i) {
      const bool level = i + 1 < rates.size() && std::lround(y(rates[i])) == std::lround(y(rates[i + 1]));
      const double right = x(static_cast<double>(i + 1) * step_);
      if (!level) {
        path += std::isinf(rates[i]) ? fmt::format("M{:.0f} {}", right, kTop)
                                     : fmt::format("V{:.0f}H{:.0f}", y(rates[i]), right);
      }
    }
    return fmt::format(R"(<path class="{}" d="{}{}"/>)", style, path,
                       area ? fmt::format("V{}z", kBottom) : "");
  }

  // Labels take two lines above the plot. One that finds no room is left to its tooltip.
  [[nodiscard]] std::string marks(std::span<const Mark> marks) const {
    constexpr std::array<std::string_view, 4> kStyles = {"fault", "repair", "change", "breach"};
    std::array<double, 2> free_from{};
    std::string svg;
    for (const Mark& mark : marks) {
      const double left = x(std::clamp(to_seconds(mark.at), 0.0, seconds_));
      const std::string label =
          mark.label.size() > kLongestLabel ? mark.label.substr(0, kLongestLabel - 3) + "..." : mark.label;
      const double right = left + 6 + kLetterWidth * static_cast<double>(label.size());
      auto* const line = std::ranges::find_if(free_from, [&](double from) { return from <= left; });
      const bool labelled = line != free_from.end() && right < kPlotWidth;
      const double top = labelled ? kTop - 26 + 13 * static_cast<double>(line - free_from.begin()) : kTop;
      svg += fmt::format(R"(<g class="{}"><title>{:.3f} s: {}</title><path d="M{:.0f} {}V{}"/>)",
                         kStyles.at(static_cast<std::size_t>(mark.kind)), to_seconds(mark.at),
                         escaped(mark.label), left, top, kBottom);
      if (labelled) {
        svg += fmt::format(R"(<text x="{:.0f}" y="{}">{}</text>)", left + 3, top + 9, escaped(label));
        *line = right;
      }
      svg += "</g>";
    }
    return svg;
  }

 private:
  [[nodiscard]] double x(double seconds) const { return kLeft + (kRight - kLeft) * seconds / seconds_; }
  [[nodiscard]] double y(double rate) const {
    return kBottom - (kBottom - kTop) * std::min(1.0, rate / highest_);
  }

  double step_;
  double seconds_;
  double highest_ = 1;
};

std::string heading(const audit::Trace& trace) {
  return fmt::format(R"(<text class="name" x="{}" y="18">{} <tspan>{}, {}, in steps of {} ms</tspan></text>)",
                     kLeft, escaped(trace.group), audit::direction_name(trace.direction),
                     to_string(trace.mode), trace.step / 1ms) +
         R"(<path class="offered" d="M650 9h14v10h-14z"/><text x="669" y="18">offered</text>)"
         R"(<path class="forwarded" d="M728 9h14v10h-14z"/><text x="747" y="18">forwarded</text>)"
         R"(<path class="cap" d="M822 14h26"/><text x="853" y="18">cap</text>)";
}

}  // namespace

std::string_view plot_style() {
  return "svg text{font:12px sans-serif;fill:#444}svg .name{font-size:14px;font-weight:bold;fill:#111}"
         "svg "
         "tspan{font-weight:normal;fill:#555}.grid{stroke:#e4e4e4}.offered{fill:#d3dae1}.forwarded{fill:#"
         "4a90c8}"
         ".cap{fill:none;stroke:#111;stroke-width:1.5;stroke-dasharray:6 3}g path{stroke-width:1.2}"
         ".fault path{stroke:#c2410c}.fault text{fill:#c2410c}.repair path{stroke:#15803d}.repair "
         "text{fill:#15803d}"
         ".change path{stroke:#7e22ce}.change text{fill:#7e22ce}.breach path{stroke:#e00;stroke-width:3}"
         ".breach text{fill:#e00;font-weight:bold}";
}

std::string plot(const audit::Trace& trace, std::span<const Mark> marks) {
  if (trace.cap.empty()) return heading(trace);
  const Canvas canvas(trace);
  return heading(trace) + canvas.axes() + canvas.steps("offered", trace.offered, true) +
         canvas.steps("forwarded", trace.forwarded, true) + canvas.steps("cap", trace.cap, false) +
         canvas.marks(marks);
}

std::string escaped(std::string_view text) {
  return absl::StrReplaceAll({text.data(), text.size()}, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

}  // namespace tidegate::lab
