#pragma once

#include <algorithm>
#include <vector>

#include "audit/terms.h"
#include "base/time.h"

namespace tidegate::audit {

// From `from` up to, but not including, `until`.
struct Span {
  Duration from{};
  Duration until{};

  bool operator==(const Span&) const = default;
  [[nodiscard]] bool empty() const { return until <= from; }
  [[nodiscard]] Duration length() const { return until - from; }
  [[nodiscard]] bool contains(Duration time) const { return from <= time && time < until; }
  [[nodiscard]] Span within(Span other) const {
    return {std::max(from, other.from), std::min(until, other.until)};
  }
};

inline constexpr Span kAlways{-kForever, kForever};

// A set of moments, as sorted spans that neither overlap nor touch.
class Spans {
 public:
  void add(Span span);
  void add(const Spans& other);

  [[nodiscard]] bool covers(Span span) const {
    const auto found = first_ending_after(span.from);
    return found != spans_.end() && found->from <= span.from && span.until <= found->until;
  }
  [[nodiscard]] bool contains(Duration time) const { return covers({time, time}); }
  [[nodiscard]] bool overlaps(Span span) const;
  [[nodiscard]] Duration first_from(Duration time) const;  // kForever if there is none.
  [[nodiscard]] Duration length() const;

  [[nodiscard]] Spans within(const Spans& other) const;
  [[nodiscard]] Spans gaps(Span whole) const;
  [[nodiscard]] Spans lasting(Duration age) const;  // The moments at which a span is at least this old.

  [[nodiscard]] bool empty() const { return spans_.empty(); }
  [[nodiscard]] auto begin() const { return spans_.begin(); }
  [[nodiscard]] auto end() const { return spans_.end(); }

 private:
  [[nodiscard]] std::vector<Span>::const_iterator first_ending_after(Duration time) const {
    return std::ranges::upper_bound(spans_, time, {}, &Span::until);
  }

  std::vector<Span> spans_;
};

}  // namespace tidegate::audit
