#include "daemon/log_queue.h"

#include <csignal>
#include <utility>

#include "absl/cleanup/cleanup.h"

namespace tidegate {
namespace {

constexpr std::size_t kMostWaitingLines = 1024;

}  // namespace

void LogQueue::log(const spdlog::details::log_msg& line) {
  const std::scoped_lock lock(mutex_);
  if (lines_.size() == kMostWaitingLines) lines_.pop_front();
  lines_.emplace_back(line);
  added_.notify_all();
}

std::optional<spdlog::details::log_msg_buffer> LogQueue::take(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!added_.wait(lock, stop, [this] { return !lines_.empty(); })) return std::nullopt;
  std::optional<spdlog::details::log_msg_buffer> line = std::move(lines_.front());
  lines_.pop_front();
  return line;
}

LogThread::LogThread(std::shared_ptr<LogQueue> queue, Write write) {
  // A closed pipe must not raise SIGPIPE in a process that embeds the library.
  sigset_t all;
  sigset_t usual;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &usual);
  const absl::Cleanup restore = [&usual] { pthread_sigmask(SIG_SETMASK, &usual, nullptr); };

  std::packaged_task<void(std::stop_token)> task(
      [queue = std::move(queue), write = std::move(write)](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "log");
        while (const auto line = queue->take(stop)) {
          try {
            write(*line);
          } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): there is nowhere to report it.
          }
        }
      });
  done_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

bool LogThread::finish() {
  if (thread_.joinable()) {
    thread_.request_stop();
    done_.wait_for(kLogPatience) == std::future_status::ready ? thread_.join() : thread_.detach();
  }
  return done_.wait_for(0s) == std::future_status::ready;
}

}  // namespace tidegate
