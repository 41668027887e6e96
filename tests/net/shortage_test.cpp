// The machine refuses something, and the node goes on.
#include <absl/base/config.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <ctime>
#include <fstream>
#include <thread>

#include "net/clock.h"
#include "net/peer.h"
#include "net/transport.h"
#include "support/few_descriptors.h"

namespace tidegate {
namespace {

// Runs `work` on a thread for which these system calls fail.
void without(std::initializer_list<unsigned> calls, unsigned error, const std::function<void()>& work) {
  std::vector<sock_filter> steps = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const unsigned call : calls) {
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error));
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<std::uint16_t>(steps.size()), steps.data()};
  const std::jthread thread([&] {
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
      GTEST_SKIP() << "it takes seccomp";
    work();
  });
}

class Shortage : public testing::Test {
 protected:
  Shortage() { left->set_address(allocator_id(1), right->address()); }

  std::unique_ptr<Transport> open(NodeId self) {
    const TransportOptions options{self, Endpoint::loopback(0), Keyring::parse(std::string(32, 'k')).value()};
    for (int attempt = 0;; ++attempt) {
      auto opened =
          Transport::open(loop, options, [this](Instant, NodeId, const wire::Envelope&) { ++arrived; });
      if (opened.ok() || attempt == 100) return std::move(opened).value();
    }
  }

  void expect_a_message_over_tcp() {
    wire::Envelope message;
    message.mutable_feed();
    arrived = 0;
    for (const Instant end = local_now() + 20s; arrived == 0 && local_now() < end;) {
      left->send(allocator_id(1), message);
      left->flush();
      loop.run_once(local_now() + 20ms);
    }
    EXPECT_GT(arrived, 0);
  }

  EventLoop loop;
  int arrived = 0;
  std::unique_ptr<Transport> left = open(allocator_id(0));
  std::unique_ptr<Transport> right = open(allocator_id(1));
};

TEST_F(Shortage, MessagesPassWhileTheKernelCanWatchNoMoreAndAfterwards) {
  without({SYS_epoll_ctl}, ENOSPC, [this] { expect_a_message_over_tcp(); });
  expect_a_message_over_tcp();
  int rounds = 0;
  for (const Instant end = local_now() + 300ms; local_now() < end; ++rounds) loop.run_once(end);
  EXPECT_LT(rounds, 100) << "it has stopped polling";
}

TEST_F(Shortage, ALoopWithoutDescriptorsDoesNotSpin) {
  const Fd waiting = send_stream(right->address(), "");
  {
    const FewDescriptors none(0);
    // Rounds cannot tell: one that spins takes a whole turn, which is as long as one that rests.
    const std::clock_t cpu_start = std::clock();
    for (int round = 0; round < 200; ++round) loop.run_once(local_now() + 20ms);
    EXPECT_LT(std::clock() - cpu_start, CLOCKS_PER_SEC / 20);
    EXPECT_THROW(EventLoop(), std::system_error);
  }
  expect_a_message_over_tcp();
}

#ifndef ABSL_HAVE_ADDRESS_SANITIZER  // It ends the process in place of throwing.
TEST_F(Shortage, AFrameThatThereIsNoMemoryForCostsOnlyItsConnection) {
  for (const rlim_t spare_mib : {64, 200}) {
    wire::Envelope message;
    message.mutable_consensus()->mutable_snapshot_chunk()->mutable_data()->resize(kLongestStreamFrame - 100);
    left->send(allocator_id(1), message);
    rlim_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    rlimit usual{};
    getrlimit(RLIMIT_AS, &usual);
    const rlimit tight{pages * getpagesize() + (spare_mib << 20U), usual.rlim_max};
    const auto handled = [this] { return right->counters().messages_refused + arrived; };
    const auto deliver = [&, before = handled()] {
      for (const Instant end = local_now() + 20s; handled() == before && local_now() < end;) {
        left->flush();
        loop.run_once(local_now() + 20ms);
      }
    };
    setrlimit(RLIMIT_AS, &tight);
    EXPECT_NO_THROW(deliver());
    setrlimit(RLIMIT_AS, &usual);
    expect_a_message_over_tcp();
  }
  EXPECT_GT(right->counters().messages_refused, 0);
}
#endif

}  // namespace
}  // namespace tidegate
