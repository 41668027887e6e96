#include "cluster/memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "base/status.h"

namespace tidegate {
namespace {

// The lock file holds the path of the keeper's memory under /proc. The keeper locks its first byte with a
// process's lock, which names its holder. Each later byte stands for a node, and is locked through a
// descriptor, so that it also keeps threads apart.
flock byte_lock(std::size_t position) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(position), .l_len = 1};
}

constexpr off_t size_with(std::size_t networks) {
  return sizeof(ClusterMemory) - (networks > 1 ? 0 : sizeof(ClusterMemory::network_faults));
}
static_assert(size_with(1) == 417'856, "releases share this layout");

absl::StatusOr<std::shared_ptr<ClusterMemory>> map_memory(const Fd& descriptor) {
  struct stat file{};
  if (fstat(descriptor.get(), &file) != 0) return errno_status("cannot open the cluster's memory");
  if (file.st_size != size_with(1) && file.st_size != size_with(2)) {
    return absl::FailedPreconditionError("another version of tidegate started this cluster");
  }
  void* const mapped =
      mmap(nullptr, sizeof(ClusterMemory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (mapped == MAP_FAILED) return errno_status("cannot map the cluster's memory");
  return std::shared_ptr<ClusterMemory>(static_cast<ClusterMemory*>(mapped),
                                        [](ClusterMemory* memory) { munmap(memory, sizeof *memory); });
}

}  // namespace

void NodeProcess::signal(int number) const {
  if (const pid_t target = pid; target > 0) kill(target, number);
}

std::vector<NodeId> ClusterMemory::nodes() const {
  std::vector<NodeId> ids;
  ids.reserve(allocators + servers);
  for (std::uint16_t i = 0; i < allocators; ++i) ids.push_back(allocator_id(i));
  for (std::uint16_t i = 0; i < servers; ++i) ids.push_back(server_id(i));
  return ids;
}

absl::StatusOr<KeeperClaim> claim_directory(const ClusterLayout& layout, std::uint16_t networks) {
  KeeperClaim claim{.lock = Fd(open(layout.lock_file().c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600))};
  if (!claim.lock) return errno_status("cannot create " + layout.lock_file().string());
  if (flock lock = byte_lock(0); fcntl(claim.lock.get(), F_SETLK, &lock) != 0) {
    return absl::AlreadyExistsError("a cluster is already up in " + layout.dir.string());
  }
  claim.descriptor = Fd(memfd_create("tidegate-cluster", MFD_CLOEXEC));
  if (ftruncate(claim.descriptor.get(), size_with(networks)) != 0) return errno_status("cannot share memory");
  TIDEGATE_ASSIGN(claim.memory, map_memory(claim.descriptor));
  claim.memory->keeper = getpid();
  claim.memory->networks = networks;

  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), claim.descriptor.get());
  if (ftruncate(claim.lock.get(), 0) != 0 || write(claim.lock.get(), path.data(), path.size()) < 0) {
    return errno_status("cannot write " + layout.lock_file().string());
  }
  return claim;
}

absl::StatusOr<std::shared_ptr<ClusterMemory>> attach_memory(const ClusterLayout& layout) {
  if (!keeper_lives(layout)) return absl::NotFoundError("no cluster is up in " + layout.dir.string());
  TIDEGATE_ASSIGN(const std::string path, read_small_file(layout.lock_file()));
  return map_memory(Fd(open(path.c_str(), O_RDWR | O_CLOEXEC)));
}

bool keeper_lives(const ClusterLayout& layout) { return keeper_of(layout).has_value(); }

std::optional<pid_t> keeper_of(const ClusterLayout& layout) {
  const Fd file(open(layout.lock_file().c_str(), O_RDONLY | O_CLOEXEC));
  flock lock = byte_lock(0);
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_pid <= 0)
    return std::nullopt;
  return lock.l_pid;
}

absl::StatusOr<Fd> lock_nodes(const ClusterLayout& layout, const std::vector<NodeId>& nodes) {
  Fd file(open(layout.lock_file().c_str(), O_RDWR | O_CLOEXEC));
  for (const NodeId node : nodes) {
    flock lock = byte_lock(1 + LinkFaults::position_of(node).value());
    if (TEMP_FAILURE_RETRY(fcntl(file.get(), F_OFD_SETLKW, &lock)) != 0) {
      return errno_status("cannot lock " + layout.lock_file().string());
    }
  }
  return file;
}

}  // namespace tidegate
