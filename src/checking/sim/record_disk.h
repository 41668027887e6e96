#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "base/server_disk.h"
#include "sim/disk.h"
#include "sim/world.h"

namespace tidegate::sim {

// A server's disk. A write takes time, and one that a crash cuts short has happened wholly or not at all.
class RecordDisk final : public ServerDisk {
 public:
  using Contents = std::map<std::string, std::string>;

  RecordDisk(World& world, Disk::Post post) : world_(world), post_(std::move(post)) {}

  std::string read(const std::string& name) override { return contents[name]; }
  void write(const std::string& name, std::string bytes, Done done) override;
  std::uint64_t recall() override { return memory_; }
  void remember(std::uint64_t number) override { memory_ = number; }

  // It draws on no other source of chance, so its writes do not shift the rest of a run.
  void start(std::uint64_t seed) { random_ = scenario::Random(seed); }

  // Settles each write in flight by chance, and forgets every completion.
  void crash();

  // What is synced. Change it only while the server is down.
  Duration delay{};  // Added to each write.
  Contents contents;

 private:
  World& world_;
  Disk::Post post_;
  scenario::Random random_{0};
  std::uint64_t crashes_ = 0;
  Contents unsynced_;
  std::uint64_t memory_ = 0;
};

}  // namespace tidegate::sim
