#include "net/signals.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>

namespace tidegate {

Fd open_signals(std::initializer_list<int> numbers) {
  sigset_t set;
  sigemptyset(&set);
  for (const int number : numbers) sigaddset(&set, number);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  return required(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "cannot receive signals");
}

int take_signal(const Fd& signals) {
  signalfd_siginfo info{};
  return read(signals.get(), &info, sizeof info) == sizeof info ? static_cast<int>(info.ssi_signo) : 0;
}

}  // namespace tidegate
