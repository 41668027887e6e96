#include "http/watched_file.h"

#include <sys/stat.h>

namespace tidegate::http {

bool WatchedFile::changed() {
  decltype(stamp_) stamp{};
  if (struct stat file{}; ::stat(path_.c_str(), &file) == 0) {
    stamp = {static_cast<std::int64_t>(file.st_ino), file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  }
  return std::exchange(stamp_, stamp) != stamp;
}

}  // namespace tidegate::http
