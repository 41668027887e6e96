#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "monitor/monitor.h"
#include "net/fd.h"
#include "node/estate.h"

namespace tidegate::standby {

// A server's Estate, and the little else that its successor must find there, in a file without a name.
class SharedEstate {
 public:
  struct Contents {
    std::uint64_t layout;
    std::uint64_t data_plane;  // See DataPlane::id().
    Instant clock_origin;
    std::atomic<std::uint64_t> turns;  // These two are as in Vigil::Signs.
    std::atomic<unsigned> stalls;
    std::atomic<bool> stops_in_order;  // The process sees to its bills, its slices and its ports itself.
    std::atomic<RecordMark> recorded;
    Estate estate;
  };

  // Throws std::system_error without memory.
  [[nodiscard]] static SharedEstate make();

  // Another process's. It is empty if that has laid it out otherwise.
  explicit SharedEstate(Fd file);
  SharedEstate() = default;

  explicit operator bool() const { return contents_ != nullptr; }
  Contents* operator->() const { return contents_.get(); }
  [[nodiscard]] const Fd& file() const { return file_; }

 private:
  void map();

  Fd file_;
  std::shared_ptr<Contents> contents_;
};

}  // namespace tidegate::standby
