#include "daemon/background_thread.h"

#include <sys/resource.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <utility>

namespace tidegate {

struct BackgroundThread::Pool {
  boost::asio::thread_pool thread{1};
};

BackgroundThread::BackgroundThread(int niceness) : pool_(std::make_unique<Pool>()) {
  // On Linux this lowers the calling thread alone.
  boost::asio::post(pool_->thread,
                    [niceness] { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness); });
}

BackgroundThread::~BackgroundThread() = default;

Offload BackgroundThread::offload() {
  return [this](std::function<void()> job) { boost::asio::post(pool_->thread, std::move(job)); };
}

}  // namespace tidegate
