#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "net/fd.h"

namespace tidegate::store {

// Bytes in POSIX shared memory, which outlive the process but not the machine's boot. No call waits for a
// disk.
class SharedFile {
 public:
  // The same name in another network namespace is another file.
  explicit SharedFile(const std::string& name);

  [[nodiscard]] std::optional<std::string> read() const;

  // Trouble is logged once, and leaves no file. A process that dies in this call may leave a mix of the old
  // bytes and the new.
  void write(std::string_view bytes) const;

  // Returns whether this call removed it.
  bool remove() const;  // NOLINT(modernize-use-nodiscard): most callers only want it gone.

 private:
  std::string name_;
  mutable Fd file_;  // Of the last write.
  mutable bool has_warned_ = false;
};

}  // namespace tidegate::store
