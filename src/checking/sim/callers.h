#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "sim/admin.h"
#include "sim/linearizability.h"

namespace tidegate::sim {

// Admin clients that race to read, write, conditionally write and delete a few groups. Each group serves as a
// register, whose value is its ingress cap. No cap is written twice.
class Callers {
 public:
  Callers(World& world, Admin& admin) : world_(world), admin_(admin) {}

  // Keeps `count` callers going until `until`.
  void start(unsigned count, Duration time_between_calls, TrueTime until);

  // Imports enough other groups to need staging. The calls that overlap it must be none the worse.
  void import_bystanders();

  // Reads each register once more, so that no loss goes unseen.
  void read_all();

  // Reports a history that is not linearizable.
  void check() const;

  [[nodiscard]] std::size_t calls() const;

 private:
  struct Register {
    std::vector<Call> history;
    std::uint64_t seen_value = 0;  // In the last answer to anyone. A swap expects it.
    std::uint64_t seen_version = 0;
  };
  using Then = std::function<void()>;

  void think();
  void read(std::size_t index, Then then);
  void write(std::size_t index, bool conditional, Then then);
  void erase(std::size_t index, Then then);
  std::size_t open(std::size_t index, Call call);
  void close(std::size_t index, std::size_t call);

  World& world_;
  Admin& admin_;
  std::array<Register, 2> registers_;
  Duration time_between_calls_{};
  TrueTime until_{};
  std::uint64_t last_value_ = 0;
};

}  // namespace tidegate::sim
