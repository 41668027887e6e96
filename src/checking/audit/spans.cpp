#include "audit/spans.h"

#include "audit/terms.h"

namespace tidegate::audit {

void Spans::add(Span span) {
  if (span.empty()) return;
  const auto first = std::ranges::lower_bound(spans_, span.from, {}, &Span::until);
  const auto last = std::ranges::upper_bound(spans_, span.until, {}, &Span::from);
  if (first != last) span = {std::min(span.from, first->from), std::max(span.until, std::prev(last)->until)};
  spans_.insert(spans_.erase(first, last), span);
}

void Spans::add(const Spans& other) {
  for (const Span span : other) add(span);
}

bool Spans::overlaps(Span span) const { return first_from(span.from) < span.until; }

Duration Spans::first_from(Duration time) const {
  const auto found = first_ending_after(time);
  return found == spans_.end() ? kForever : std::max(time, found->from);
}

Duration Spans::length() const {
  Duration total{};
  for (const Span span : spans_) total += span.length();
  return total;
}

Spans Spans::within(const Spans& other) const {
  Spans result;
  for (const Span span : spans_) {
    for (auto it = other.first_ending_after(span.from); it != other.end() && it->from < span.until; ++it) {
      result.add(span.within(*it));
    }
  }
  return result;
}

Spans Spans::gaps(Span whole) const {
  Spans result;
  Duration from = whole.from;
  for (const Span span : spans_) {
    result.add(whole.within({from, span.from}));
    from = span.until;
  }
  result.add(whole.within({from, whole.until}));
  return result;
}

Spans Spans::lasting(Duration age) const {
  Spans result;
  for (const Span span : spans_) result.add({span.from + age, span.until});
  return result;
}

}  // namespace tidegate::audit
