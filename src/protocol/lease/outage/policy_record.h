#pragma once

#include <cstdint>

#include "base/outage_policy.h"
#include "base/server_disk.h"

namespace tidegate::lease {

// The outage policy that a server had with its last lease, on its disk. A restarted server may get an older
// table from an allocator that is behind, and must not go back to a policy that has been withdrawn since.
class PolicyRecord {
 public:
  explicit PolicyRecord(ServerDisk& disk);

  // Call it while the server has a lease, which shows that its table is current. It writes only at a change.
  void keep(Instant now, OutagePolicy policy, std::uint64_t table_version);

  // As much of a table's policy as is not known to be withdrawn.
  [[nodiscard]] OutagePolicy limit(OutagePolicy policy, std::uint64_t table_version) const;

 private:
  ServerDisk& disk_;
  OutagePolicy policy_ = OutagePolicy::kStop;
  std::uint64_t since_version_ = 0;
  bool is_written_ = true;  // Or being written.
  Instant write_from_ = kLongAgo;
};

}  // namespace tidegate::lease
