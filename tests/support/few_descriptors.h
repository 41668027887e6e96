#pragma once

#include <fcntl.h>
#include <sys/resource.h>

namespace tidegate {

// While this lives, the process can have only `spare` descriptors besides those that it has open.
class FewDescriptors {
 public:
  explicit FewDescriptors(int spare) {
    getrlimit(RLIMIT_NOFILE, &usual_);
    int end = 0;
    while (fcntl(end, F_GETFD) >= 0 || spare-- > 0) ++end;
    const rlimit few{.rlim_cur = static_cast<rlim_t>(end), .rlim_max = usual_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &few);
  }
  ~FewDescriptors() { setrlimit(RLIMIT_NOFILE, &usual_); }
  FewDescriptors(const FewDescriptors&) = delete;
  FewDescriptors& operator=(const FewDescriptors&) = delete;

 private:
  rlimit usual_{};
};

}  // namespace tidegate
