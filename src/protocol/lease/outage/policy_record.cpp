#include "lease/outage/policy_record.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <sstream>

namespace tidegate::lease {
namespace {

constexpr const char* kRecordName = "policy";
constexpr Duration kRetryGap = 1s;

}  // namespace

PolicyRecord::PolicyRecord(ServerDisk& disk) : disk_(disk) {
  std::uint32_t policy = 0;
  std::istringstream(disk.read(kRecordName)) >> policy >> since_version_;
  policy_ = outage_policy_from_wire(policy);
}

void PolicyRecord::keep(Instant now, OutagePolicy policy, std::uint64_t table_version) {
  // Versions start again in a region that is created anew.
  if (policy != policy_ || table_version < since_version_) {
    policy_ = policy;
    since_version_ = table_version;
    is_written_ = false;
  }
  if (is_written_ || now < write_from_) return;
  is_written_ = true;
  write_from_ = kNever;
  disk_.write(kRecordName, absl::StrCat(static_cast<int>(policy_), " ", since_version_),
              [this](Instant then, const absl::Status& status) {
                is_written_ &= status.ok();
                write_from_ = status.ok() ? kLongAgo : then + kRetryGap;
              });
}

OutagePolicy PolicyRecord::limit(OutagePolicy policy, std::uint64_t table_version) const {
  return table_version < since_version_ ? std::min(policy, policy_) : policy;
}

}  // namespace tidegate::lease
