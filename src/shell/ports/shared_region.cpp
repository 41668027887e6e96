#include "ports/shared_region.h"

#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace tidegate::ports {
namespace {

constexpr std::size_t kHugePage = std::size_t{2} << 20U;

}  // namespace

absl::StatusOr<SharedRegion> SharedRegion::make(std::size_t size) {
  Fd file(memfd_create("tidegate-frames", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0)
    return errno_status("cannot make shared memory");
  return map(std::move(file), size);
}

absl::StatusOr<SharedRegion> SharedRegion::map(Fd file, std::size_t size) {
  struct stat facts{};
  if (fstat(file.get(), &facts) != 0 || size == 0 || size > static_cast<std::size_t>(facts.st_size))
    return absl::InvalidArgumentError("the shared memory is shorter than it is said to be");

  // A file's own huge pages may be larger, and must be aligned too.
  const std::size_t page = std::max<std::size_t>(kHugePage, facts.st_blksize);
  std::size_t space = size + 2 * page;
  void* start = mmap(nullptr, space, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return errno_status("cannot map the shared memory");
  SharedRegion region;
  region.addresses_ = {start, Unmap{space}};
  std::align(page, size, start, space);
  if (mmap(start, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED)
    return errno_status("cannot map the shared memory");
  region.file_ = std::move(file);
  region.bytes_ = {static_cast<std::byte*>(start), size};
  return region;
}

// Unlike MADV_HUGEPAGE, this needs no setting of the machine's. It passes over a range that has no page yet.
void SharedRegion::use_huge_pages(std::size_t size) const {
  for (std::size_t offset = 0; offset < size && offset + kHugePage <= bytes_.size(); offset += kHugePage) {
    madvise(&bytes_[offset], 1, MADV_POPULATE_WRITE);
    madvise(&bytes_[offset], kHugePage, MADV_COLLAPSE);
  }
}

void SharedRegion::Unmap::operator()(void* start) const { munmap(start, size); }

}  // namespace tidegate::ports
