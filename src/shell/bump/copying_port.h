#pragma once

#include <memory>
#include <span>
#include <vector>

#include "bump/dpdk_port.h"
#include "ports/frame_pool.h"

namespace tidegate::bump {

// One of DPDK's ports opposite a memif. It copies each frame between an mbuf and the memif's pools.
class CopyingPort final : public ports::Port {
 public:
  // Each queue has one of each. The `mbufs` are those that the port was started with.
  CopyingPort(std::unique_ptr<DpdkPort> port, std::vector<rte_mempool*> mbufs,
              std::span<ports::FramePool> pools)
      : port_(std::move(port)), mbufs_(std::move(mbufs)), pools_(pools) {}

  std::size_t receive(std::size_t queue, std::span<ports::Frame> frames) override;
  std::size_t send(std::size_t queue, std::span<const ports::Frame> frames) override;
  void free(std::size_t queue, std::span<const ports::Frame> frames) override { pools_[queue].give(frames); }
  [[nodiscard]] std::size_t longest_frame() const override {
    return std::min(port_->longest_frame(), ports::FramePool::kBufferBytes);
  }
  Link check_link() override { return port_->check_link(); }
  [[nodiscard]] std::uint64_t overflowed() const override { return port_->overflowed(); }

 private:
  std::unique_ptr<DpdkPort> port_;
  std::vector<rte_mempool*> mbufs_;
  std::span<ports::FramePool> pools_;
};

}  // namespace tidegate::bump
