#pragma once

#include <span>
#include <string>
#include <string_view>

#include "audit/report.h"

namespace tidegate::lab {

// Something that happened, drawn as a vertical line.
struct Mark {
  enum class Kind : std::uint8_t { kFault, kRepair, kChange, kBreach };

  Duration at{};
  Kind kind = Kind::kFault;
  std::string label;
};

inline constexpr int kPlotWidth = 900;
inline constexpr int kPlotHeight = 250;

// The CSS that plots need.
[[nodiscard]] std::string_view plot_style();

// The SVG elements that draw a trace in a box of kPlotWidth by kPlotHeight. The marks are in order of time.
[[nodiscard]] std::string plot(const audit::Trace& trace, std::span<const Mark> marks);

// Safe as the text of an HTML or SVG element.
[[nodiscard]] std::string escaped(std::string_view text);

}  // namespace tidegate::lab
