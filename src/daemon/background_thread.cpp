#include "daemon/background_thread.h"

#include <sys/resource.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <utility>

namespace tidegate {
namespace {

// It still gets a tenth of a core that another thread would fill.
constexpr int kNiceness = 10;

}  // namespace

struct BackgroundThread::Pool {
  boost::asio::thread_pool thread{1};
};

BackgroundThread::BackgroundThread() : pool_(std::make_unique<Pool>()) {
  // On Linux this lowers the calling thread alone.
  boost::asio::post(pool_->thread,
                    [] { setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceness); });
}

BackgroundThread::~BackgroundThread() = default;

Offload BackgroundThread::offload() {
  return [this](std::function<void()> job) { boost::asio::post(pool_->thread, std::move(job)); };
}

}  // namespace tidegate
