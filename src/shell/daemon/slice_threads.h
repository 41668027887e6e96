#pragma once

#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "net/transport.h"
#include "session/service.h"

namespace tidegate {

// An allocator's slice threads, each with an event loop and a branch of the transport. One without shards
// sleeps.
class SliceThreads final : private SliceHost {
 public:
  // `trunk` and `service` must outlive it, and the service must not be called once it has ended. Throws
  // std::system_error without threads or descriptors.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<SliceThreads>> start(Transport& trunk,
                                                                           SliceService& service,
                                                                           std::uint32_t cores);
  explicit SliceThreads(Transport& trunk);
  ~SliceThreads() override;

  [[nodiscard]] TransportCounters counters() const;

 private:
  class Thread;

  [[nodiscard]] SliceThreadId thread_count() const override;
  [[nodiscard]] Outbox& outbox(SliceThreadId thread) override;
  void wake_thread(SliceThreadId thread) override;
  [[nodiscard]] Duration time_used(SliceThreadId thread) const override;
  void flush_node() override { trunk_.flush_datagrams(); }

  Transport& trunk_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tidegate
