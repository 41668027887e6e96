#pragma once

#include <bitset>
#include <cstdint>
#include <map>

#include "absl/container/btree_map.h"
#include "telemetry/lines.h"

namespace tidegate::telemetry {

// Usage is billed in intervals of this length, which start on its multiples.
inline constexpr Second kInterval = 300;
inline constexpr Second kBookRetention = 100 * 86400;

[[nodiscard]] constexpr Second interval_of(Second second) { return second - second % kInterval; }

// Whether a statement from outside is one that a server could have written.
[[nodiscard]] bool is_well_formed(const wire::Statement& statement);

// Which seconds of which servers one interval's sums include. It is stored with them, and is what makes
// adding a statement safe to repeat.
class Coverage {
 public:
  using Seconds = std::bitset<kInterval>;

  Coverage() = default;
  explicit Coverage(const wire::Coverage& columns);
  [[nodiscard]] wire::Coverage to_wire() const;

  // What a server's account makes of its next statement.
  struct Entry {
    Span span;
    bool idle = false;
    bool doubted = false;  // Its seconds stay a gap.
    bool stopped = false;
  };

  // Notes the entry. True if its bytes are to be added, and false if the sums may have some of its time.
  [[nodiscard]] bool admit(std::uint16_t server, const Entry& entry);

  // Notes a statement's remainder, which lies in this interval. True if its bytes are to be added.
  [[nodiscard]] bool admit_remainder(std::uint16_t server, const wire::Statement::Remainder& remainder);

  // Notes which servers a statement shows to have been in the roster, and in which seconds.
  void note_roster(const wire::Statement& statement);
  [[nodiscard]] const Seconds& witnessed() const { return witnessed_; }

  // Whether the sums are sure to have none of these seconds, which lie in this interval.
  [[nodiscard]] bool can_take(std::uint16_t server, Span span) const;

  void excuse(std::uint16_t server, Span span);  // It was not in the roster.
  void doubt(std::uint16_t server, Second second) { parts_[server].doubted.set(second % kInterval); }

  // Which of these seconds, counted from the interval's start, the server has not accounted for. Any that
  // its later statements have passed over count too.
  [[nodiscard]] Seconds missing_seconds(std::uint16_t server, Span owed) const;

  // Whether the sums that go with this have seconds that those of `other` lack.
  [[nodiscard]] bool has_more_than(const Coverage& other) const;

  // Whether the sums that go with this include all that those of `other` do, and more or later statements.
  [[nodiscard]] bool exceeds(const Coverage& other) const;

  // Takes over what does not depend on the sums: the rosters, and which seconds are idle or in doubt.
  void learn(const Coverage& other);

  // Also keeps how far each server had come in a coverage that this one exceeds and replaces.
  void succeed(const Coverage& replaced);

  // Becomes the coverage of both sums added up. False, and unchanged, if they may have a second in common.
  [[nodiscard]] bool join(const Coverage& other);

  // Makes it tell the interval's gaps to a book that has other accounts: of the `known` seconds, each server
  // owes exactly its `missing` ones. Any server may have run in the rest.
  void vouch(const Seconds& known, const std::map<std::uint16_t, Seconds>& missing);

  // Differs between two books if one of them can take something from the other. The remainder of a division
  // by kDigestUnit counts the recorded seconds.
  static constexpr std::int64_t kDigestUnit = std::int64_t{1} << 24U;
  [[nodiscard]] std::int64_t digest() const { return digest(to_wire()); }
  [[nodiscard]] std::int64_t digest(
      wire::Coverage columns) const;  // For a caller that has to_wire() at hand.

  struct Part {
    Second reached = 0;  // From the interval's start.
    bool stopped = false;
    Seconds recorded;        // The sums hold the server's bytes of these.
    Seconds idle;            // The server has said that it was off.
    Seconds doubted;         // It may have forwarded more than either says.
    Seconds listed;          // A server with a lease had it in its roster.
    Seconds remainders;      // The sums also hold what a second process forwarded in these.
    Second vague_until = 0;  // Earlier releases kept only a count of the recorded seconds before this.

    bool operator==(const Part&) const = default;
    [[nodiscard]] Seconds covered() const { return (recorded | idle) & ~doubted; }
    [[nodiscard]] bool has_more_than(const Part& other) const;
    [[nodiscard]] Second first_second() const;  // That a statement has spoken of.
  };
  bool operator==(const Coverage&) const = default;
  [[nodiscard]] Part part(std::uint16_t server) const;  // Empty if it has none.
  [[nodiscard]] const absl::btree_map<std::uint16_t, Part>& parts() const { return parts_; }

 private:
  absl::btree_map<std::uint16_t, Part> parts_;
  Seconds witnessed_;  // The roster of these seconds is known.
};

// The part of a span that lies in the interval with this start.
[[nodiscard]] Coverage::Seconds seconds_of(Span span, Second start);

}  // namespace tidegate::telemetry
