#include "daemon/founding.h"

#include <algorithm>

#include "base/status.h"
#include "daemon/key_files.h"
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
    const std::string prefix(secret == file.key_file ? kSealedKeyPrefix : "");
    TIDEGATE_TRY(write_private_file(secret, prefix + random_secret() + "\n"));
    created.push_back(secret);
  }
  TIDEGATE_TRY(write_private_file(mark, ""));
  return created;
}

absl::StatusOr<fs::path> write_server_keys(const RegionFile& file) {
  TIDEGATE_ASSIGN(const Keyring keys, Keyring::load(file.key_file));
  fs::path folder = file.key_file.parent_path() / "server-keys";
  TIDEGATE_TRY(make_private_directory(folder));
  for (const RegionFile::Server& server : file.servers) {
    TIDEGATE_ASSIGN(const std::string text, keys.issue({server.id}));
    TIDEGATE_TRY(write_private_file(folder / own_key_file(file, server.id).filename(), text));
  }
  return folder;
}

}  // namespace tidegate
