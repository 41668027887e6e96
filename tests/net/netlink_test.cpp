#include "net/netlink.h"

#include <gtest/gtest.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <atomic>
#include <set>
#include <thread>

#include "support/own_network.h"

namespace tidegate::netlink {
namespace {

// A list of many parts. Deleting an early address moves all later ones forward in it.
class ChangingListTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kFirst = 0x0a000001;
  static constexpr std::uint32_t kCount = 3000;

  void SetUp() override {
    if (!network) GTEST_SKIP() << OwnNetwork::kNeeds;
    kernel = Fd(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_ROUTE));
    for (std::uint32_t i = 0; i < kCount; ++i) change(RTM_NEWADDR, kFirst + i);
  }

  void change(std::uint16_t type, std::uint32_t address) const {
    const ifaddrmsg loopback{.ifa_family = AF_INET, .ifa_prefixlen = 32, .ifa_index = 1};
    const std::string message =
        request(type, 0, bytes_of(loopback) + attribute(IFA_LOCAL, bytes_of(htonl(address))));
    ASSERT_GT(send(kernel.get(), message.data(), message.size(), 0), 0);
  }

  OwnNetwork network;
  Fd kernel;
};

TEST_F(ChangingListTest, OneReadingFailsIfTheListChangesBetweenItsParts) {
  std::uint32_t next = kFirst;
  const absl::Status status = dump_once(RTM_GETADDR, bytes_of(ifaddrmsg{.ifa_family = AF_INET}),
                                        [&](std::string_view) { change(RTM_DELADDR, next++); });
  EXPECT_TRUE(absl::IsAborted(status)) << status;
}

TEST_F(ChangingListTest, AListHasEveryEntryThatStaysWhileOthersAreDeleted) {
  std::atomic<bool> is_done = false;
  const std::jthread deleter([&] {
    for (std::uint32_t i = 0; i < kCount / 2; ++i) change(RTM_DELADDR, kFirst + i);
    is_done = true;
  });
  do {
    std::multiset<std::uint32_t> staying;
    const auto take = [&](const ifaddrmsg&, std::string_view attributes) {
      const std::uint32_t address = ntohl(value_of<std::uint32_t>(find_attribute(attributes, IFA_LOCAL)));
      if (address >= kFirst + kCount / 2 && address < kFirst + kCount) staying.insert(address);
    };
    ASSERT_TRUE(list(RTM_GETADDR, ifaddrmsg{.ifa_family = AF_INET}, take).ok());
    ASSERT_EQ(staying.size(), kCount / 2);
  } while (!is_done);
}

}  // namespace
}  // namespace tidegate::netlink
