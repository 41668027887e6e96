#include "bump/port_watch.h"

namespace tidegate::bump {
namespace {

using ports::Port;

constexpr Duration kLookGap = 100ms;
constexpr std::uint64_t kSamplesToJudge = 50;

}  // namespace

PortWatch::PortWatch(Port& outside, Port& members, const std::deque<Forwarder>& forwarders)
    : outside_(outside), members_(members), forwarders_(forwarders) {
  look();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kLookGap)) look();
  });
}

void PortWatch::look() {
  const Port::Link outside = outside_.check_link();
  const Port::Link members = members_.check_link();
  dead_link_ = outside != Port::Link::kUp   ? "the port `outside` has no link"
               : members != Port::Link::kUp ? "the port `members` has no link"
                                            : nullptr;
  if (outside == Port::Link::kGone || members == Port::Link::kGone) has_lost_device_ = true;
  // A reading that fails gives 0.
  overflowed_ = std::max<std::uint64_t>(overflowed_, outside_.overflowed() + members_.overflowed());
  judge_samples();
}

// With the cables crossed, no packet would pay. Strangers who forge members' addresses look the same, but not
// for nearly all traffic.
void PortWatch::judge_samples() {
  std::uint64_t all_paying = 0;
  std::uint64_t all_reversed = 0;
  for (const Forwarder& forwarder : forwarders_) {
    all_paying += forwarder.paying_samples();
    all_reversed += forwarder.reversed_samples();
  }
  const std::uint64_t paying = all_paying - paying_;
  const std::uint64_t reversed = all_reversed - reversed_;
  if (paying + reversed < kSamplesToJudge) return;
  paying_ = all_paying;
  reversed_ = all_reversed;
  reversal_ = reversed > 9 * paying ? "the members seem to be behind the port `outside`, where their packets "
                                      "pay no cap: swap it with `members`"
                                    : nullptr;
}

}  // namespace tidegate::bump
