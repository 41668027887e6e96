#include "daemon/founding.h"

#include <algorithm>

#include "base/status.h"
#include "net/fd.h"
#include "net/secrets.h"

namespace tidegate {

namespace fs = std::filesystem;

fs::path founding_mark(const RegionFile& file, NodeId allocator) {
  return file.directory_of(allocator) / "found-region";
}

absl::StatusOr<std::vector<fs::path>> prepare_founding(const RegionFile& file, NodeId allocator) {
  TIDEGATE_TRY(file.allocator(allocator).status());
  TIDEGATE_TRY(founding_region(file).status());
  const fs::path directory = file.directory_of(allocator);
  const fs::path mark = founding_mark(file, allocator);
  TIDEGATE_TRY(make_private_directory(directory));
  const auto is_used = [](const fs::directory_entry& entry) {
    return entry.path().filename() != "lost+found";
  };
  if (std::any_of(fs::directory_iterator(directory), {}, is_used) && !fs::exists(mark)) {
    return absl::FailedPreconditionError(directory.string() + " is not empty: this allocator has run before");
  }
  std::vector<fs::path> created;
  for (const fs::path& secret : {file.key_file, file.token_file}) {
    if (fs::exists(secret)) continue;
    TIDEGATE_TRY(write_private_file(secret, random_secret() + "\n"));
    created.push_back(secret);
  }
  TIDEGATE_TRY(write_private_file(mark, ""));
  return created;
}

}  // namespace tidegate
