#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>

namespace tidegate {

// Makes `fd` a full pipe that nobody reads, and returns its other end. For a process that a test has forked.
inline int make_stuck(int fd) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_NONBLOCK) != 0) _exit(1);
  while (write(ends[1], "x", 1) == 1) continue;
  if (fcntl(ends[1], F_SETFL, 0) != 0 || dup2(ends[1], fd) < 0) _exit(1);
  return ends[0];
}

}  // namespace tidegate
