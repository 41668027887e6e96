#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <utility>

#include "monitor/monitor.h"
#include "net/clock.h"
#include "net/event_loop.h"

namespace tidegate::monitor {

// A monitor's thread, and its way to and from the node's thread.
template <typename Node>
class MonitorThread final : public Outbox {
 public:
  using Task = std::function<void(Instant now)>;

  explicit MonitorThread(MonitorHost<Node> host) : host_(std::move(host)) {}

  [[nodiscard]] const MonitorHost<Node>& host() const { return host_; }

  // `turn` runs after each batch of tasks, and at the time that it last returned.
  void start(std::function<Instant(Instant now)> turn, const char* name = "monitor") {
    thread_ = std::thread([this, name, turn = std::move(turn)] {
      pthread_setname_np(pthread_self(), name);
      while (!stopping_) loop_.run_once(turn(local_now()));
    });
  }

  void stop() {
    loop_.post([this] { stopping_ = true; });
    thread_.join();
  }

  // From any thread.
  void post(Task task) {
    ++waiting_;
    loop_.post([this, task = std::move(task)] {
      --waiting_;
      task(local_now());
    });
  }

  // For work from outside, from any thread. Refuses it while the thread is far behind, as on a stuck disk.
  bool offer(Task task) {
    if (waiting_ >= kMostWaiting) return false;
    post(std::move(task));
    return true;
  }

  // Whether no task waits.
  [[nodiscard]] bool is_idle() const { return waiting_ == 0; }

  // Runs `look` on the node's thread, and then `use` with its result on this one.
  template <typename Look, typename Use>
  void visit_node(Look look, Use use) {
    host_.post([this, look = std::move(look), use = std::move(use)](Instant now, Node& node) mutable {
      auto seen = std::make_shared<decltype(look(now, node))>(look(now, node));
      post([seen, use = std::move(use)](Instant later) mutable { use(later, std::move(*seen)); });
    });
  }

  void send(NodeId to, const wire::Envelope& message) override {
    host_.post([this, to, message](Instant, Node&) { host_.outbox->send(to, message); });
  }

 private:
  static constexpr int kMostWaiting = 8192;

  MonitorHost<Node> host_;
  EventLoop loop_;
  std::atomic<int> waiting_ = 0;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tidegate::monitor
