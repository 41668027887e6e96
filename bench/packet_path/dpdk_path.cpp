#include <fmt/core.h>
#include <rte_cycles.h>
#include <rte_eal.h>
#include <rte_hash.h>
#include <rte_hash_crc.h>
#include <rte_meter.h>
#include <sched.h>

#include <bit>
#include <cstring>
#include <string>
#include <vector>

#include "base/check.h"
#include "exact_lookup.h"

namespace tidegate::bench {
namespace {

bool start_dpdk() {
  std::vector<std::string> words = {
      "packet_path_bench", "--no-huge",         "--no-pci", "--no-shconf",
      "--no-telemetry",    "--log-level=error", "-m2048",   fmt::format("-l{}", sched_getcpu())};
  std::vector<char*> arguments(words.size());
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  // DPDK pins the calling thread, which would favour or hurt only the cases timed after this one.
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  const bool started = rte_eal_init(static_cast<int>(arguments.size()), arguments.data()) >= 0;
  sched_setaffinity(0, sizeof cores, &cores);
  return started;
}

template <typename KeyType>
class DpdkTable {
 public:
  using Key = KeyType;

  explicit DpdkTable(std::size_t count) {
    const std::string name = fmt::format("{}", static_cast<void*>(this));
    const rte_hash_parameters parameters{.name = name.c_str(),
                                         .entries = static_cast<std::uint32_t>(count + count / 4),
                                         .key_len = sizeof(Key),
                                         .hash_func = rte_hash_crc};
    hash_.reset(rte_hash_create(&parameters));
    check(hash_ != nullptr, "DPDK has memory for its table");
    // Without this, keys of four bytes are compared by a call to memcmp().
    rte_hash_set_cmp_func(hash_.get(), [](const void* a, const void* b, std::size_t) {
      return static_cast<int>(std::memcmp(a, b, sizeof(Key)) != 0);
    });
  }

  void add(Key key, GroupId group) {
    check(rte_hash_add_key_data(hash_.get(), &key, std::bit_cast<void*>(std::uintptr_t{group})) == 0,
          "the key fits");
  }

  void find(std::span<const Key> keys, std::span<GroupId> groups) const {
    static_assert(2 * kBatch <= RTE_HASH_LOOKUP_BULK_MAX);
    std::array<const void*, 2 * kBatch> pointers;
    std::array<void*, 2 * kBatch> data{};
    for (std::size_t i = 0; i < keys.size(); ++i) pointers[i] = &keys[i];
    std::uint64_t hits = 0;
    rte_hash_lookup_bulk_data(hash_.get(), pointers.data(), static_cast<std::uint32_t>(keys.size()), &hits,
                              data.data());
    for (std::size_t i = 0; i < keys.size(); ++i)
      groups[i] = static_cast<GroupId>(std::bit_cast<std::uintptr_t>(data[i]));
  }

 private:
  std::unique_ptr<rte_hash, decltype(&rte_hash_free)> hash_{nullptr, rte_hash_free};
};

class DpdkPath final : public Path {
 public:
  explicit DpdkPath(const Traffic& traffic) : lookup_(traffic), meters_(2 * (kGroups + 1)) {
    for (CapId cap = cap_id(1, Direction::kIngress); cap < meters_.size(); ++cap) {
      const std::uint64_t rate = traffic.caps[group_of(cap)].bits_per_second / 8;
      rte_meter_srtcm_params parameters{.cir = rate, .cbs = rate / 100, .ebs = 0};
      check(rte_meter_srtcm_profile_config(&meters_[cap].profile, &parameters) == 0, "the rate is valid");
      rte_meter_srtcm_config(&meters_[cap].state, &meters_[cap].profile);
    }
    origin_ = rte_get_tsc_cycles();
  }

  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) override {
    lookup_.classify(packets, charges);
  }

  std::size_t police(Instant now, std::span<const PacketHeader> /*packets*/,
                     std::span<const Charge> charges) override {
    const auto cycles =
        origin_ + static_cast<std::uint64_t>(to_seconds(now - Instant{}) * cycles_per_second_);
    for (const Charge charge : charges) {
      __builtin_prefetch(&meters_[cap_id(charge.source, Direction::kEgress)]);
      __builtin_prefetch(&meters_[cap_id(charge.destination, Direction::kIngress)]);
    }
    const auto passes = [&](GroupId group, Direction direction, std::uint32_t length) {
      Meter& meter = meters_[cap_id(group, direction)];
      return group == kNoGroup || rte_meter_srtcm_color_blind_check(&meter.state, &meter.profile, cycles,
                                                                    length) == RTE_COLOR_GREEN;
    };
    return std::ranges::count_if(charges, [&](Charge charge) {
      return passes(charge.source, Direction::kEgress, charge.length) &&
             passes(charge.destination, Direction::kIngress, charge.length);
    });
  }

 private:
  struct alignas(64) Meter {
    rte_meter_srtcm state;
    rte_meter_srtcm_profile profile;
  };

  ExactLookup<DpdkTable<std::uint32_t>, DpdkTable<Uint128>> lookup_;
  std::vector<Meter> meters_;  // By CapId.
  double cycles_per_second_ = static_cast<double>(rte_get_tsc_hz());
  std::uint64_t origin_ = 0;
};

}  // namespace

std::unique_ptr<Path> dpdk_path(const Traffic& traffic) {
  static const bool started = start_dpdk();
  if (!started) return nullptr;
  return std::make_unique<DpdkPath>(traffic);
}

}  // namespace tidegate::bench
