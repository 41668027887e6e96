#include "daemon/standby/successor_port.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/status.h"
#include "daemon/systemd.h"
#include "net/clock.h"
#include "net/socket.h"

namespace tidegate::standby {
namespace {

constexpr int kBufferBytes = 16 << 20;  // The feed asks again for what does not fit.
constexpr Duration kFirstStandbyGap = 1s;
constexpr Duration kLongestStandbyGap = 1min;
constexpr Duration kStandbyPatience = 3s;
constexpr Duration kLongestCountedTurn = 20ms;  // Its standby may have shared a longer stall.
constexpr Duration kHealthPingGap = 250ms;
constexpr Duration kHealthPatience = 2s;
constexpr Duration kStallMemory = 10min;

}  // namespace

SuccessorPort::SuccessorPort(const RegionFile::Server& entry, ServerHost& host, const SharedEstate& estate,
                             Fd& successor)
    : entry_(entry), host_(host), estate_(estate), successor_(successor), opened_at_(local_now()) {}

SuccessorPort::~SuccessorPort() {
  host_.copy_feed_to(nullptr);
  if (listener_) host_.loop().forget(listener_);
  if (successor_) host_.loop().forget(successor_);
}

absl::Status SuccessorPort::open(const std::filesystem::path& directory) {
  TIDEGATE_ASSIGN(listener_, listen_for_line(directory));
  host_.loop().watch(listener_, EventLoop::Lane::kBulk, [this] { accept(); });
  host_.copy_feed_to(std::bind_front(&SuccessorPort::pass_on, this));
  process_ = Fd(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  thread_stat_ = Fd(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
  if (entry_.has_standby) next_standby_ = opened_at_;
  return absl::OkStatus();
}

void SuccessorPort::turn(const Process& process, const Service& service) {
  const Instant now = local_now();
  if (estate_->stalls != 0 && now >= opened_at_ + kStallMemory) estate_->stalls = 0;
  const Duration watched = std::min(now - std::exchange(turned_at_, now), kLongestCountedTurn);
  // Otherwise its standby is to take over.
  if (!health_port_hangs(watched) && host_.missed_duty() == nullptr) ++estate_->turns;
  if (standbys_silence_) *standbys_silence_ += watched;
  if (standbys_silence_ >= kStandbyPatience) {
    spdlog::warn("its standby stands still: starting another");
    hang_up();
  }
  const bool has_heir = successor_ && !is_standby_;
  if (!has_heir && service.is_abandoned()) host_.withdraw();
  if (host_.is_stopping()) stop_in_order();
  if (!has_heir) return;
  if (process.stop_requested()) service.pass_stop_to(process_at(successor_));
  const Gauges gauges = host_.gauges();
  const bool holds_off = gauges.ready && !gauges.leased && !service.is_restarting();
  if (holds_off != holds_off_ && write(successor_, {.kind = holds_off ? Header::kHoldOn : Header::kGoAhead}))
    holds_off_ = holds_off;
}

bool SuccessorPort::health_port_hangs(Duration watched) {
  health_ports_silence_ += watched;
  if (health_ports_silence_ >= kHealthPingGap && host_.ping_health_port()) health_ports_silence_ = 0s;
  return health_ports_silence_ >= kHealthPatience;
}

bool SuccessorPort::take_want_of_standby() {
  if (successor_ || local_now() < next_standby_) return false;
  if (standby_gap_ > kFirstStandbyGap)
    spdlog::warn("it has no standby: they fail, or the main process has gone");
  standby_gap_ = std::clamp(2 * standby_gap_, kFirstStandbyGap, kLongestStandbyGap);
  next_standby_ = local_now() + standby_gap_;
  return true;
}

// It stops in order, so that its last bytes are on the disk even if its successor crashes at once.
void SuccessorPort::make_way() {
  // Release 0.5.0 would not feed it.
  if (!host_.is_stopping() && !has_asked_for_estate_) systemd::notify("WATCHDOG_USEC=0");
  stop_in_order();
  host_.leave();
}

void SuccessorPort::stop_in_order() {
  estate_->stops_in_order = true;
  next_standby_ = kNever;
  if (is_standby_) hang_up();
}

// A second successor sees its connection end, and finds the TAP devices or the ports taken.
void SuccessorPort::accept() {
  Fd connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (connection && is_standby_) hang_up();
  if (!connection || successor_) return;
  successor_ = std::move(connection);
  holds_off_ = has_asked_for_estate_ = false;
  enlarge_buffers(successor_, kBufferBytes);
  host_.loop().watch(successor_, EventLoop::Lane::kBulk, [this] { read(); });
}

// A standby is killed first, or it would take the end of the line for the end of this process.
void SuccessorPort::hang_up() {
  if (const pid_t standby = process_at(successor_); std::exchange(is_standby_, false) && standby > 0)
    kill(standby, SIGKILL);
  host_.show_standby(0);
  standbys_silence_.reset();
  host_.loop().forget(successor_);
  successor_ = Fd();
}

void SuccessorPort::read() {
  if (read_one(successor_, std::bind_front(&SuccessorPort::take, this))) return;
  if (std::exchange(is_standby_, false)) spdlog::warn("its standby has ended: starting another");
  hang_up();
}

void SuccessorPort::take(const Message& message) {
  const Header::Kind kind = message.header.kind;
  if (message.header.version != kControlVersion) {
    write(successor_, {.kind = Header::kOtherRelease});
  } else if (kind == Header::kStop) {
    is_asked_to_stop_ = true;
    host_.expect_successor();
  } else if (kind == Header::kKeyProof) {
    const bool is_authentic = open_frame(host_.keys(), entry_.id, message.body).has_value();
    write(successor_, {.kind = Header::kKeyProof},
          is_authentic ? seal_frame(host_.keys(), entry_.id, entry_.id, {}) : "");
    write(successor_, {.kind = Header::kAddresses}, entry_.control + " " + entry_.health);
  } else if (kind == Header::kEstate && process_ && thread_stat_) {
    has_asked_for_estate_ = true;
    std::vector descriptors{estate_.file().get(), process_.get(), thread_stat_.get()};
    std::ranges::copy(host_.descriptors(), std::back_inserter(descriptors));
    write(successor_, {.kind = Header::kEstate}, {}, descriptors);
  } else if (kind == Header::kStandsBy) {
    is_standby_ = true;
  } else if (kind == Header::kIsReady) {
    if (std::exchange(standbys_silence_, 0s)) return;
    spdlog::info("process {} serves, and process {} stands by", getpid(), process_at(successor_));
    host_.show_standby(process_at(successor_));
    standby_gap_ = {};
  } else if (message.envelope.has_feed() && message.header.index < kMaxNodeIndex) {
    host_.outbox().send(message.node(), message.envelope);
  }
}

// A peer's requests are for this process to answer.
void SuccessorPort::pass_on(NodeId from, const wire::Envelope& message) {
  if (successor_ && !message.feed().has_delta_request() && !message.feed().has_chunk_request())
    write_feed(successor_, from, message);
}

}  // namespace tidegate::standby
