#pragma once

#include <rte_ethdev.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "absl/status/statusor.h"

namespace tidegate::bump {

// A card or a virtual device that takes every frame, with a pair of queues for each thread.
class Port {
 public:
  enum class Link : std::uint8_t { kUp, kDown, kGone };

  static constexpr std::uint16_t kQueueLength = 2048;

  // `spelling` is a PCI address that start_dpdk() has been given, or a virtual device.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Port>> open(const std::string& spelling);

  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port();

  // Each queue receives into its own pool.
  [[nodiscard]] absl::Status start(std::span<rte_mempool* const> pools);

  // The memory that is nearest to it.
  [[nodiscard]] int socket() const { return rte_eth_dev_socket_id(id_); }

  // ---- Each queue's thread

  [[nodiscard]] std::size_t receive(std::uint16_t queue, std::span<rte_mbuf*> frames) const {
    return rte_eth_rx_burst(id_, queue, frames.data(), frames.size());
  }

  // Returns how many it has taken. A driver may take frames that it cannot send, and they would be billed.
  [[nodiscard]] std::size_t send(std::uint16_t queue, std::span<rte_mbuf*> frames) const {
    if (link_.load(std::memory_order_relaxed) != Link::kUp) return 0;
    return rte_eth_tx_burst(id_, queue, frames.data(), frames.size());
  }

  [[nodiscard]] bool can_send(const rte_mbuf& frame) const {
    return frame.pkt_len <= longest_frame_.load(std::memory_order_relaxed) &&
           (frame.nb_segs == 1 || sends_chains_);
  }
  [[nodiscard]] bool has_received(const rte_mbuf& frame) const { return frame.port == id_; }

  // ---- One other thread, as a card may take milliseconds to answer

  Link check_link();
  [[nodiscard]] std::uint64_t overflowed() const;  // Frames that found a receive queue full.

 private:
  Port(std::uint16_t id, unsigned longest_frame) : id_(id), longest_frame_(longest_frame) {}

  std::uint16_t id_;
  unsigned linux_index_ = 0;  // Of the device that it lies on, if it is a virtual one.
  bool sends_chains_ = false;
  std::atomic<unsigned> longest_frame_;
  std::atomic<Link> link_ = Link::kUp;
};

}  // namespace tidegate::bump
