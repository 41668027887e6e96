#include "consensus/disk.h"

#include <algorithm>

#include "base/check.h"

namespace tidegate::consensus {

void DiskContents::apply(const DiskWrite& write) {
  if (write.state) state = *write.state;
  if (write.replace_from != 0) {
    if (entries.empty() || write.replace_from <= first_index) {
      entries.clear();
      first_index = write.replace_from;
    }
    check(write.replace_from <= first_index + entries.size(), "a write leaves no gap in the log");
    entries.resize(write.replace_from - first_index);
    entries.insert(entries.end(), write.entries.begin(), write.entries.end());
  }
  if (write.discard_before > first_index) {
    const auto count = std::min<Index>(write.discard_before - first_index, entries.size());
    entries.erase(entries.begin(), entries.begin() + static_cast<std::ptrdiff_t>(count));
    first_index += count;
  }
}

}  // namespace tidegate::consensus
