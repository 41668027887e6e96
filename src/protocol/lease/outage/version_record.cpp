#include "lease/outage/version_record.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <sstream>

#include "base/outage_policy.h"
#include "lease/timing.h"

namespace tidegate::lease {
namespace {

// The record says that a table from before the version allows no more than this outage policy.
constexpr const char* kRecordName = "policy";
constexpr int kPolicyOfOlderTables = static_cast<int>(OutagePolicy::kStop);

constexpr Duration kRetryGap = 1s;

}  // namespace

VersionRecord::VersionRecord(ServerDisk& disk) : disk_(disk) {
  int policy = 0;
  const std::string record = disk.read(kRecordName);
  was_found_ = static_cast<bool>(std::istringstream(record) >> policy >> version_);
  if (const std::size_t end = record.find('\n'); end != std::string::npos) changes_ = record.substr(end + 1);
  changes_up_to_ = version_;
}

void VersionRecord::note_current(std::uint64_t version) {
  version_ = version;
  is_borne_out_ = true;
}

void VersionRecord::keep(Instant now, std::uint64_t version) {
  // The next process would take a record of an unproved table for one that has lost nothing.
  if (!was_found_ && !is_borne_out_) return;
  version_ = std::max(version_, version);
  if (written_ == version_ || now < write_from_) return;
  if (std::exchange(changes_up_to_, version_) != version_ && source_) changes_ = source_(version_);
  written_.reset();
  write_from_ = kNever;
  disk_.write(kRecordName, absl::StrCat(kPolicyOfOlderTables, " ", version_, "\n", changes_),
              [this, began = now, saved = version_](Instant then, const absl::Status& status) {
                // A stream of changes costs one write for each heartbeat that could report them.
                write_from_ = status.ok() ? began + kHeartbeatGap : then + kRetryGap;
                if (!status.ok()) return;
                written_ = saved;
                is_borne_out_ = true;
              });
}

}  // namespace tidegate::lease
