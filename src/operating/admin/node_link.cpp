#include "admin/node_link.h"

#include "node/allocator_node.h"

namespace tidegate::admin {
namespace {

NodeTask after_read(http::Reply reply, NodeTask task, consensus::Reading reading) {
  return [reply = std::move(reply), task = std::move(task), reading](Instant now, AllocatorNode& node) {
    const auto done = [reply, task, &node](Instant then, const absl::Status& status) {
      status.ok() ? task(then, node) : reply(http::error_response(status));
    };
    node.read(now, done, reading);
  };
}

}  // namespace

NodeLink::NodeLink(PostToNode post) : state_(std::make_shared<State>(std::move(post))) {}

void NodeLink::read(http::Reply reply, NodeTask task) const {
  peek(after_read(std::move(reply), std::move(task), consensus::Reading::kChanges));
}

void NodeLink::read_events(http::Reply reply, NodeTask task) const {
  peek(after_read(std::move(reply), std::move(task), consensus::Reading::kAll));
}

void NodeLink::read_in_turn(http::Reply reply, NodeTask task) const {
  read(std::move(reply),
       [link = *this, task = std::move(task)](Instant, AllocatorNode&) { link.peek(task); });
}

void NodeLink::submit(wire::Command command, Submitted done) const {
  peek([command = std::move(command), done = std::move(done)](Instant now, AllocatorNode& node) mutable {
    node.submit(now, std::move(command),
                [done](Instant, absl::StatusOr<wire::CommandResult> result) { done(std::move(result)); });
  });
}

}  // namespace tidegate::admin
