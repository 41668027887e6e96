#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "base/time.h"
#include "net/fd.h"

namespace tidegate {

// Runs a job that may wait for a disk on a thread of its own, which takes no signals. Nothing waits for it,
// and it is left undone if the process may start no more threads.
void try_in_background(std::function<void()> job);

// A thread for one such job after another. Only one thread at a time may call it.
class DiskErrands {
 public:
  DiskErrands();
  DiskErrands(const DiskErrands&) = delete;
  DiskErrands& operator=(const DiskErrands&) = delete;
  ~DiskErrands();  // It leaves a job behind that hangs, so each must own what it uses.

  // Begins the job unless the last one still runs, and returns whether it has ended within `patience`. If the
  // process could start no thread, the job runs here.
  bool run(std::function<void()> job, Duration patience);

  // A job on a dead mount may never end, though its path works again. So this leaves it behind for a new
  // thread, if one is due, and returns whether it did. Each costs a thread, so one is due when the trouble
  // has doubled its age. The first few are also due when the mounts have changed.
  bool leave_hung_job();

 private:
  struct Shared;
  struct Trouble {
    Instant began;
    Instant next_try;
    Fd mounts;
    int jobs_left = 0;
  };

  void end_thread(Duration patience);

  std::shared_ptr<Shared> shared_;
  std::thread thread_;
  Instant job_began_;
  std::optional<Trouble> trouble_;  // Since a job was seen to run on, until one ends.
};

}  // namespace tidegate
