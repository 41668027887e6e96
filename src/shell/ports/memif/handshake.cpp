#include "ports/memif/handshake.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <deque>

#include "base/status.h"

namespace tidegate::ports::memif {
namespace {

constexpr std::array<char, 32> kProgram = {"tidegate"};

// The most of a client's region that is made resident at once, for the sake of huge pages.
constexpr std::size_t kMostResidentBytes = std::size_t{64} << 20U;

using Result = absl::StatusOr<std::optional<Answer>>;

absl::Status refusal(const std::string& reason) { return absl::InvalidArgumentError(reason); }

std::string text_of(const auto& letters) { return {letters.begin(), std::ranges::find(letters, '\0')}; }

class ServerHandshake final : public Handshake {
 public:
  ServerHandshake(const Settings& settings, std::size_t queues) : settings_(settings), queues_(queues) {}

 private:
  Result answer(const Message& message, Fd descriptor) override {
    if (std::exchange(is_new_, false) != (message.kind == Kind::kInit))
      return refusal("a message is out of turn");
    switch (message.kind) {
      case Kind::kInit:
        TIDEGATE_TRY(check(message.as<Init>()));
        break;
      case Kind::kRegion:
        TIDEGATE_TRY(add(message.as<RegionOffer>(), std::move(descriptor)));
        break;
      case Kind::kRing:
        TIDEGATE_TRY(add(message.as<RingOffer>(), std::move(descriptor)));
        break;
      case Kind::kConnect:
        TIDEGATE_TRY(finish());
        return Answer{Message::of(Kind::kConnected, kProgram)};
      default:
        return refusal("a message is out of turn");
    }
    return Answer{{Kind::kAck}};
  }

  [[nodiscard]] absl::Status check(const Init& init) const {
    if (init.version != kVersion) return refusal("only version 2.0 of memif is spoken");
    if (init.mode != 0) return refusal("the mode must be Ethernet");
    if (!settings_.secret.empty() && text_of(init.secret) != settings_.secret)
      return refusal("the secret is wrong");
    return absl::OkStatus();
  }

  absl::Status add(const RegionOffer& offer, Fd file) {
    std::vector<SharedRegion>& regions = draft().regions;
    if (offer.index != regions.size() || offer.index >= kMostRegions)
      return refusal("a region is out of turn");
    TIDEGATE_ASSIGN(SharedRegion region, SharedRegion::map(std::move(file), offer.size));
    if (offer.size <= kMostResidentBytes) region.use_huge_pages(offer.size);
    regions.push_back(std::move(region));
    return absl::OkStatus();
  }

  absl::Status add(const RingOffer& offer, Fd bell) {
    const std::vector<SharedRegion>& regions = draft().regions;
    std::vector<Ring>& rings = (offer.goes_to_server & 1U) != 0 ? draft().incoming : draft().outgoing;
    if (offer.index != rings.size() || offer.index >= kMostRings) return refusal("a ring is out of turn");
    if (offer.region >= regions.size() || offer.bits > kMostRingBits || offer.private_bytes != 0 ||
        offer.offset % alignof(RingHeader) != 0 ||
        offer.offset + ring_bytes(offer.bits) > regions[offer.region].bytes().size())
      return refusal("a ring does not fit its region");
    if (fcntl(bell.get(), F_SETFL, O_NONBLOCK) != 0) return refusal("a ring has no eventfd");
    rings.push_back({reinterpret_cast<RingHeader*>(&regions[offer.region].bytes()[offer.offset]),
                     static_cast<std::uint16_t>(1U << offer.bits), std::move(bell)});
    return absl::OkStatus();
  }

  // With fewer rings, the frames of some threads would have nowhere to go.
  absl::Status finish() {
    const Connection& all = draft();
    if (all.incoming.size() != queues_ || all.outgoing.size() != queues_) {
      return refusal(fmt::format("the peer sends on {} queue(s) and receives on {}, but `threads` is {}",
                                 all.incoming.size(), all.outgoing.size(), queues_));
    }
    for (std::size_t i = 0; i < queues_; ++i) {
      for (RingHeader* const header : {all.incoming[i].header, all.outgoing[i].header}) {
        if (header->cookie != RingHeader::kCookie) return refusal("a ring has the wrong cookie");
        header->head = header->tail = 0;
      }
      all.incoming[i].header->flags = RingHeader::kReaderPolls;
    }
    return absl::OkStatus();
  }

