#include "store/shared_file.h"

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

SharedFile::SharedFile(const std::string& name)
    : name_(fmt::format("/tidegate-{}-{}", name, network_namespace())) {}

std::optional<std::string> SharedFile::read() const {
  // Any user can put a file or a pipe there.
  const Fd file(shm_open(name_.c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat facts{};
  if (!file || fstat(file.get(), &facts) != 0 || facts.st_uid != geteuid()) return std::nullopt;
  std::string bytes(facts.st_size, '\0');
  if (::read(file.get(), bytes.data(), bytes.size()) != facts.st_size) return std::nullopt;
  return bytes;
}

// The old file goes first, which needs no room.
void SharedFile::write(std::string_view bytes) const {
  remove();
  const Fd file(shm_open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR));
  if (file && write_all(file.get(), bytes)) return;
  spdlog::warn("{}", message_of(errno_status("cannot keep /dev/shm" + name_)));
  remove();
}

bool SharedFile::remove() const { return shm_unlink(name_.c_str()) == 0; }

}  // namespace tidegate::store
