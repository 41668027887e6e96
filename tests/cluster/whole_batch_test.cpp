// The library's calls that run a whole batch, and its watch on data planes that take the steps themselves.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/strings/escaping.h"
#include "cluster/embedded_server.h"
#include "net/clock.h"
#include "packet/octets.h"
#include "packet/vxlan.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kLength = 1250;  // A thousand a second are 10 Mbps.

// Owns numbered packets of plain IP, and notes what the library does with each.
class DataPlane {
 public:
  [[nodiscard]] tidegate_buffer make(std::size_t size = kLength) {
    std::vector<std::byte>& datagram = owned[made_];
    datagram.resize(kVxlanOverhead + kLength);
    build_vxlan({kOutsider, kMember, kLength, /*markable=*/true}, datagram);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a handle is any word.
    return {.bytes = &datagram[kVxlanOverhead], .size = size, .handle = reinterpret_cast<void*>(made_++)};
  }

  void run(const EmbeddedServer& server, std::span<const tidegate_buffer> buffers) {
    if (server.worker() == nullptr) {
      tidegate_run(server.get(), buffers.data(), buffers.size(), &callbacks_);
    } else {
      tidegate_serve(server.get());
      // Only a worker that never sleeps for long can tell a stall from a pause in its traffic.
      EXPECT_LE(tidegate_worker_run(server.worker(), buffers.data(), buffers.size(), &callbacks_), 4'000'000);
    }
  }

