#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "ports/memif/channel.h"
#include "ports/port.h"

namespace tidegate::ports::memif {

// A port in shared memory. It is not DPDK's driver, which trusts all that its peer writes, unmaps rings under
// the threads that poll them, and takes twice as long: see journal/memif.md.
class MemifPort final : public Port {
 public:
  // There is a queue for each pool, and they must outlast the port. A server shares its socket with `other`,
  // if that has the same.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<MemifPort>> open(Settings settings,
                                                                       std::span<FramePool> pools,
                                                                       const MemifPort* other = nullptr);

  MemifPort(Settings settings, std::span<FramePool> pools, std::shared_ptr<Listener> listener)
      : settings_(std::move(settings)),
        pools_(pools),
        listener_(std::move(listener)),
        queues_(pools.size()) {}
  MemifPort(const MemifPort&) = delete;
  MemifPort& operator=(const MemifPort&) = delete;
  ~MemifPort() override;

  std::size_t receive(std::size_t queue, std::span<Frame> frames) override;
  std::size_t send(std::size_t queue, std::span<const Frame> frames) override;
  void free(std::size_t queue, std::span<const Frame> frames) override { pools_[queue].give(frames); }
  [[nodiscard]] std::size_t longest_frame() const override { return FramePool::kBufferBytes; }

  // This is also what connects, and connects again.
  Link check_link() override;
  [[nodiscard]] std::uint64_t overflowed() const override { return overflowed_; }

  // For that thread too. Null while the link is down.
  [[nodiscard]] std::shared_ptr<const Connection> connection() const { return connection_; }

 private:
  struct alignas(64) Queue {
    std::uint64_t changes = 0;  // That it has followed.
    std::unique_ptr<Rings> rings;
  };

  [[nodiscard]] Rings* rings_of(std::size_t queue);
  [[nodiscard]] absl::Status find_peer();
  [[nodiscard]] absl::Status talk();
  [[nodiscard]] absl::Status answer(const Message& message, Fd descriptor);
  void publish(std::shared_ptr<const Connection> connection);

  const Settings settings_;
  std::span<FramePool> pools_;
  std::shared_ptr<Listener> listener_;
  std::optional<Channel> channel_;
  std::unique_ptr<Handshake> handshake_;  // With the channel.
  absl::Status logged_;

  std::mutex mutex_;  // For `connection_`.
  std::shared_ptr<const Connection> connection_;
  std::atomic<std::uint64_t> overflowed_ = 0;
  alignas(64) std::atomic<std::uint64_t> changes_ = 0;  // Of that.
  std::vector<Queue> queues_;
};

}  // namespace tidegate::ports::memif
