#include "rehearsal/board.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/status.h"

namespace tidegate::rehearsal {
namespace {

// For packets that pass, that are dropped, and that are held from two steps to either fate. Room that is
// never used takes no memory.
constexpr std::size_t kCountsForEachStep = 8;

}  // namespace

absl::StatusOr<Fd> create_memory(std::size_t size) {
  Fd memory(memfd_create("tidegate-rehearsal", MFD_CLOEXEC));
  if (!memory || ftruncate(memory.get(), static_cast<off_t>(size)) != 0)
    return errno_status("cannot make shared memory");
  return memory;
}

absl::StatusOr<std::shared_ptr<char>> map_memory(const Fd& memory, std::size_t size) {
  void* const mapped = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (mapped == MAP_FAILED) return errno_status("cannot map shared memory");
  return std::shared_ptr<char>(static_cast<char*>(mapped), [size](char* bytes) { munmap(bytes, size); });
}

absl::StatusOr<Board> Board::create(const ServerLoad& load) {
  const std::string bytes = encode(load);
  const std::size_t capacity = kCountsForEachStep * load.steps();
  const std::size_t load_offset = sizeof(Notes) + capacity * sizeof(audit::PacketCount);
  TIDEGATE_ASSIGN(Fd memory, create_memory(load_offset + bytes.size()));
  TIDEGATE_ASSIGN(Board board, attach(std::move(memory)));
  board.notes().capacity = capacity;
  board.notes().load_bytes = bytes.size();
  std::ranges::copy(bytes, board.bytes_.get() + load_offset);
  return board;
}

absl::StatusOr<Board> Board::attach(Fd memory) {
  const off_t size = lseek(memory.get(), 0, SEEK_END);
  if (std::cmp_less(size, sizeof(Notes)))
    return absl::InvalidArgumentError("no host has passed on its memory");
  Board board;
  TIDEGATE_ASSIGN(board.bytes_, map_memory(memory, size));
  board.memory_ = std::move(memory);
  return board;
}

std::span<audit::PacketCount> Board::room() const {
  return {reinterpret_cast<audit::PacketCount*>(bytes_.get() + sizeof(Notes)), notes().capacity};
}

std::string_view Board::load() const {
  return {bytes_.get() + sizeof(Notes) + room().size_bytes(), notes().load_bytes};
}

}  // namespace tidegate::rehearsal
