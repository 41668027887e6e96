#include <mutex>
#include <thread>

#include "packet/address_table.h"
#include "policed_path.h"

namespace tidegate::bench {
namespace {

class TidegatePath final : public PolicedPath {
 public:
  explicit TidegatePath(const Traffic& traffic) : PolicedPath(traffic) {
    if (traffic.shape.changing) writer_ = std::jthread([this](const std::stop_token& stop) { change(stop); });
  }

  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) override {
    worker.classify(packets, charges);
  }

  void control(Instant now) override {
    const std::scoped_lock lock(updating_);
    PolicedPath::control(now);
  }

 private:
  void change(const std::stop_token& stop) {
    constexpr std::uint64_t kAtOnce = 10'000;
    const auto nth = [](std::uint64_t n) { return Prefix::single(Address::ipv6(0x20010db8ULL << 32U, n)); };
    for (std::uint64_t n = 0; !stop.stop_requested(); ++n) {
      const std::scoped_lock lock(updating_);
      table_.insert(nth(n + kAtOnce), 1);
      table_.erase(nth(n));
    }
  }

  AddressTable& table_ = server.table();
  std::mutex updating_;  // The table has one control thread at a time.
  std::jthread writer_;
};

}  // namespace

std::unique_ptr<Path> tidegate_path(const Traffic& traffic) {
  return std::make_unique<TidegatePath>(traffic);
}

}  // namespace tidegate::bench
