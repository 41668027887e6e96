#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace tidegate {
namespace {

TEST(EventLoop, ServesWhatCameDuringAPauseInTheRoundThatThePauseInterrupted) {
  const Fd input(eventfd(0, 0));
  const Fd ready(eventfd(0, 0));
  const pid_t child = fork();
  if (child == 0) {
    EventLoop loop;
    loop.watch(input, EventLoop::Lane::kUrgent, [] { _exit(0); });
    eventfd_write(ready.get(), 1);
    loop.run_once(kNever);
    _exit(1);
  }
  eventfd_t ignored = 0;
  eventfd_read(ready.get(), &ignored);
  std::this_thread::sleep_for(50ms);  // For the child to fall asleep.
  int status = 0;
  kill(child, SIGSTOP);
  waitpid(child, &status, WUNTRACED);
  eventfd_write(input.get(), 1);
  kill(child, SIGCONT);
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tidegate
