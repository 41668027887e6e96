#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "net/fd.h"

namespace tidegate::ports {

// Memory that another process can map by its descriptor.
class SharedRegion {
 public:
  // It is zeroed, and becomes resident only as it is used.
  [[nodiscard]] static absl::StatusOr<SharedRegion> make(std::size_t size);

  [[nodiscard]] static absl::StatusOr<SharedRegion> map(Fd file, std::size_t size);

  // Makes so many of its first bytes resident, in huge pages if the kernel has them.
  void use_huge_pages(std::size_t size) const;

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  [[nodiscard]] int descriptor() const { return file_.get(); }

 private:
  struct Unmap {
    std::size_t size;
    void operator()(void* start) const;
  };

  SharedRegion() = default;

  Fd file_;
  std::unique_ptr<void, Unmap> addresses_{nullptr, Unmap{0}};
  std::span<std::byte> bytes_;
};

}  // namespace tidegate::ports
