#include "lease/outage/outage_record.h"

#include <absl/strings/numbers.h>

#include <string>
#include <utility>

namespace tidegate::lease {
namespace {

constexpr const char* kRecordName = "outage";
constexpr Duration kRetryGap = 1s;
constexpr std::uint64_t kNoRecordsVersion = UINT64_MAX;

}  // namespace

OutageRecord::OutageRecord(ServerDisk& disk) : disk_(disk) {
  if (!absl::SimpleAtoi(disk.read(kRecordName), &written_)) written_ = 0;
  if (written_ == disk.recall()) inherited_ = written_;
}

void OutageRecord::keep(Instant now, std::uint64_t version) {
  if (std::exchange(remembered_, version) != version) {
    // The last process's record may never be cleared, so this one must know whether the memory works.
    if (version == 0 && written_ != 0 && !has_memory_) {
      disk_.remember(kNoRecordsVersion);
      has_memory_ = disk_.recall() == kNoRecordsVersion;
    }
    disk_.remember(version);
    if (version != 0) has_memory_ = disk_.recall() == version;
  }
  if ((version == written_ && synced_) || now < write_from_) return;
  written_ = version;
  synced_ = false;
  write_from_ = kNever;
  disk_.write(kRecordName, std::to_string(version), [this](Instant then, const absl::Status& status) {
    synced_ = status.ok();
    write_from_ = synced_ ? kLongAgo : then + kRetryGap;
  });
}

}  // namespace tidegate::lease
