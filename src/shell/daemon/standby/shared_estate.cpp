#include "daemon/standby/shared_estate.h"

#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

#include "net/clock.h"

namespace tidegate::standby {
namespace {

// Raise the first number with any change to the Contents.
constexpr std::uint64_t kLayout = std::uint64_t{1} << 32U | Estate::kLayout;

}  // namespace

SharedEstate SharedEstate::make() {
  SharedEstate made;
  made.file_ = required(memfd_create("tidegate-estate", MFD_CLOEXEC), "cannot make the estate");
  if (ftruncate(made.file_.get(), sizeof(Contents)) == 0) made.map();
  if (!made) throw std::system_error(errno, std::generic_category(), "cannot make the estate");
  made->layout = kLayout;
  made->clock_origin = clock_origin();
  return made;
}

SharedEstate::SharedEstate(Fd file) : file_(std::move(file)) {
  if (lseek(file_.get(), 0, SEEK_END) == sizeof(Contents)) map();
  if (contents_ && contents_->layout != kLayout) contents_.reset();
}

void SharedEstate::map() {
  void* const memory = mmap(nullptr, sizeof(Contents), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (memory == MAP_FAILED) return;
  madvise(memory, sizeof(Contents), MADV_DONTDUMP);  // A dump would fill its holes.
  contents_.reset(static_cast<Contents*>(memory), [](Contents* start) { munmap(start, sizeof(Contents)); });
}

}  // namespace tidegate::standby
