#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <memory>
#include <utility>

#include "absl/status/statusor.h"
#include "admin/service.h"
#include "http/router.h"
#include "wire/config.pb.h"

namespace tidegate::admin {

// The way from the API's threads to the node. Callbacks run on the node's thread, so they must be brief.
// Copies share one link.
class NodeLink {
 public:
  using Submitted = std::function<void(absl::StatusOr<wire::CommandResult>)>;

  explicit NodeLink(PostToNode post);

  // Sees this replica's own state, however old.
  void peek(NodeTask task) const { state_->post(std::move(task)); }

  // Sees every change acknowledged before the call. If that cannot be had, it answers `reply` instead.
  void read(http::Reply reply, NodeTask task) const;

  // The same, and it sees every event too.
  void read_events(http::Reply reply, NodeTask task) const;

  // As read(), for a task that can take a millisecond. Reads end in batches, so it is queued again.
  void read_in_turn(http::Reply reply, NodeTask task) const;

  void submit(wire::Command command, Submitted done) const;

  // For slow routes only: runs `start(now, node, finish)` on the node's thread, and blocks until something
  // there calls `finish` with the result. If the replica stops first, the error has the code `if_closed`.
  template <typename Result>
  [[nodiscard]] absl::StatusOr<Result> await(
      auto start, absl::StatusCode if_closed = absl::StatusCode::kUnavailable) const {
    auto promise = std::make_shared<std::promise<absl::StatusOr<Result>>>();
    auto future = promise->get_future();
    peek([promise, start = std::move(start)](Instant now, AllocatorNode& node) mutable {
      start(now, node, [promise](absl::StatusOr<Result> result) { promise->set_value(std::move(result)); });
    });
    while (future.wait_for(50ms) != std::future_status::ready) {
      if (state_->closed) return absl::Status(if_closed, "this replica is stopping");
    }
    return future.get();
  }

  // Ends every await(), whose task the node may never run.
  void close() const { state_->closed = true; }
  [[nodiscard]] bool is_closed() const { return state_->closed; }

 private:
  struct State {
    PostToNode post;
    std::atomic<bool> closed = false;
  };

  std::shared_ptr<State> state_;
};

}  // namespace tidegate::admin
