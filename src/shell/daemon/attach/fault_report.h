#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace tidegate::attach {

// What is wrong with a server's ports, for its log and for `status`. One thread sets it, and another reads
// it.
class FaultReport {
 public:
  // Logs those that are new.
  void set(std::vector<std::string> faults);

  // One line, which is empty if all is well. It never waits for the other thread.
  [[nodiscard]] const std::string& summary();

 private:
  std::vector<std::string> faults_;
  std::string summary_;
  std::mutex mutex_;  // For the next.
  std::optional<std::string> news_;
};

}  // namespace tidegate::attach
