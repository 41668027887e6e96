// What somebody without the key gains by repeating the start of a connection.
#include <poll.h>

#include "net/challenge.h"
#include "net/clock.h"
#include "net/peer.h"
#include "net/transport.h"

namespace tidegate {
namespace {

constexpr NodeId kSender = server_id(0);
constexpr NodeId kReceiver = allocator_id(0);

class Greeting : public testing::Test {
 protected:
  std::unique_ptr<Transport> open(NodeId self) {
    for (int attempt = 0;; ++attempt) {
      auto opened = Transport::open(loop, {self, Endpoint::loopback(0), keys},
                                    [this](Instant, NodeId, const wire::Envelope&) { ++arrived; });
      if (opened.ok() || attempt == 100) return std::move(opened).value();
    }
  }

  bool run_until(const std::function<bool()>& done) {
    for (const Instant end = local_now() + 5s; !done() && local_now() < end;)
      loop.run_once(local_now() + 1ms);
    return done();
  }

  // What the other end sends next. Empty if it closes the connection.
  std::string read(const Fd& socket) {
    pollfd input{.fd = socket.get(), .events = POLLIN};
    if (!run_until([&] { return poll(&input, 1, 0) == 1; })) return "silence";
    std::string bytes(1000, '\0');
    bytes.resize(std::max<ssize_t>(recv(socket.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  static void write(const Fd& socket, const std::string& bytes) {
    send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  static wire::Envelope feed() {
    wire::Envelope message;
    message.mutable_feed();
    return message;
  }

  Keyring keys = Keyring::parse(std::string(32, 'k')).value();
  std::string greeting = with_length(seal_frame(keys, kSender, kReceiver, {}));
  std::string message = with_length(seal_frame(keys, kSender, kReceiver, feed()));
  EventLoop loop;
  int arrived = 0;
  std::unique_ptr<Transport> receiver = open(kReceiver);
};

TEST_F(Greeting, ARepeatedOneBuysNoMemory) {
  const Fd repeated = send_stream(receiver->address(), greeting + std::string("\x07\0\0\0", 4));
  EXPECT_TRUE(run_until([&] { return receiver->counters().messages_refused == 1; }));
}

TEST_F(Greeting, ARepeatedConnectionNeitherDeliversNorEndsTheRealOne) {
  const Fd real = send_stream(receiver->address(), greeting);
  const std::string proof = with_length(make_proof(keys, kSender, kReceiver, read(real)));
  write(real, proof + message);
  ASSERT_TRUE(run_until([&] { return arrived == 1; }));

  const Fd repeated = send_stream(receiver->address(), greeting + proof + message);
  ASSERT_TRUE(run_until([&] { return receiver->counters().messages_refused == 1; }));
  std::vector<Fd> waiting;
  for (int i = 0; i < 100; ++i) {
    waiting.push_back(send_stream(receiver->address(), greeting));
    ASSERT_EQ(read(waiting.back()).size(), kChallengeBytes);
  }
  EXPECT_EQ(read(waiting.front()), "") << "the oldest is closed";
  EXPECT_EQ(arrived, 1);
  write(real, message);
  EXPECT_TRUE(run_until([&] { return arrived == 2; }));
}

TEST_F(Greeting, SilentConnectionsDoNotEndOneThatAwaitsItsProof) {
  raise_descriptor_limit();
  const Fd real = send_stream(receiver->address(), greeting);
  const std::string challenge = read(real);
  std::vector<Fd> silent;
  for (int i = 0; i < 300; ++i) {
    silent.push_back(send_stream(receiver->address(), ""));
    loop.run_once(kLongAgo);
  }
  ASSERT_EQ(read(silent.front()), "");
  write(real, with_length(make_proof(keys, kSender, kReceiver, challenge)) + message);
  EXPECT_TRUE(run_until([&] { return arrived == 1; }));
}

TEST_F(Greeting, AFloodFromAnotherHostEndsNoHandshake) {
  raise_descriptor_limit();
  const Fd real = send_stream(receiver->address(), "");
  const auto flood = [&](const std::string& bytes, int count) {
    std::vector<Fd> strangers;
    for (int i = 0; i < count; ++i) {
      strangers.push_back(send_stream(receiver->address(), bytes, Endpoint::parse("127.0.0.2:0").value()));
      loop.run_once(kLongAgo);
    }
    if (!bytes.empty()) read(strangers.front());  // Its challenge.
    EXPECT_EQ(read(strangers.front()), "");
  };
  flood("", 300);
  write(real, greeting);
  const std::string challenge = read(real);
  ASSERT_EQ(challenge.size(), kChallengeBytes);
  flood(greeting, 100);
  write(real, with_length(make_proof(keys, kSender, kReceiver, challenge)) + message);
  EXPECT_TRUE(run_until([&] { return arrived == 1; }));
}

TEST_F(Greeting, ASenderThatIsNeverChallengedTriesANewConnection) {
  const Fd mute = listen_tcp(Endpoint::loopback(0)).value();
  const std::unique_ptr<Transport> sender = open(kSender);
  sender->set_address(kReceiver, Endpoint::of_socket(mute.get()));
  std::vector<Fd> accepted;
  ASSERT_TRUE(run_until([&] {
    sender->send(kReceiver, feed());
    sender->flush();
    if (Fd next(accept(mute.get(), nullptr, nullptr)); next) accepted.push_back(std::move(next));
    return accepted.size() >= 2;
  }));
  EXPECT_EQ(read(accepted.front()), greeting);
}

}  // namespace
}  // namespace tidegate
