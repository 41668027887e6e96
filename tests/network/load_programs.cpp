// Has the running kernel verify an attached server's programs, and attaches nothing. See
// scripts/load-on-kernel.
#include <iostream>

#include "daemon/attach/program.h"

int main() {
  const absl::Status status = tidegate::attach::Program::load().status();
  std::cout << (status.ok() ? "the kernel accepts the programs" : status.message()) << '\n';
  return status.ok() ? 0 : 1;
}
