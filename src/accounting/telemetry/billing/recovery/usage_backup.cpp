#include "telemetry/billing/recovery/usage_backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "absl/strings/numbers.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "telemetry/clock/region_clock.h"

namespace tidegate::telemetry {
namespace {

constexpr int kNamesPerStep = 2048;
constexpr int kPagesPerStep = 128;
constexpr int kAttemptsInSteps = 3;  // An interval that keeps changing is then read in one.
constexpr Serial kHighestSerial = Serial{1} << 48U;
constexpr Second kLastSecond = Second{1} << 40U;

bool is_time(Second second) { return 0 <= second && second < kLastSecond; }

bool is_sound(const wire::Tallies& tallies) {
  Key key = 0;
  for (const Key step : tallies.key_steps()) {
    if (step > key_of(kHighestSerial, Direction::kEgress) - key) return false;
    key += step;
  }
  return tallies.key_steps_size() == tallies.bytes_size();
}

bool is_sound(const wire::UsagePart::Interval& interval) {
  const Second start = interval.start();
  const auto is_sound_spare = [start](const wire::Spare& spare) {
    const wire::Statement& statement = spare.statement();
    return is_well_formed(statement) && interval_of(statement.from()) == start &&
           is_sound(statement.tallies()) && is_sound(statement.remainder().tallies());
  };
  return is_time(start) && start == interval_of(start) && start <= interval.until() &&
         interval.until() <= start + kInterval && std::ranges::all_of(interval.spares(), is_sound_spare) &&
         std::ranges::all_of(interval.tallies(), [](const auto& tallies) { return is_sound(tallies); });
}

bool is_sound(const wire::Answer::Names& names) {
  return names.serials_size() == names.names_size() && names.serials_size() == names.deleted_at_size() &&
         std::ranges::all_of(names.serials(), [](Serial one) { return 0 < one && one <= kHighestSerial; });
}

bool is_sound(const wire::Answer::Tenure& tenure) {
  return tenure.server() < kMaxNodeIndex && is_time(tenure.began()) && is_time(tenure.until()) &&
         is_time(tenure.removed());
}

absl::Status check_names(UsageBook& book, const wire::Answer::Names& names) {
  for (int row = 0; row < names.serials_size(); ++row) {
    const std::string stand_in = stand_in_for(names.serials(row));
    const std::string held = book.name_of(names.serials(row)).value_or(stand_in);
    if (held == stand_in || names.names(row) == stand_in || held == names.names(row)) continue;
    return absl::AbortedError(
        fmt::format("the backup's usage is another region's, and has {} under the serial that {} has here",
                    excerpt(names.names(row)), held));
  }
  return absl::OkStatus();
}

// Sums cannot be taken apart. So theirs are added if they share no second with the book's, and otherwise can
// only replace those.
void add_sums(UsageBook& book, const wire::UsagePart::Interval& interval, const Coverage& theirs) {
  Coverage ours = book.coverage(interval.start());
  wire::Answer::Interval offer;
  *offer.mutable_coverage() = theirs.to_wire();
  if (theirs.has_more_than(ours)) {
    Tallies sums;
    if (ours.join(theirs)) {
      sums = book.tallies(interval.start());
      *offer.mutable_coverage() = ours.to_wire();
    }
    for (const wire::Tallies& more : interval.tallies()) add_to(sums, more);
    *offer.mutable_tallies() = to_wire(sums);
  }
  book.adopt(interval.start(), offer);
}

// The seconds in which another region's servers may have forwarded the interval's bytes become a gap here.
void doubt_sums(UsageBook& book, const wire::UsagePart::Interval& interval) {
  const auto is_empty = [](const wire::Tallies& tallies) { return tallies.bytes().empty(); };
  if (std::ranges::all_of(interval.tallies(), is_empty)) return;
  const Coverage theirs(interval.coverage());
  Coverage doubts;
  for (const auto& [server, part] : theirs.parts()) {
    for (Second second = 0; second < kInterval; ++second) {
      if (part.recorded[second]) doubts.doubt(server, second);
    }
  }
  wire::Answer::Interval offer;
  *offer.mutable_coverage() = doubts.to_wire();
  book.adopt(interval.start(), offer);
}

bool lacks_bytes(UsageBook& book, const wire::UsagePart::Interval& interval) {
  Tallies theirs;
  for (const wire::Tallies& more : interval.tallies()) add_to(theirs, more);
  const Tallies ours = book.tallies(interval.start());
  return std::ranges::any_of(theirs, [&](const auto& sum) {
    const auto held = ours.find(sum.first);
    return held == ours.end() || held->second < sum.second;
  });
}

enum class Until : bool { kThen, kFirstBytes };

// The backup's region may have gone on after it.
void doubt_time_since(UsageBook& book, const wire::UsagePart& part, Second now, Until until) {
  Second from = 0;
  std::uint16_t server = 0;  // Any of them makes the gap.
  for (const wire::Answer::Tenure& tenure : part.tenures()) {
    if (tenure.until() > from) server = tenure.server();
    from = std::max(from, tenure.until());
  }
  if (from == 0) return;
  from = std::max(from, now - kBookRetention);
  for (bool is_idle = true; is_idle && from < now;) {
    const Second start = interval_of(from);
    Coverage doubts;
    for (; from < std::min(start + kInterval, now); ++from) doubts.doubt(server, from);
    wire::Answer::Interval offer;
    *offer.mutable_coverage() = doubts.to_wire();
    book.adopt(start, offer);
    is_idle = until == Until::kThen || book.tallies(start).empty();
  }
}

}  // namespace

absl::StatusOr<PartReader> PartReader::after(std::string_view cursor, std::size_t bytes) {
  PartReader reader;
  reader.cursor_ = cursor;
  reader.most_bytes_ = bytes;
  if (cursor.empty()) return reader;
  std::int64_t number = 0;
  if ((cursor[0] != 'n' && cursor[0] != 'i') || !absl::SimpleAtoi(std::string(cursor.substr(1)), &number) ||
      number < 0)
    return absl::InvalidArgumentError(fmt::format("after: {} is not a part's cursor", excerpt(cursor)));
  reader.names_after_ = cursor[0] == 'n' ? std::optional<Serial>(number) : std::nullopt;
  if (cursor[0] == 'i') reader.before_ = number;
  return reader;
}

void PartReader::start_over() { *this = after(cursor_, most_bytes_).value(); }

bool PartReader::step(UsageBook& book, RegionIdentity region, const UsageQuery& bills, Second now) {
  if (names_after_) {
    read_names(book);
  } else if (!read_interval(book, bills, now)) {
    return false;
  }
  const bool is_last = !names_after_ && book.interval_before(before_) == 0;
  if (!is_last && bytes_ < most_bytes_) return false;
  if (!is_last)
    part_.set_next(names_after_ ? fmt::format("n{}", *names_after_) : fmt::format("i{}", before_));
  part_.set_region_id(region.id);
  part_.set_first_serial(region.first_serial);
  part_.set_founded(book.lost_history().founded);
  for (const auto& [server, account] : book.accounts()) *part_.add_tenures() = account.tenure(server);
  return true;
}

void PartReader::read_names(UsageBook& book) {
  wire::Answer::Names names = book.names_after(*names_after_, kNamesPerStep);
  names_after_.reset();
  if (names.serials_size() == kNamesPerStep) names_after_ = *names.serials().rbegin();
  bytes_ += names.ByteSizeLong();
  *part_.add_names() = std::move(names);
}

// Statements are booked between two steps. Each that adds bytes changes the interval's digest.
bool PartReader::read_interval(UsageBook& book, const UsageQuery& bills, Second now) {
  const Second start = book.interval_before(before_);
  if (start == 0) return true;
  if (const std::int64_t digest = book.digest(start); start != interval_.start() || digest != digest_) {
    interval_.Clear();
    interval_.set_start(start);
    digest_ = digest;
    next_key_ = 0;
    ++attempts_;
  }
  const KeyRange keys =
      attempts_ > kAttemptsInSteps ? KeyRange{} : book.pages_from(start, next_key_, kPagesPerStep);
  *interval_.add_tallies() = to_wire(book.tallies(start, keys));
  if (keys.last != KeyRange{}.last) {
    next_key_ = keys.last + 1;
    return false;
  }
  interval_.set_until(now < start ? start + kInterval : std::min(now, start + kInterval));
  *interval_.mutable_coverage() = book.coverage(start).to_wire();
  *interval_.mutable_vouched() = vouched_coverage(book, bills, start).to_wire();
  wire::Answer::Interval spares;
  book.spares().offer(start, {}, spares);
  *interval_.mutable_spares() = std::move(*spares.mutable_spares());
  bytes_ += interval_.ByteSizeLong();
  *part_.add_intervals() = std::exchange(interval_, {});
  before_ = start;
  attempts_ = 0;
  return true;
}

absl::StatusOr<PartWriter> PartWriter::of(wire::UsagePart part) {
  const auto are_sound = [](const auto& all) {
    return std::ranges::all_of(all, [](const auto& one) { return is_sound(one); });
  };
  if (!are_sound(part.tenures()) || !are_sound(part.names()) || !are_sound(part.intervals()))
    return absl::InvalidArgumentError("the backup's usage is malformed");
  PartWriter writer;
  writer.result_.set_intervals(part.intervals_size());
  writer.part_ = std::move(part);
  return writer;
}

void PartWriter::start_over() {
  checked_names_ = taken_names_ = taken_intervals_ = 0;
  has_tenures_ = is_contradicted_ = false;
  result_.clear_left_out();
}

// Whether the backup is of books that these have replaced, as after the loss of every disk.
bool PartWriter::precedes(const UsageBook& book) const {
  return book.lost_history().founded != 0 && part_.founded() < book.lost_history().founded;
}

absl::StatusOr<bool> PartWriter::step(UsageBook& book, RegionIdentity region, Second now) {
  const bool is_own = part_.region_id() == region.id && part_.first_serial() == region.first_serial;
  const bool is_stranger = !is_own && !precedes(book);  // It gives nothing but gaps.
  if (!is_own && !is_stranger && checked_names_ < part_.names_size()) {
    TIDEGATE_TRY(check_names(book, part_.names(checked_names_++)));
  } else if (!std::exchange(has_tenures_, true)) {
    const auto outlasts = [&](const wire::Answer::Tenure& tenure) {
      return tenure.until() > book.lost_history().founded + kFoundingTime + kMostRecordedAhead;
    };
    if (!is_stranger) take_tenures(book, now);
    if (!is_own && part_.names_size() > 0 && std::ranges::any_of(part_.tenures(), outlasts))
      doubt_time_since(book, part_, now, Until::kFirstBytes);
  } else if (!is_stranger && taken_names_ < part_.names_size()) {
    book.adopt(part_.names(taken_names_++), book.expiry_clock(now));
  } else if (taken_intervals_ < part_.intervals_size()) {
    take(book, part_.intervals(taken_intervals_++), is_own, now);
  } else {
    return true;
  }
  return false;
}

// It comes before any sums, so that whatever a restore has yet to bring is a gap.
void PartWriter::take_tenures(UsageBook& book, Second now) const {
  const Second end = precedes(book) ? book.lost_history().founded + kFoundingTime : kLastSecond;
  wire::Answer::Inventory strangers;
  for (wire::Answer::Tenure tenure : part_.tenures()) {
    if (tenure.began() == 0 || tenure.began() >= end) continue;
    if (precedes(book)) book.note_lost({interval_of(tenure.began()), end});
    if (book.accounts().contains(tenure.server())) {
      if (precedes(book))
        book.extend_account(tenure.server(), tenure.began(), std::max(end, now - kBookRetention));
      continue;
    }
    // It is not in this roster, or it would have an account.
    tenure.set_removed(std::min(tenure.removed() == 0 ? now : tenure.removed(), end));
    if (tenure.until() > end) tenure.set_stopped(false);
    tenure.set_until(std::min(tenure.until(), end));
    *strangers.add_tenures() = std::move(tenure);
  }
  book.adopt_tenures(strangers);
}

// Another region that ran beside this one had other servers under the same names, so its sums cannot be
// added.
void PartWriter::take(UsageBook& book, const wire::UsagePart::Interval& interval, bool is_own, Second now) {
  const Second start = interval.start();
  const bool is_earlier = precedes(book) && interval.until() <= book.lost_history().founded + kFoundingTime;
  const bool has_expired = start == 0 || start < book.expiry_clock(now) - kBookRetention;
  if ((!is_own && !is_earlier) || has_expired) {
    if (!has_expired) doubt_sums(book, interval);
    result_.set_left_out(result_.left_out() + 1);
    return;
  }
  const Coverage theirs(is_earlier ? interval.vouched() : interval.coverage());
  const Coverage before = book.coverage(start);
  add_sums(book, interval, theirs);
  if (theirs.has_more_than(book.coverage(start))) {
    for (const wire::Spare& spare : interval.spares()) book.merge(spare);
  }
  const Coverage after = book.coverage(start);
  if (after.has_more_than(before)) result_.set_added(result_.added() + 1);
  // The book may have those seconds from a third region's backup, whose servers had the same names.
  if (is_earlier && before != Coverage{} && lacks_bytes(book, interval)) {
    doubt_sums(book, interval);
    if (!theirs.has_more_than(after) && !std::exchange(is_contradicted_, true))
      doubt_time_since(book, part_, book.lost_history().founded + kFoundingTime, Until::kThen);
    return result_.set_left_out(result_.left_out() + 1);
  }
  const bool is_being_collected = !is_earlier && now < start + 2 * kInterval;  // Books differ in those.
  if (theirs.has_more_than(after) && !is_being_collected) result_.set_left_out(result_.left_out() + 1);
}

}  // namespace tidegate::telemetry
