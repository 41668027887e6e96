#pragma once

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/sink.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>

#include "base/time.h"

namespace tidegate {

// The longest that a node which is ending waits for its log.
inline constexpr Duration kLogPatience = 1s;

// A sink that never waits, as a log that is slow to take its lines must not stall a node. When it is far
// behind it loses the oldest instead.
class LogQueue final : public spdlog::sinks::sink {
 public:
  void log(const spdlog::details::log_msg& line) override;
  void flush() override {}
  void set_pattern(const std::string& /*pattern*/) override {}
  void set_formatter(std::unique_ptr<spdlog::formatter> /*formatter*/) override {}

  // Waits for a line. Nothing if there is none, and `stop` is requested.
  [[nodiscard]] std::optional<spdlog::details::log_msg_buffer> take(const std::stop_token& stop);

 private:
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<spdlog::details::log_msg_buffer> lines_;
};

// Hands a queue's lines to `write`, on a thread that takes no signals. If that is stuck at the end, the
// thread is left behind, so `write` must own what it uses.
class LogThread {
 public:
  using Write = std::function<void(const spdlog::details::log_msg& line)>;

  LogThread(std::shared_ptr<LogQueue> queue, Write write);
  LogThread(const LogThread&) = delete;
  LogThread& operator=(const LogThread&) = delete;
  ~LogThread() { finish(); }

  // Waits for the last lines, for kLogPatience at most. Returns whether they were written.
  bool finish();

 private:
  std::future<void> done_;
  std::jthread thread_;
};

}  // namespace tidegate
