#include "rehearsal/player.h"

#include "audit/terms.h"
#include "rehearsal/counter.h"
#include "rehearsal/generator.h"

namespace tidegate::rehearsal {
namespace {

// A server sleeps until about half a batch is due, so that many can share a core.
constexpr Duration kShortestNap = 20us;
constexpr Duration kLongestNap = 1ms;

class Player {
 public:
  Player(const ServerLoad& load, const Board& board, DataPlane& plane)
      : notes_(board.notes()), plane_(plane), generator_(load), counter_(load, board) {}

  void play() {
    notes_.waiting = true;
    while (notes_.start == 0) {
      cycle({});
      plane_.sleep(kLongestNap);
    }
    start_ = Duration{notes_.start};
    while (!generator_.done()) offer_due();
    for (const Duration end = now() + audit::kLongestHugeWait; now() < end; plane_.sleep(kLongestNap))
      cycle({});
    counter_.finish(now());
    notes_.finished = true;
  }

 private:
  [[nodiscard]] Duration now() const { return plane_.now() - start_; }

  void offer_due() {
    const Duration begun = now();
    Generator::Batch batch = generator_.next(begun);
    const std::size_t size = batch.packets.size();
    if (size > 0 && begun - batch.due > kLatestOffer) {
      notes_.skipped_packets += size;
      batch = {};
    } else if (size > 0) {
      notes_.lateness.add(audit::PacketRecord::time_of(begun - batch.due), size);
    }
    cycle(batch);
    if (size >= Generator::kFullBatch) return;
    nap_ = std::clamp(size < Generator::kFullBatch / 2 ? nap_ + nap_ / 8 : nap_ - nap_ / 8, kShortestNap,
                      kLongestNap);
    plane_.sleep(nap_);
  }

  // The time of a verdict is read where a data plane would send: after it is given, and before its deadline.
  void cycle(const Generator::Batch& batch) {
    const std::span<const tidegate_decision> released = plane_.release();
    decisions_.resize(batch.packets.size());
    if (!decisions_.empty()) plane_.admit(batch.packets, decisions_);
    const Duration decided = now();
    const bool in_time = plane_.may_send();
    counter_.count_released(decided, released, in_time);
    counter_.count_admitted(decided, batch, decisions_, in_time);
    plane_.sent();
  }

  Board::Notes& notes_;
  DataPlane& plane_;
  Generator generator_;
  Counter counter_;
  std::vector<tidegate_decision> decisions_;
  Duration start_{};
  Duration nap_ = kShortestNap;
};

}  // namespace

void play(const ServerLoad& load, const Board& board, DataPlane& plane) { Player(load, board, plane).play(); }

}  // namespace tidegate::rehearsal
