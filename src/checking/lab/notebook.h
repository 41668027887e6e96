#pragma once

#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "audit/records.h"
#include "lab/evidence.h"

namespace tidegate::lab {

// What the threads of a run write down besides packets. It also shows progress, on standard error.
class Notebook {
 public:
  explicit Notebook(bool quiet);

  template <typename Edit>
  void edit_history(Edit edit) {
    const std::scoped_lock lock(mutex_);
    edit(history_);
  }

  // Notes a reason why the run is invalid.
  void complain(std::string reason);

  // The same, for a reason that could also make a kept promise look broken.
  void distrust(std::string reason);

  void announce(std::string_view line) const;

  // A line that the next one replaces. Unless it goes to a terminal, only every fifth is shown.
  void show_status(std::string_view line);

  // Once the other threads have ended.
  [[nodiscard]] audit::History history() const;
  void add_complaints(Evidence& evidence) const;

 private:
  std::mutex mutex_;
  bool quiet_;
  bool terminal_;
  unsigned statuses_ = 0;
  audit::History history_;
  std::vector<std::string> complaints_;
  bool misleading_ = false;
};

}  // namespace tidegate::lab
