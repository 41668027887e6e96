#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>
#include <vector>

#include "client/api_client.h"
#include "lab/notebook.h"
#include "lab/run_clock.h"
#include "scenario/scenario.h"

namespace tidegate::lab {

// Sends the scenario's changes through the admin API, and reads each back. A call that gets no answer is
// repeated, and holds up only later changes to the same group or addresses.
class ChangePlayer {
 public:
  ChangePlayer(const scenario::Scenario& scenario, ClientOptions api, const RunClock& clock,
               Notebook& notebook);

  // Gives up on changes that are still unanswered, and reads every changed or watched group once more.
  void finish();

 private:
  struct Pending {
    std::uint32_t event;
    bool taken = false;
  };
  using Queue = std::list<Pending>;

  [[nodiscard]] const scenario::Change& change_of(const Pending& pending) const;
  [[nodiscard]] std::optional<Queue::iterator> take(const std::stop_token& stop);
  void work(const std::stop_token& stop);
  [[nodiscard]] bool send(ApiClient& client, std::uint32_t event, const std::stop_token& stop);
  bool read_back(ApiClient& client, std::uint32_t group);

  const scenario::Scenario& scenario_;
  ClientOptions api_;
  const RunClock& clock_;
  Notebook& notebook_;
  std::uint64_t key_prefix_;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  Queue queue_;  // In order of time. A change leaves it once it has been answered.
  std::uint64_t answered_ = 0;
  std::vector<std::jthread> workers_;
};

}  // namespace tidegate::lab
