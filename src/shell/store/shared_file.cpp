#include "store/shared_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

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

// For when another user's file has the name, as after a run under sudo. Only root could remove that.
std::string spare_for(const std::string& name) { return name + "-spare"; }

// Any user can put a file or a pipe there.
std::optional<std::string> read_own(const std::string& name) {
  const Fd file(shm_open(name.c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat facts{};
  if (!file || fstat(file.get(), &facts) != 0 || facts.st_uid != geteuid()) return std::nullopt;
  std::string bytes(facts.st_size, '\0');
  if (::read(file.get(), bytes.data(), bytes.size()) != facts.st_size) return std::nullopt;
  return bytes;
}

Fd create(const std::string& name) {
  return Fd(shm_open(name.c_str(), O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR));
}

}  // namespace

SharedFile::SharedFile(const std::string& name)
    : name_(fmt::format("/tidegate-{}-{}", name, network_namespace())) {}

std::optional<std::string> SharedFile::read() const {
  const std::optional<std::string> bytes = read_own(name_);
  return bytes ? bytes : read_own(spare_for(name_));
}

// Making or removing a file locks the folder, which all processes of the machine share. One that loses its
// core with that lock stops the others, so only the first write does it. The old file then goes first, which
// needs no room.
void SharedFile::write(std::string_view bytes) const {
  if (struct stat facts{};
      !file_ || fstat(file_.get(), &facts) != 0 || facts.st_nlink == 0 || facts.st_uid != geteuid()) {
    remove();
    file_ = create(name_);
    if (!file_ && errno == EEXIST) file_ = create(spare_for(name_));
  }
  if (file_ && lseek(file_.get(), 0, SEEK_SET) == 0 && write_all(file_.get(), bytes) &&
      ftruncate(file_.get(), std::ssize(bytes)) == 0)
    return;
  if (!std::exchange(has_warned_, true))
    spdlog::warn("{}", message_of(errno_status("cannot keep /dev/shm" + name_)));
  remove();
}

bool SharedFile::remove() const {
  file_ = {};
  const bool had_spare = shm_unlink(spare_for(name_).c_str()) == 0;
  return shm_unlink(name_.c_str()) == 0 || had_spare;
}

}  // namespace tidegate::store