  const Settings& settings_;
  std::size_t queues_;
  bool is_new_ = true;
};

class ClientHandshake final : public Handshake {
 public:
  ClientHandshake(const Settings& settings, std::span<const FramePool> pools)
      : settings_(settings), pools_(pools) {}

 private:
  Result answer(const Message& message, Fd /*descriptor*/) override {
    const Kind due = draft().regions.empty() ? Kind::kHello : unsent_.empty() ? Kind::kConnected : Kind::kAck;
    if (message.kind != due) return refusal("a message is out of turn");
    if (due == Kind::kConnected) return std::nullopt;
    if (due == Kind::kHello) TIDEGATE_TRY(plan(message.as<Hello>()));
    const Answer next = unsent_.front();
    unsent_.pop_front();
    return next;
  }

  absl::Status plan(const Hello& hello) {
    const std::size_t queues = pools_.size();
    if (hello.oldest_version > kVersion || hello.newest_version < kVersion)
      return refusal("only version 2.0 of memif is spoken");
    if (queues > hello.last_region || queues > hello.last_ring_to_client + 1U ||
        queues > hello.last_ring_to_server + 1U)
      return refusal(fmt::format("the peer takes fewer queues than `threads`, which is {}", queues));
    Init init{.version = kVersion, .id = settings_.id, .program = kProgram};
    std::ranges::copy(settings_.secret, init.secret.begin());
    unsent_.push_back({Message::of(Kind::kInit, init)});

    const unsigned bits = std::clamp<unsigned>(hello.most_ring_bits, 2, std::max(2U, settings_.ring_bits));
    TIDEGATE_ASSIGN(SharedRegion made, SharedRegion::make(2 * queues * ring_bytes(bits)));
    offer(0, draft().regions.emplace_back(std::move(made)));
    for (std::size_t i = 0; i < queues; ++i) offer(i + 1, pools_[i].region());
    for (std::size_t i = 0; i < 2 * queues; ++i)
      TIDEGATE_TRY(offer_ring(i < queues, i * ring_bytes(bits), bits));
    unsent_.push_back({Message::of(Kind::kConnect, kProgram)});
    return absl::OkStatus();
  }

  void offer(std::uint16_t index, const SharedRegion& region) {
    unsent_.push_back(
        {Message::of(Kind::kRegion, RegionOffer{index, region.bytes().size()}), region.descriptor()});
  }

  absl::Status offer_ring(bool goes_to_server, std::uint32_t offset, std::uint8_t bits) {
    Fd bell(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    if (!bell) return errno_status("cannot make an eventfd");
    auto* const header = reinterpret_cast<RingHeader*>(&draft().regions[0].bytes()[offset]);
    header->cookie = RingHeader::kCookie;
    if (!goes_to_server) header->flags = RingHeader::kReaderPolls;
    std::vector<Ring>& rings = goes_to_server ? draft().outgoing : draft().incoming;
    const RingOffer offer{goes_to_server, static_cast<std::uint16_t>(rings.size()), 0, offset, bits, 0};
    unsent_.push_back({Message::of(Kind::kRing, offer), bell.get()});
    rings.push_back({header, static_cast<std::uint16_t>(1U << bits), std::move(bell)});
    return absl::OkStatus();
  }

  const Settings& settings_;
  std::span<const FramePool> pools_;
  std::deque<Answer> unsent_;
};

}  // namespace

Result Handshake::take(const Message& message, Fd descriptor) {
  if (message.kind == Kind::kDisconnect)
    return absl::UnavailableError("the peer has left: " + text_of(message.as<Disconnect>().reason));
  if (is_done_) return refusal("a message is out of turn");
  Result result = answer(message, std::move(descriptor));
  is_done_ = result.ok() && (message.kind == Kind::kConnect || message.kind == Kind::kConnected);
  return result;
}

// It names no limit on rings, as DPDK would then go on using those beyond it.
Message greeting() {
  return Message::of(Kind::kHello, Hello{kProgram, kVersion, kVersion, kMostRegions - 1, kMostRings - 1,
                                         kMostRings - 1, kMostRingBits});
}

std::unique_ptr<Handshake> start_handshake(const Settings& settings, std::span<const FramePool> pools) {
  if (settings.is_server) return std::make_unique<ServerHandshake>(settings, pools.size());
  return std::make_unique<ClientHandshake>(settings, pools);
}

}  // namespace tidegate::ports::memif
