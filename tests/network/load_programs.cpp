// Has the running kernel verify an attached server's programs, and attaches nothing. See
// scripts/load-on-kernel.
#include <bpf/bpf.h>

#include <iostream>

#include "daemon/attach/program.h"

int main() {
  const absl::StatusOr<tidegate::attach::Program> program =
      tidegate::attach::Program::load(/*has_uplinks=*/false);
  if (!program.ok()) {
    std::cout << program.status().message() << '\n';
    return 1;
  }
  std::cout << "the kernel accepts the programs\n";
  for (const tidegate::Fd* const code :
       {&program->port_in, &program->port_out, &program->side_in, &program->side_out, &program->early}) {
    bpf_prog_info info{};
    std::uint32_t bytes = sizeof info;
    bpf_obj_get_info_by_fd(code->get(), &info, &bytes);
    std::cout << info.name << ": " << info.verified_insns << " of the verifier's million steps\n";
  }
}