  // 20 Mbps.
  void flood(const EmbeddedServer& server, Duration length) {
    const std::int64_t end = own_clock() + length.count();
    for (std::int64_t due = own_clock(); due < end; std::this_thread::sleep_for(100us)) {
      std::vector<tidegate_buffer> buffers;
      for (; due <= own_clock(); due += 500'000) buffers.push_back(make());
      run(server, buffers);
      ++(owned.empty() ? turns_without_holds : turns_with_holds);
    }
  }

  [[nodiscard]] std::ptrdiff_t fullest_second() const {
    std::ptrdiff_t fullest = 0;
    for (auto first = times.begin(); first != times.end(); ++first)
      fullest = std::max(fullest, std::ranges::lower_bound(times, *first + 1'000'000'000) - first);
    return fullest;
  }

  std::map<std::uintptr_t, std::vector<std::byte>> owned;  // Those that the library has.
  std::vector<std::uintptr_t> sent;
  std::vector<std::int64_t> times;
  std::size_t marked = 0;
  std::size_t turns_with_holds = 0;
  std::size_t turns_without_holds = 0;
  std::size_t refuses_one_in = 0;

 private:
  std::size_t send(std::span<const tidegate_buffer> buffers) {
    EXPECT_LE(buffers.size(), TIDEGATE_MAX_BURST);
    if (refuses_one_in > 0 && ++calls_ % refuses_one_in == 0) buffers = buffers.first(buffers.size() - 1);
    for (const tidegate_buffer& buffer : buffers) {
      const std::span ip(static_cast<const std::byte*>(buffer.bytes), octets::kIpv4HeaderBytes);
      EXPECT_EQ(octets::read8(ip, 1) == 3, buffer.marked);
      EXPECT_EQ(octets::ones_sum(ip), 0xffff);
      marked += buffer.marked ? 1 : 0;
      sent.push_back(reinterpret_cast<std::uintptr_t>(buffer.handle));
      times.push_back(own_clock());
    }
    free(buffers);
    return buffers.size();
  }

  void free(std::span<const tidegate_buffer> buffers) {
    for (const tidegate_buffer& buffer : buffers)
      EXPECT_EQ(owned.erase(reinterpret_cast<std::uintptr_t>(buffer.handle)), 1) << "given back twice";
  }

  std::uintptr_t made_ = 0;
  std::size_t calls_ = 0;
  tidegate_data_plane callbacks_{
      .format = TIDEGATE_PLAIN_IP,
      .context = this,
      .send = [](void* self, const tidegate_buffer* buffers,
                 size_t count) { return static_cast<DataPlane*>(self)->send({buffers, count}); },
      .free = [](void* self, const tidegate_buffer* buffers,
                 size_t count) { static_cast<DataPlane*>(self)->free({buffers, count}); }};
};

// With so many workers.
class Batches : public ByHand, public testing::WithParamInterface<std::uint32_t> {
 protected:
  enum Step : std::uint8_t { kNone, kRelease, kAsk, kEnd };

  void SetUp() override {
    ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
    allocator.emplace(command("allocator", "a0"));
    ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());
    server.emplace(config, tidegate_options{.workers = GetParam()});
    ASSERT_TRUE(server->serve_until_ready());
  }

  // One batch in single steps, with a packet that has no cap and one that may have to wait.
  void take_steps_but(Step left_out) {
    std::array packets{packet_to_member(9000), packet_to_member(9000)};
    store_address(kOutsider, packets[0].destination);
    std::array<tidegate_decision, 64> decisions{};
    tidegate_serve(server->get());
    if (tidegate_worker* const worker = server->worker()) {
      if (left_out != kRelease) tidegate_worker_release(worker, own_clock(), decisions.data(), 64);
      tidegate_worker_admit(worker, own_clock(), packets.data(), 2, decisions.data());
      if (left_out != kAsk) tidegate_worker_may_send(worker);
      if (left_out != kEnd) tidegate_worker_sent(worker, own_clock());
    } else {
      if (std::size_t count = 0; left_out != kRelease) tidegate_release(server->get(), &count);
      tidegate_admit(server->get(), packets.data(), 2, decisions.data());
      if (left_out != kAsk) tidegate_may_send(server->get());
      if (left_out != kEnd) tidegate_sent(server->get());
    }
  }

  [[nodiscard]] bool steps_lead_to(Step left_out, bool is_ready) {
    for (const Instant end = local_now() + kPatience; local_now() < end; std::this_thread::sleep_for(1ms)) {
      take_steps_but(left_out);
      if ((tidegate_missed_duty(server->get()) == nullptr) == is_ready &&
          tidegate_ready(server->get()) == is_ready)
        return true;
    }
    return false;
  }

  std::optional<Program> allocator;
  DataPlane plane;
  std::optional<EmbeddedServer> server;
};

TEST_P(Batches, KeepTheCapAndTheOrderAndGiveEveryBufferBackOnce) {
  plane.flood(*server, 3s);
  EXPECT_EQ(tidegate_missed_duty(server->get()), nullptr);
  EXPECT_THAT(plane.fullest_second(), testing::AllOf(testing::Gt(600), testing::Le(1010)));
  EXPECT_TRUE(std::ranges::is_sorted(plane.sent));
  EXPECT_GT(plane.marked, 0);
  EXPECT_GT(plane.turns_with_holds, 4 * plane.turns_without_holds) << "a full cap holds packets";
  // It may hold none for a moment, about whole seconds after a flood's start.
  for (int more = 0; more < 10 && plane.owned.empty(); ++more) plane.flood(*server, 10ms);
  EXPECT_FALSE(plane.owned.empty());
  server.reset();
  EXPECT_TRUE(plane.owned.empty());
}

TEST_P(Batches, BillOnlyWhatHasLeft) {
  plane.refuses_one_in = 3;
  const std::array cut_short{plane.make(kLength - 1), plane.make(0)};
  plane.run(*server, cut_short);
  EXPECT_TRUE(plane.owned.empty() && plane.sent.empty());
  plane.flood(*server, 1s);

  std::atomic<std::size_t> sent_bytes = 0;
  std::uint64_t billed = 0;
  std::jthread data_plane([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
      plane.run(*server, {});
      if (plane.owned.empty()) sent_bytes = plane.sent.size() * kLength;
    }
  });
  EXPECT_TRUE(wait_until(kPatience, [&] {
    const auto usage = api(30s).get("/v1/usage/" + group_with_cap({}).name, {{"from", "1h"}});
    if (usage.ok()) billed = nlohmann::json::parse(*usage)["ingress"]["bytes"];
    return sent_bytes > 0 && billed >= sent_bytes;
  }));
  EXPECT_EQ(billed, sent_bytes);
}

TEST_P(Batches, AStepThatIsLeftOutMakesTheServerUnreadyAndIsNamed) {
  const std::string prefix = GetParam() == 0 ? "tidegate_" : "tidegate_worker_";
  for (const auto& [step, call] :
       {std::pair{kEnd, "sent()"}, {kRelease, "release()"}, {kAsk, "may_send()"}}) {
    ASSERT_TRUE(steps_lead_to(step, false)) << call;
    EXPECT_THAT(tidegate_missed_duty(server->get()), testing::HasSubstr(prefix + call));
    EXPECT_EQ(http_status("http://" + ports[4], "/readyz"), 503);
    ASSERT_TRUE(steps_lead_to(kNone, true)) << call;
  }
}

INSTANTIATE_TEST_SUITE_P(Workers, Batches, testing::Values(0, 1));

TEST(PlainIp, IsParsedAndMarkedFromItsFirstFortyBytes) {
  const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  auto* const memory =
      static_cast<char*>(mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mprotect(memory + page, page, PROT_NONE), 0);
  char* const ip = memory + page - 40;
  // TCP segments of 100 bytes: one in IPv6, and one in IPv4 with the most options.
  for (const char* const start : {"60200000003c0640", "4f02006400000000400600"}) {
    std::fill_n(ip, 40, 0);
    absl::HexStringToBytes(start).copy(ip, 40);
    tidegate_packet packet;
    ASSERT_TRUE(tidegate_parse_ip(ip, 100, &packet));
    EXPECT_EQ(packet.length, 100);
    tidegate_mark_ip(ip, 100);
  }
  munmap(memory, 2 * page);
}

TEST(PlainIp, IsParsedAndMarkedInBothFamilies) {
  for (const Address& address : {kMember, parse_prefix("2001:db8::1").value().base}) {
    std::vector<std::byte> datagram(kVxlanOverhead + kLength);
    build_vxlan({address, address, kLength, /*markable=*/true}, datagram);
    const std::span ip = std::span(datagram).subspan(kVxlanOverhead);
    tidegate_packet packet;
    ASSERT_TRUE(tidegate_parse_ip(ip.data(), ip.size(), &packet));
    EXPECT_EQ(load_address(packet.is_ipv6 ? Family::kIpv6 : Family::kIpv4, packet.source), address);
    EXPECT_EQ(packet.length, kLength);
    EXPECT_TRUE(packet.ecn_capable);
    EXPECT_FALSE(tidegate_parse_ip(ip.data(), ip.size() - 1, &packet));
    tidegate_mark_ip(ip.data(), ip.size());
    EXPECT_EQ(octets::read8(ip, 1), packet.is_ipv6 ? 0x30 : 0x03);
  }
}

}  // namespace
}  // namespace tidegate
