#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <tuple>

namespace tidegate {

// For whatever has just been created, so that a service can open what a command under sudo has left. Only
// root may give a file away. Anybody else's stays theirs.
inline void give_to_owner_of_folder(const std::filesystem::path& path) {
  struct stat file{};
  struct stat folder{};
  if (geteuid() != 0 || lstat(path.c_str(), &file) != 0 || file.st_uid != 0) return;
  if (stat(path.has_parent_path() ? path.parent_path().c_str() : ".", &folder) == 0)
    std::ignore = lchown(path.c_str(), folder.st_uid, folder.st_gid);
}

}  // namespace tidegate
