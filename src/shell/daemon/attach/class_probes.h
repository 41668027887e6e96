#pragma once

#include <map>
#include <vector>

#include "daemon/attach/program.h"
#include "datapath/kernel_queue.h"

namespace tidegate::attach {

// Finds out whose packets wait in the slow classes of a shaper, which no counter says. The outgoing hook
// marks one packet of each cap at a time, as its Probe, and a filter on a packet socket sees that leave the
// queue. So a cap's probes follow each other until one gets stuck. Another outgoing filter could erase the
// mark, so beside one, a probe is known by its *print*: a hash of some of its bytes.
class ClassProbes {
 public:
  using SlowClasses = std::map<int, std::vector<KernelQueue>>;  // By device.

  explicit ClassProbes(const Program& program) : program_(program) {}

  // Call it at each look, with what the slow classes of each device hold. They must never drop a packet that
  // they have taken, or its cap would seem to wait for ever. Returns the caps that have packets there.
  [[nodiscard]] std::map<CapId, KernelQueue> follow(Instant now, const SlowClasses& slow);

 private:
  struct Listener {
    Fd socket;  // None if probes cannot work on this device.
    Instant needed_at = kLongAgo;
    Instant checked_at = kLongAgo;
    Instant changed_at = kLongAgo;  // Earlier probes may be of the other kind.
  };

  // The wait of one probe. Its caps' packets may have followed it into its class until it left.
  struct Stay {
    int device = 0;
    std::uint32_t serial = 0;
    std::array<CapId, 4> caps{};
    Instant from = kLongAgo;  // It entered between these two.
    Instant first_seen = kLongAgo;
    Instant last_seen = kLongAgo;
  };

  void listen(Instant now, const SlowClasses& slow);
  [[nodiscard]] Fd open_socket(int device);
  [[nodiscard]] bool is_believed(const Stay& stay) const;
  [[nodiscard]] static bool count(const Stay& stay, Instant from, Instant to, const SlowClasses& slow,
                                  std::map<CapId, KernelQueue>& waiting);

  const Program& program_;
  std::map<int, Listener> listeners_;  // By device.
  std::vector<Stay> stays_ = std::vector<Stay>(kProbes);
  std::vector<Stay> ended_;
  std::array<Instant, 2> looks_{kLongAgo, kLongAgo};  // The last, and the one before.
  bool has_warned_ = false;
};

}  // namespace tidegate::attach
