#pragma once

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "telemetry/billing/usage_book.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {

// Stands for whichever servers ran in seconds whose roster is lost. See
// telemetry/billing/recovery/lost_servers.h.
inline constexpr std::uint16_t kUnknownServer = kMaxNodeIndex;

// A server's seconds that an interval's sums lack.
struct Gap {
  std::uint16_t server = 0;
  Second seconds = 0;

  bool operator==(const Gap&) const = default;
};

struct IntervalState {
  Second start = 0;
  bool open = false;  // It has not ended yet.
  std::size_t servers_with_gaps = 0;
  std::vector<Gap> gaps;  // The first few, so that a long outage of a large fleet cannot swell a report.
};

struct DirectionUsage {
  std::vector<std::uint64_t> bytes;  // By interval.
  std::uint64_t total_bytes = 0;
  std::optional<double> p95_bits_per_second;  // Over the intervals that have ended, if any has.
};

struct GroupUsage {
  NamedGroup group;
  std::array<DirectionUsage, 2> directions;
};

struct UsageReport {
  std::vector<IntervalState> intervals;
  std::vector<GroupUsage> groups;
};

struct UsageQuery {
  std::vector<NamedGroup> groups;  // Sorted by serial, and not empty.
  std::optional<KeyRange> listed;  // For a page of all groups: it also gets any others here that have bytes.
  Span span;                       // Both ends are the starts of intervals.
  Second horizon = 0;              // Every running server has recorded up to here.
  std::set<std::uint16_t> roster;
  Serial last_given = 0;
  std::map<std::uint16_t, Span> undecided;  // By server: time whose usage it keeps aside, which is a gap.
  std::multimap<std::uint16_t, Span> lost_aside;  // The same for usage that went with its disk.
  Span earlier_region;  // From when a region before this one may have billed its groups, up to the founding.
  Span unfollowed;      // Servers may have joined in this time without this replica's knowledge.
  std::vector<Span> doubted;  // Time whose dates may be wrong.

  [[nodiscard]] KeyRange keys() const {
    return listed.value_or(keys_of(groups.front().serial, groups.back().serial));
  }
};

// The part of the query's span that a report has. It begins when the first server may have forwarded.
[[nodiscard]] Span reported_span(UsageBook& book, const UsageQuery& query, const ServerAccounts& accounts);

// The book's sums, and on top of them the servers' `previews` of statements that are not booked yet.
// Throws StorageError.
[[nodiscard]] UsageReport report_usage(UsageBook& book, const UsageQuery& query, const Answers& previews);

// An interval's coverage for a backup, with the gaps that a report of the book alone would show. It ignores
// the query's groups and span. Throws StorageError.
[[nodiscard]] Coverage vouched_coverage(UsageBook& book, const UsageQuery& query, Second start);

// An interval with statements that the book has yet to get.
struct PreviewedInterval {
  Coverage coverage;
  Tallies unbooked;
};
using Previews = std::map<Second, PreviewedInterval>;

// Only the bytes that those would add to the book as it is now. Throws StorageError.
[[nodiscard]] Previews preview_bytes(UsageBook& book, const Answers& previews);

// By nearest rank: the highest value that is left once the top 5% are thrown away.
[[nodiscard]] std::uint64_t percentile_95(std::vector<std::uint64_t> values);

}  // namespace tidegate::telemetry
