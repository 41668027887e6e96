#include "net/socket_bell.h"

#include <gtest/gtest.h>

#include <thread>

#include "net/socket.h"

namespace tidegate {
namespace {

TEST(SocketBell, RingsForEachDatagramWhileItsReaderDoesNotRun) {
  const Fd socket = bind_udp(Endpoint::loopback(0)).value();
  const Endpoint address = Endpoint::of_socket(socket.get());
  SocketBell bell(std::array{socket.get()});
  if (!bell.rings()) GTEST_SKIP() << "this kernel refuses io_submit(2)";
  int read = 0;
  const auto empty_socket = [&] {
    for (char byte = 0; recv(socket.get(), &byte, 1, MSG_DONTWAIT) == 1;) ++read;
  };
  for (int sent = 1; sent <= 5000; ++sent) {  // More than its ring has slots.
    ASSERT_TRUE(bell.is_answered(bell.rings().value()));
    std::jthread([&] {
      sendto(socket.get(), "x", 1, 0, address.data(), address.size());
      while (bell.is_answered(bell.rings().value())) std::this_thread::yield();
    }).join();
    bell.answer(empty_socket);
    ASSERT_EQ(read, sent);
  }
}

TEST(SocketBell, KeepsNoPortBound) {
  Fd socket = bind_udp(Endpoint::loopback(0)).value();
  const Endpoint address = Endpoint::of_socket(socket.get());
  const SocketBell bell(std::array{socket.get()});
  socket = Fd();
  EXPECT_TRUE(bind_udp(address).ok());
}

}  // namespace
}  // namespace tidegate
