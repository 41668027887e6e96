#include "http/watched_file.h"

#include <sys/stat.h>

namespace tidegate::http {

FileStamp stamp_of(const std::filesystem::path& path) {
  struct stat file{};
  if (path.empty() || ::stat(path.c_str(), &file) != 0) return {};
  return {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
}

}  // namespace tidegate::http
