#include "store/shared_number.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/status.h"
#include "net/fd.h"

namespace tidegate::store {
namespace {

// Regions in different namespaces may use the same addresses. Zero before Linux 5.14.
std::uint64_t network_namespace() {
  const Fd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  return getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

}  // namespace

SharedNumber::SharedNumber(NodeId server, const std::string& address)
    : name_(fmt::format("/tidegate-{}-{}-{}", to_string(server), address, network_namespace())) {}

std::uint64_t SharedNumber::get() const {
  // Any user can put a file or a pipe there.
  const Fd file(shm_open(name_.c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat facts{};
  if (!file || fstat(file.get(), &facts) != 0 || facts.st_uid != geteuid()) return 0;
  std::uint64_t number = 0;
  return read(file.get(), &number, sizeof number) == sizeof number ? number : 0;
}

// The old number goes first, which needs no room.
void SharedNumber::set(std::uint64_t number) const {
  shm_unlink(name_.c_str());
  if (number == 0) return;
  const Fd file(shm_open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR));
  if (!file || write(file.get(), &number, sizeof number) != sizeof number)
    spdlog::warn("{}", message_of(errno_status("cannot keep /dev/shm" + name_)));
}

}  // namespace tidegate::store
