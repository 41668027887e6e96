#include "bump/port_pair.h"

#include <fmt/core.h>

#include "base/status.h"
#include "bump/copying_port.h"
#include "bump/dpdk.h"
#include "bump/linux_device.h"
#include "ports/memif/memif_port.h"

namespace tidegate::bump {
namespace {

constexpr std::array kNames = {"the port `outside`", "the port `members`"};

// What a thread has in its bursts and its caches.
constexpr std::size_t kPassingFrames = 1024;

template <typename Value>
absl::StatusOr<Value> of_port(std::size_t side, absl::StatusOr<Value> result) {
  return result.ok() ? std::move(result) : in_context(kNames[side], result.status());
}

}  // namespace

absl::Status PortPair::open(const std::array<std::string, 2>& texts, std::size_t threads,
                            std::size_t in_hand) {
  const Spellings spellings = {ports::Spelling(texts[0]), ports::Spelling(texts[1])};
  if (const std::string device = spellings[0].get("iface");
      !device.empty() && device == spellings[1].get("iface"))
    return absl::InvalidArgumentError(fmt::format("both ports name the device {}", device));
  if (spellings[0].is_memif() || spellings[1].is_memif())
    TIDEGATE_TRY(open_memifs(spellings, threads, in_hand));
  if (ports_[0] != nullptr && ports_[1] != nullptr) return absl::OkStatus();
  return open_others(spellings, threads, pools_.empty() ? in_hand : 0);
}

absl::Status PortPair::open_memifs(const Spellings& spellings, std::size_t threads, std::size_t in_hand) {
  using ports::memif::MemifPort;
  std::array<ports::memif::Settings, 2> settings;
  std::size_t busy = kPassingFrames;
  for (const std::size_t side : {0, 1}) {
    if (!spellings[side].is_memif()) continue;
    TIDEGATE_ASSIGN(settings[side], of_port(side, ports::memif::Settings::read(spellings[side])));
    if (!settings[side].is_server) busy += std::size_t{2} << settings[side].ring_bits;
  }
  while (pools_.size() < threads) {
    TIDEGATE_ASSIGN(auto region,
                    ports::SharedRegion::make((busy + in_hand) * ports::FramePool::kBufferBytes));
    pools_.emplace_back(std::move(region), busy);
  }
  const MemifPort* other = nullptr;
  for (const std::size_t side : {0, 1}) {
    if (!spellings[side].is_memif()) continue;
    TIDEGATE_ASSIGN(std::unique_ptr port, of_port(side, MemifPort::open(settings[side], pools_, other)));
    other = port.get();
    ports_[side] = std::move(port);
  }
  return absl::OkStatus();
}

absl::Status PortPair::open_others(const Spellings& spellings, std::size_t threads, std::size_t in_hand) {
  const std::size_t each = in_hand + 4 * DpdkPort::kQueueLength + kPassingFrames;
  TIDEGATE_TRY(start_dpdk(std::array{spellings[0].text, spellings[1].text}, threads * each));
  std::vector<rte_mempool*> mbufs;
  for (const std::size_t side : {0, 1}) {
    if (ports_[side] != nullptr) continue;
    if (const std::string device = spellings[side].get("iface"); !device.empty()) {
      TIDEGATE_ASSIGN(reservations_[side], of_port(side, reserve_linux_device(device)));
    }
    TIDEGATE_ASSIGN(std::unique_ptr port, of_port(side, DpdkPort::open(spellings[side])));
    while (mbufs.size() < threads) {
      TIDEGATE_ASSIGN(rte_mempool* const pool,
                      make_buffers(fmt::format("frames{}", mbufs.size()), each, port->socket()));
      mbufs.push_back(pool);
    }
    if (const absl::Status status = port->start(mbufs); !status.ok()) return in_context(kNames[side], status);
    if (pools_.empty()) {
      ports_[side] = std::move(port);
    } else {
      ports_[side] = std::make_unique<CopyingPort>(std::move(port), mbufs, pools_);
    }
  }
  return absl::OkStatus();
}

}  // namespace tidegate::bump
