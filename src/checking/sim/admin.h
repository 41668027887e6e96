#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "config/import/import.h"
#include "config/state/machine.h"
#include "sim/fleet.h"
#include "wire/config.pb.h"

namespace tidegate::sim {

// A client of the admin API. It tries replicas at random until one answers, whatever their state: cut off,
// paused, removed or impostors. The network's faults do not cover its calls.
class Admin {
 public:
  using Answered = std::function<void(const wire::CommandResult& result)>;
  using Reader = std::function<void(const ConfigMachine& state)>;

  // Makes one try on a replica. If that succeeds it calls `accept`, and acts on the answer only if that is
  // true.
  using Outcome = std::function<bool(const absl::Status& status)>;
  using Try = std::function<void(AllocatorNode& node, Instant now, const Outcome& accept)>;

  Admin(World& world, Fleet& fleet) : world_(world), fleet_(fleet) {}

  // Every try carries the same idempotency key, which this makes up unless the command has one.
  void submit(wire::Command command, Answered answered);
  void import(std::vector<ImportRow> rows, const Answered& answered);  // Merges them in.
  void read(Reader reader);
  void call(Try attempt);

  [[nodiscard]] std::size_t open_calls() const { return open_calls_; }
  [[nodiscard]] std::uint64_t newest_version() const { return newest_version_; }  // That was acknowledged.

 private:
  struct Call {
    Try attempt;
    std::uint32_t current_try = 0;  // The answers to earlier ones find their connection closed.
  };

  void continue_import(const std::shared_ptr<Import>& import, const Answered& answered);
  void try_after(Duration delay, const std::shared_ptr<Call>& call);
  void make_try(const std::shared_ptr<Call>& call);
  bool accept(const std::shared_ptr<Call>& call, std::uint32_t number, const absl::Status& status);

  World& world_;
  Fleet& fleet_;
  std::uint64_t keys_ = 0;
  std::size_t open_calls_ = 0;
  std::uint64_t newest_version_ = 0;
};

}  // namespace tidegate::sim
