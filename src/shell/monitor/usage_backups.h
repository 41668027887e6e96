#pragma once

#include <functional>
#include <string>

#include "absl/status/statusor.h"
#include "wire/backup.pb.h"

namespace tidegate {

// An allocator's usage, for backups. The calls block, and give up soon after `is_wanted` turns false. The
// book works on them in short steps, between its other work.
class UsageBackups {
 public:
  using IsWanted = std::function<bool()>;

  virtual ~UsageBackups() = default;

  // The first part, whose cursor is empty, has the servers hand in their last seconds first.
  [[nodiscard]] virtual absl::StatusOr<wire::UsagePart> read(const std::string& cursor,
                                                             const IsWanted& is_wanted) = 0;

  // Once it succeeds, the part is on this allocator's disk.
  [[nodiscard]] virtual absl::StatusOr<wire::UsageRestored> restore(wire::UsagePart part,
                                                                    const IsWanted& is_wanted) = 0;
};

}  // namespace tidegate
