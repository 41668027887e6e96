#include "ports/memif/memif_port.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/status.h"
#include "ports/frames.h"

namespace tidegate::ports::memif {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Link = Port::Link;

absl::StatusOr<Settings> settings_of(const std::string& more) {
  return Settings::read(
      Spelling("net_memif0," + more + ",rsize=4,socket=tidegate-test-" + std::to_string(getpid())));
}

struct End {
  explicit End(const std::string& settings, std::size_t queues = 1, const End* other = nullptr) {
    while (pools.size() < queues) pools.push_back(make_pool());
    port =
        MemifPort::open(settings_of(settings).value(), pools, other != nullptr ? other->port.get() : nullptr)
            .value();
  }

  void send(std::size_t queue, const std::string& text) {
    const Frame frame = frame_of(text, pools[queue]);
    ASSERT_EQ(port->send(queue, {&frame, 1}), 1);
  }
  std::vector<std::string> receive(std::size_t queue) {
    return texts_from(pools[queue], [&](std::span<Frame> room) { return port->receive(queue, room); });
  }

  std::vector<FramePool> pools;
  std::unique_ptr<MemifPort> port;
};

// Each round carries one message each way, and a handshake of two queues has ten.
bool connect(End& client, End& server) {
  for (int round = 0; round < 12; ++round) {
    const Link link = client.port->check_link();
    if (server.port->check_link() == Link::kUp && link == Link::kUp) return true;
  }
  return false;
}

TEST(MemifPort, FramesOfEverySizeCrossBothWaysOnEachQueue) {
  End server("role=server,secret=word", 2);
  End client("secret=word", 2);
  ASSERT_TRUE(connect(client, server));
  for (std::size_t size = 1; size <= client.port->longest_frame(); size += 3) {
    const std::size_t queue = size % 2;
    const std::string text = text_of_size(size);
    ASSERT_THAT(client.receive(queue), ElementsAre());
    client.send(queue, text);
    server.send(queue, text);
    ASSERT_THAT(server.receive(queue), ElementsAre(text));
    ASSERT_THAT(client.receive(queue), ElementsAre(text));
  }
}

TEST(MemifPort, APeerThatDoesNotMatchGetsNoLink) {
  End server("role=server,secret=word", 2);
  for (const auto& [settings, queues] : std::vector<std::pair<std::string, std::size_t>>{
           {"secret=word", 1}, {"secret=word", 3}, {"secret=other", 2}, {"secret=word,id=1", 2}}) {
    End client(settings, queues);
    EXPECT_FALSE(connect(client, server)) << settings << queues;
  }
}

TEST(MemifPort, AClientTakesItsBuffersBackFromAServerThatLeftAndFindsTheNext) {
  End client("role=client");
  for (int life = 0; life < 2; ++life) {
    {
      End server("role=server");
      ASSERT_TRUE(connect(client, server));
      client.send(0, "read");
      EXPECT_THAT(server.receive(0), ElementsAre("read"));
      client.send(0, "unread");
      EXPECT_THAT(client.receive(0), ElementsAre());
    }
    EXPECT_EQ(client.port->check_link(), Link::kDown);
    EXPECT_THAT(client.receive(0), ElementsAre());
    EXPECT_EQ(client.pools[0].left(), kTestBuffers);
  }
}

TEST(MemifPort, TwoPortsShareASocketAndEachKeepsItsFirstPeer) {
  End first("role=server,id=0");
  End second("role=server,id=1", 1, &first);
  End of_first("id=0");
  End of_second("id=1");
  End late("id=1");
  ASSERT_TRUE(connect(of_second, second));
  ASSERT_TRUE(connect(of_first, first));
  EXPECT_FALSE(connect(late, second));
  of_second.send(0, "frame");
  EXPECT_THAT(first.receive(0), ElementsAre());
  EXPECT_THAT(second.receive(0), ElementsAre("frame"));
}

TEST(MemifPort, ABadSettingIsNamed) {
  for (const std::string key : {"role=master", "id=-1", "rsize=15", "socket=", "socket-abstract=0",
                                "iface=eth0", "secret=twenty-four-letters-long"})
    EXPECT_THAT(message_of(settings_of(key).status()), HasSubstr(key.substr(0, key.find('=')) + ": "));
}

}  // namespace
}  // namespace tidegate::ports::memif
