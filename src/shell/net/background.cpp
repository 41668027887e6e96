#include "net/background.h"

#include <pthread.h>

#include <csignal>
#include <system_error>
#include <thread>

namespace tidegate {

void try_in_background(std::function<void()> job) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    std::thread(std::move(job)).detach();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace tidegate
