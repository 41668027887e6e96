#include "daemon/key_files.h"

#include "base/status.h"

namespace tidegate {

namespace fs = std::filesystem;

fs::path own_key_file(const RegionFile& file, NodeId server) {
  return file.key_file.parent_path() / (to_string(server) + ".key");
}

absl::StatusOr<Keyring> load_keys(const fs::path& key_file, const fs::path& own_file, NodeId node) {
  std::error_code unseen;
  const bool is_server = node.role == Role::kServer;
  const fs::path& path = is_server && fs::exists(own_file, unseen) ? own_file : key_file;
  absl::StatusOr<Keyring> keys = Keyring::load(path);
  if (is_server && !keys.ok() && !fs::exists(path, unseen))
    return in_context("there is no " + own_file.string(), keys.status());
  TIDEGATE_TRY(keys.status());
  TIDEGATE_TRY(in_context(path.string(), keys->check_owner(node)));
  return keys;
}

}  // namespace tidegate
