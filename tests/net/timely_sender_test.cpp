#include "net/timely_sender.h"

#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "net/clock.h"
#include "net/datagram_batch.h"
#include "net/socket.h"
#include "support/own_network.h"

namespace tidegate {
namespace {

class TimelySenderTest : public testing::Test {
 protected:
  std::vector<std::string> arrivals() {
    DatagramBatch batch(256, 2000);
    const auto datagrams = batch.read(sink);
    return {datagrams.begin(), datagrams.end()};
  }

  Fd sink = bind_udp(Endpoint::loopback(0)).value();
  Fd source = bind_udp(Endpoint::loopback(0)).value();
  Endpoint address = Endpoint::of_socket(sink.get());
};

TEST_F(TimelySenderTest, SendsEveryDatagramWholeAndInOrder) {
  enlarge_buffers(sink, 1 << 20);
  std::vector<std::string> datagrams;
  datagrams.reserve(150);
  for (int i = 0; i < 150; ++i) datagrams.emplace_back(i % 40 < 30 ? 100 : 90 + i % 23, static_cast<char>(i));
  const std::vector<std::string_view> views(datagrams.begin(), datagrams.end());
  EXPECT_EQ(TimelySender().send({source, address}, views, local_now() + 1h), datagrams.size());
  EXPECT_EQ(arrivals(), datagrams);
}

TEST_F(TimelySenderTest, KeepsTheBoundsOfShorterDatagramsAfterARun) {
  const std::vector<std::string> datagrams = {"four", "five", "six", "ten", "a", "", "seven", "b", "c"};
  const std::vector<std::string_view> views(datagrams.begin(), datagrams.end());
  EXPECT_EQ(TimelySender().send({source, address}, views, local_now() + 1h), datagrams.size());
  EXPECT_EQ(arrivals(), datagrams);
}

TEST_F(TimelySenderTest, SendsOneByOneWhereTheKernelWillNotSegment) {
  set_option(source, SOL_SOCKET, SO_NO_CHECK, 1);  // Segmentation needs checksums.
  EXPECT_EQ(TimelySender().send({source, address}, {{"one", "two", "six"}}, local_now() + 1h), 3);
  EXPECT_EQ(arrivals(), (std::vector<std::string>{"one", "two", "six"}));
}

TEST_F(TimelySenderTest, SegmentsAgainOnceTheKernelWill) {
  TimelySender sender;
  set_option(source, SOL_SOCKET, SO_NO_CHECK, 1);
  sender.send({source, address}, {{"one", "two"}}, local_now() + 1h);
  EXPECT_EQ(arrivals().size(), 2);
  set_option(source, SOL_SOCKET, SO_NO_CHECK, 0);
  ASSERT_TRUE(set_option(sink, SOL_UDP, UDP_GRO, 1));  // A segmented message then arrives in one piece.
  std::this_thread::sleep_for(TimelySender::kSegmentationRetry + 100ms);
  sender.send({source, address}, {{"one", "two"}}, local_now() + 1h);
  EXPECT_EQ(arrivals(), std::vector<std::string>{"onetwo"});
}

TEST_F(TimelySenderTest, SkipsADatagramThatTheKernelRefuses) {
  const std::string too_long(70'000, 'x');
  EXPECT_EQ(TimelySender().send({source, address}, {{"before", too_long, "after"}}, local_now() + 1h), 2);
  EXPECT_EQ(arrivals(), (std::vector<std::string>{"before", "after"}));
}

TEST_F(TimelySenderTest, AnIcmpErrorForOneDatagramCostsNoOther) {
  ASSERT_TRUE(report_send_errors(source, AF_INET));
  ASSERT_EQ(connect(sink.get(), address.data(), address.size()), 0);  // Its port is closed to others now.
  TimelySender sender;
  EXPECT_EQ(sender.send({source, address}, {{"a", "bb", "ccc", "ccc"}}, local_now() + 1h), 4);
  const Endpoint from = Endpoint::of_socket(source.get());
  ASSERT_EQ(connect(sink.get(), from.data(), from.size()), 0);
  EXPECT_EQ(sender.send({source, address}, {{"one", "two"}}, local_now() + 1h), 2);
  EXPECT_EQ(arrivals(), (std::vector<std::string>{"one", "two"}));
}

TEST_F(TimelySenderTest, ARunThatADeviceRefusesIsNotSentAgain) {
  const OwnNetwork network;
  if (!network) GTEST_SKIP() << OwnNetwork::kNeeds;
  ASSERT_TRUE(network.ip("link set lo up"));
  ASSERT_EQ(std::system("tc qdisc add dev lo root bfifo limit 1000"), 0);
  sink = bind_udp(Endpoint::loopback(0)).value();
  source = bind_udp(Endpoint::loopback(0)).value();
  ASSERT_TRUE(report_send_errors(source, AF_INET));
  const std::string part(600, 'x');
  const std::string longer(601, 'y');
  TimelySender sender;
  EXPECT_EQ(sender.send({source, Endpoint::of_socket(sink.get())}, {{"first", part, part, longer}},
                        local_now() + 1h),
            2);
  EXPECT_TRUE(std::ranges::equal(sender.refused(), std::array{1U, 2U}));
  EXPECT_EQ(arrivals(), (std::vector<std::string>{"first", longer}));
  EXPECT_EQ(std::system("nstat -asz IpOutDiscards | grep -q 'Discards  *1 '"), 0);
}

TEST_F(TimelySenderTest, AsksBeforeEachSystemCallWhetherTheDeadlineStands) {
  TimelySender sender;
  const std::vector<std::string_view> datagrams(100, "word");
  int calls = 0;
  const std::size_t taken =
      sender.send({source, address}, datagrams, local_now() + 1h, [&] { return ++calls > 1; });
  EXPECT_EQ(taken, 64);
  EXPECT_EQ(sender.late(), 36);
  EXPECT_EQ(arrivals().size(), taken);
}

TEST_F(TimelySenderTest, DropsALateBatchAndSendsTheNext) {
  TimelySender sender;
  EXPECT_EQ(sender.send({source, address}, {{"late"}}, local_now()), 0);
  EXPECT_EQ(sender.send({source, address}, {{"prompt"}}, local_now() + 1h), 1);
  EXPECT_EQ(arrivals(), std::vector<std::string>{"prompt"});
}

#ifdef __x86_64__
// Single-steps a child up to the very instruction that enters sendmmsg(), and holds it there.
class FrozenSenderTest : public TimelySenderTest {
 protected:
  // Returns false if this machine forbids tracing.
  bool send_with_pause(Duration deadline, Duration pause) {
    const pid_t child = fork();
    if (child == 0) {
      TimelySender sender;
      sender.send({source, address}, {{"earlier"}},
                  local_now() + deadline / 2);  // Leaves an alarm that is too early.
      if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) _exit(0);
      const Instant due = local_now() + deadline;
      raise(SIGSTOP);
      sender.send({source, address}, {{"frozen"}}, due);
      _exit(0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    if (!WIFSTOPPED(status)) return false;
    for (int pending = 0; WIFSTOPPED(status) && !about_to_send(child);) {
      ptrace(PTRACE_SINGLESTEP, child, nullptr, pending);
      waitpid(child, &status, 0);
      pending = WSTOPSIG(status) == SIGTRAP ? 0 : WSTOPSIG(status);
    }
    std::this_thread::sleep_for(pause);
    ptrace(PTRACE_DETACH, child, nullptr, nullptr);
    waitpid(child, &status, 0);
    return true;
  }

 private:
  static bool about_to_send(pid_t child) {
    constexpr long kSyscallInstruction = 0x050f;
    user_regs_struct registers{};
    ptrace(PTRACE_GETREGS, child, nullptr, &registers);
    return registers.rax == SYS_sendmmsg &&
           (ptrace(PTRACE_PEEKTEXT, child, registers.rip, nullptr) & 0xffff) == kSyscallInstruction;
  }
};

TEST_F(FrozenSenderTest, APauseJustBeforeTheSystemCallCancelsTheBatch) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the thread sanitizer defers signal handlers";
#endif
  if (!send_with_pause(1s, 1100ms)) GTEST_SKIP() << "ptrace is not allowed here";
  EXPECT_EQ(arrivals(), std::vector<std::string>{"earlier"});
}

TEST_F(FrozenSenderTest, APauseWithinTheDeadlineLosesNothing) {
  if (!send_with_pause(1h, 10ms)) GTEST_SKIP() << "ptrace is not allowed here";
  EXPECT_EQ(arrivals(), (std::vector<std::string>{"earlier", "frozen"}));
}
#endif

}  // namespace
}  // namespace tidegate
