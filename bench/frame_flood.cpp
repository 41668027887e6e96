// Sends the frames of a file to a device, round and round until it is killed, for scripts/bench-attached. The
// file has records of 128 bytes: a frame's length in two bytes, and its start. The rest of a frame is zeros.
//
// Usage: frame_flood DEVICE FILE PACKETS_A_SECOND
#include <linux/if_xdp.h>
#include <net/if.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <fstream>
#include <random>
#include <string>
#include <system_error>
#include <vector>

namespace {

constexpr std::size_t kBatch = 32;

struct Record {
  std::uint16_t length;
  std::array<char, 126> start;
};

std::vector<Record> read_records(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::vector<Record> records;
  for (Record record{}; file.read(reinterpret_cast<char*>(&record), sizeof record);)
    records.push_back(record);
  return records;
}

void require(bool holds) {
  if (!holds) throw std::system_error(errno, std::generic_category(), "cannot send by AF_XDP");
}

// An AF_XDP socket that copies its frames, which is the cheapest way for a program to send them.
class Outlet {
 public:
  explicit Outlet(const std::string& device) {
    frames_ = static_cast<Frame*>(map(kSlots * sizeof(Frame), MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    set(XDP_UMEM_REG, xdp_umem_reg{.addr = reinterpret_cast<std::uintptr_t>(frames_),
                                   .len = kSlots * sizeof(Frame),
                                   .chunk_size = sizeof(Frame)});
    const int room = 1 << 24;
    require(setsockopt(socket_, SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room) == 0);
    for (const int ring : {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_TX_RING}) set(ring, kSlots);
    xdp_mmap_offsets offsets{};
    socklen_t size = sizeof offsets;
    require(getsockopt(socket_, SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &size) == 0);
    to_send_ = map_ring(offsets.tx, XDP_PGOFF_TX_RING, sizeof(xdp_desc));
    done_ = map_ring(offsets.cr, XDP_UMEM_PGOFF_COMPLETION_RING, sizeof(std::uint64_t));
    const sockaddr_xdp address{AF_XDP, XDP_COPY, if_nametoindex(device.c_str())};
    require(bind(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  }

  // Skips it if all slots are in use.
  void add(const Record& record) {
    const std::uint32_t next = *to_send_.producer;
    if (next - *done_.consumer == kSlots) return;
    std::ranges::copy(record.start, frames_[next % kSlots].begin());
    static_cast<xdp_desc*>(to_send_.items)[next % kSlots] = {next % kSlots * sizeof(Frame), record.length};
    to_send_.producer->store(next + 1, std::memory_order_release);
  }

  void flush() const {
    send(socket_, nullptr, 0, MSG_DONTWAIT);
    *done_.consumer = done_.producer->load();
  }

 private:
  static constexpr std::uint32_t kSlots = 512;
  using Frame = std::array<char, 2048>;

  struct Ring {
    std::atomic<std::uint32_t>* producer;
    std::atomic<std::uint32_t>* consumer;
    void* items;
  };

  static void* map(std::size_t bytes, int flags, int file, off_t offset) {
    void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, file, offset);
    require(memory != MAP_FAILED);
    return memory;
  }

  [[nodiscard]] Ring map_ring(const xdp_ring_offset& parts, off_t which, std::size_t item_bytes) const {
    auto* const start = static_cast<char*>(map(parts.desc + kSlots * item_bytes, MAP_SHARED, socket_, which));
    return {reinterpret_cast<std::atomic<std::uint32_t>*>(start + parts.producer),
            reinterpret_cast<std::atomic<std::uint32_t>*>(start + parts.consumer), start + parts.desc};
  }

  void set(int option, const auto& value) const {
    require(setsockopt(socket_, SOL_XDP, option, &value, sizeof value) == 0);
  }

  int socket_ = socket(AF_XDP, SOCK_RAW, 0);
  Frame* frames_;
  Ring to_send_{};
  Ring done_{};
};

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a failure may end it.
  const std::vector<std::string> arguments(argv, argv + argc);
  const std::vector<Record> records = read_records(arguments.at(2));
  if (records.empty()) return 1;
  Outlet outlet(arguments.at(1));

  using Clock = std::chrono::steady_clock;
  const auto gap = std::chrono::nanoseconds(std::chrono::seconds(kBatch)) / std::stol(arguments.at(3));
  std::size_t next = std::random_device()();
  for (auto due = Clock::now();; due += gap) {
    for (std::size_t i = 0; i < kBatch; ++i) outlet.add(records[next++ % records.size()]);
    // It catches up only a little after a stall, or it would overflow the router's ring.
    due = std::max(due, Clock::now() - 2 * gap);
    while (Clock::now() < due) continue;
    outlet.flush();
  }
}
