#include "lease/outage/version_record.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <optional>
#include <sstream>

#include "base/outage_policy.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// The record says that a table from before the version allows no more than this outage policy.
constexpr const char* kRecordName = "policy";
constexpr int kPolicyOfOlderTables = static_cast<int>(OutagePolicy::kStop);

// Ends the first line of a record that is not known to be whole.
constexpr std::string_view kDoubt = " ?";

constexpr Duration kRetryGap = 1s;

// What fits beside the version in the one block that a record is sure to have on a full disk.
constexpr std::size_t kSureRoom = 3900;

std::optional<std::uint64_t> version_in(const std::string& record) {
  int policy = 0;
  std::uint64_t version = 0;
  return std::istringstream(record) >> policy >> version ? std::optional(version) : std::nullopt;
}

// Zero if it has none.
std::uint64_t mark_in(const std::string& record) {
  std::uint64_t number = 0;
  return std::istringstream(record.substr(0, record.find('\n'))) >> number >> number >> number ? number : 0;
}

}  // namespace

VersionRecord::VersionRecord(ServerDisk& disk, std::uint64_t seed) : disk_(disk), mark_(seed << 1U | 1U) {
  const std::string stored = disk.read(kRecordName);
  const std::string copy = disk.recall_copy();
  is_borne_out_ = version_in(copy) && version_in(copy) >= version_in(stored);
  const std::string& record = is_borne_out_ ? copy : stored;
  is_whole_ = is_borne_out_ && !copy.substr(0, copy.find('\n')).ends_with(kDoubt);
  was_found_ = version_in(record).has_value();
  may_redo_ = mark_in(stored) != 0 && mark_in(stored) - mark_in(record) <= 1;
  changes_up_to_ = version_ = version_in(record).value_or(0);
  if (const std::size_t end = record.find('\n'); end != std::string::npos) changes_ = record.substr(end + 1);
}

void VersionRecord::note_current(std::uint64_t version) {
  version_ = version;
  note_whole();
}

void VersionRecord::note_whole() {
  is_borne_out_ = true;
  if (!std::exchange(is_whole_, true)) copied_ = 0;
}

void VersionRecord::keep(Instant now, std::uint64_t version) {
  // The next process would take a record of an unproved table for one that has lost nothing.
  if (!was_found_ && !is_borne_out_) return;
  version_ = std::max(version_, version);
  if (version == version_ && std::exchange(changes_up_to_, version) != version) {
    if (source_) changes_ = source_(version);
    may_redo_ = true;
    ++edition_;
  }
  if (is_borne_out_ && std::exchange(copied_, edition_) != edition_)
    disk_.remember_copy(heading(mark_) + changes_);
  if (written_ != edition_ && now >= write_from_) write(now, changes_);
}

std::string VersionRecord::heading(std::uint64_t mark) const {
  return absl::StrCat(kPolicyOfOlderTables, " ", version_, " ", may_redo_ ? mark : 0,
                      is_whole_ ? "" : std::string(kDoubt), "\n");
}

void VersionRecord::write(Instant now, const std::string& changes) {
  write_from_ = kNever;
  disk_.write(kRecordName, heading(mark_ + 1) + changes,
              [this, began = now, edition = edition_, version = version_,
               is_long = changes.size() > kSureRoom](Instant then, const absl::Status& status) {
                if (!status.ok() && is_long) return write(then, "");
                // A stream of changes costs one write for each heartbeat that could report them.
                write_from_ = status.ok() ? began + kHeartbeatGap : then + kRetryGap;
                if (!status.ok()) return;
                written_ = edition;
                synced_version_ = version;
                ++mark_;
                copied_ = 0;
                is_borne_out_ = true;
              });
}

}  // namespace tidegate::lease
