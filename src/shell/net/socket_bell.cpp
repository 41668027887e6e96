#include "net/socket_bell.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tidegate {
namespace {

constexpr unsigned kRingMagic = 0xa10a10a1;
constexpr unsigned kEvents = 4;

}  // namespace

// The start of `struct aio_ring` in Linux's fs/aio.c. A context's id is its address.
struct SocketBell::Ring {
  unsigned id;
  unsigned slots;
  std::atomic<unsigned> head;
  std::atomic<unsigned> tail;
  unsigned magic;
  unsigned compatible_features;
  unsigned incompatible_features;
};

// A poll keeps its file open for a moment after the process has ended, and a new process could not bind the
// port meanwhile. So it polls an epoll instance, which keeps no socket open.
SocketBell::SocketBell(std::span<const int> sockets) : watcher_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event input{.events = EPOLLIN};
  for (const int socket : sockets) {
    if (epoll_ctl(watcher_.get(), EPOLL_CTL_ADD, socket, &input) != 0) return;
  }
  if (syscall(SYS_io_setup, kEvents, &context_) != 0) return;
  works_ = ring().magic == kRingMagic && ring().incompatible_features == 0;
  if (works_) arm();
}

SocketBell::~SocketBell() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

SocketBell::Ring& SocketBell::ring() const {
  return *reinterpret_cast<Ring*>(context_);  // NOLINT(performance-no-int-to-ptr): see Ring.
}

std::optional<std::uint64_t> SocketBell::rings() const {
  if (context_ == 0) return std::nullopt;
  const std::uint64_t answered = answered_.load();
  const std::uint64_t slots = ring().slots;
  const std::uint64_t tail = ring().tail.load();
  if (!works_) return std::nullopt;
  return answered + (tail + slots - answered % slots) % slots;
}

// It is armed again before the read, so that no datagram falls between the two. One that was still unread
// then rings it once more, hence the second round.
void SocketBell::answer(absl::FunctionRef<void()> read) {
  for (int round = 0; round < 2; ++round) {
    const std::optional<std::uint64_t> rung = rings();
    if (!rung || is_answered(*rung)) return;
    ring().head = *rung % ring().slots;
    arm();
    read();
    answered_ = *rung;
  }
}

void SocketBell::arm() {
  iocb poll{};
  poll.aio_lio_opcode = IOCB_CMD_POLL;
  poll.aio_fildes = watcher_.get();
  poll.aio_buf = POLLIN;
  iocb* request = &poll;
  if (syscall(SYS_io_submit, context_, 1, &request) != 1) works_ = false;
}

}  // namespace tidegate
