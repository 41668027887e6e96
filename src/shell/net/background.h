#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "base/time.h"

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

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace tidegate
