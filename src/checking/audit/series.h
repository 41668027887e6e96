#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "audit/spans.h"
#include "audit/terms.h"

namespace tidegate::audit {

// Bytes at moments. Add them in any order, then call seal() before asking anything.
class Series {
 public:
  void clear() { points_.clear(); }
  void add(Duration at, std::uint64_t bytes) { points_.push_back({at, bytes}); }
  void seal();

  [[nodiscard]] bool empty() const { return points_.size() <= 1; }
  [[nodiscard]] std::uint64_t bytes(Span span) const {
    return first_from(span.until)->before - first_from(span.from)->before;
  }
  [[nodiscard]] std::size_t count(Span span) const { return first_from(span.until) - first_from(span.from); }

  // Slides a window exactly: calls visit(Span starts, bytes) for each run of starts whose windows hold the
  // same points, in order, covering all of `starts`.
  template <typename Visit>
  void slide(Span starts, Duration width, Visit visit) const {
    const Point* oldest = first_from(starts.from);
    const Point* next = first_from(starts.from + width);
    for (Duration start = starts.from; start < starts.until;) {
      const Duration end = std::min({oldest->at + 1ns, next->at - width + 1ns, starts.until});
      visit(Span{start, end}, next->before - oldest->before);
      start = end;
      while (oldest->at < start) ++oldest;
      while (next->at < start + width) ++next;
    }
  }

  // The bytes before a moment, for moments that never go back.
  class Cursor;

 private:
  struct Point {
    Duration at;
    std::uint64_t before;  // Its own bytes until seal(), and then those of all earlier points.
  };

  [[nodiscard]] const Point* first_from(Duration time) const {
    return &*std::ranges::lower_bound(points_, time, {}, &Point::at);
  }

  std::vector<Point> points_;  // Once sealed, it ends with a point later than any moment asked about.
};

class Series::Cursor {
 public:
  Cursor(const Series& series, Duration from) : point_(series.first_from(from)) {}

  std::uint64_t before(Duration time) {
    while (point_->at < time) ++point_;
    return point_->before;
  }

 private:
  const Point* point_;
};

inline void Series::seal() {
  if (!std::ranges::is_sorted(points_, {}, &Point::at)) std::ranges::stable_sort(points_, {}, &Point::at);
  add(2 * kForever, 0);
  std::uint64_t total = 0;
  for (Point& point : points_) total += std::exchange(point.before, total);
}

}  // namespace tidegate::audit
