#pragma once

#include <rte_ethdev.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "ports/port.h"
#include "ports/spelling.h"

namespace tidegate::bump {

// A card or a virtual device that one of DPDK's drivers runs. A frame's handle is its mbuf.
class DpdkPort final : public ports::Port {
 public:
  static constexpr std::uint16_t kQueueLength = 2048;
  static constexpr std::size_t kLongestBurst = 64;  // Of any call.

  // A PCI address that start_dpdk() has been given, or a virtual device.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<DpdkPort>> open(const ports::Spelling& spelling);

  DpdkPort(const DpdkPort&) = delete;
  DpdkPort& operator=(const DpdkPort&) = delete;
  ~DpdkPort() override;

  // Each queue receives into its own pool.
  [[nodiscard]] absl::Status start(std::span<rte_mempool* const> pools);

  // The memory that is nearest to it.
  [[nodiscard]] int socket() const { return rte_eth_dev_socket_id(id_); }
  [[nodiscard]] std::uint16_t id() const { return id_; }

  std::size_t receive(std::size_t queue, std::span<ports::Frame> frames) override;
  std::size_t send(std::size_t queue, std::span<const ports::Frame> frames) override;
  void free(std::size_t queue, std::span<const ports::Frame> frames) override;
  [[nodiscard]] std::size_t longest_frame() const override {
    return longest_frame_.load(std::memory_order_relaxed);
  }
  Link check_link() override;
  [[nodiscard]] std::uint64_t overflowed() const override;

 private:
  explicit DpdkPort(std::uint16_t id) : id_(id) {}

  std::uint16_t id_;
  unsigned linux_index_ = 0;  // Of the device that it lies on, if it is a virtual one.
  std::atomic<unsigned> longest_frame_ = UINT16_MAX;
  std::atomic<Link> link_ = Link::kUp;
};

}  // namespace tidegate::bump
