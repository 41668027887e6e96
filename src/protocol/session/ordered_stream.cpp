#include "session/ordered_stream.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "policy/tuning.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchBytes = 1300;  // With its headers, that fits a datagram of 1,400.
constexpr std::size_t kWindowFrames = 64;
constexpr std::size_t kMostRepeatedFrames = 4;
constexpr Duration kLongestTimeout = 200ms;
constexpr Duration kOldestStamp = 2s;

// A repeat comes too late for the tokens behind it, so a path that loses some gets each frame several times.
[[nodiscard]] std::uint32_t copies_for(double loss, Duration round_trip) {
  const double allowed =
      round_trip < tuning::kCheapRoundTrip ? tuning::kBriefStallChance : tuning::kStallChance;
  std::uint32_t copies = 1;
  for (double all_lost = loss; all_lost > allowed && copies < tuning::kMostCopies; all_lost *= loss) ++copies;
  return copies;
}

}  // namespace

wire::SliceBatch& OrderedStream::batch(std::size_t bytes, Instant due) {
  due_ = std::min(due_, due);
  batch_open_ = batch_open_ && outgoing_.size() > sent_;
  // Entries are usually far smaller than their bound, so measure before starting another batch.
  if (batch_open_ && open_bytes_ + bytes > kBatchBytes) {
    open_bytes_ = outgoing_.back().frame.batch().ByteSizeLong();
    batch_open_ = open_bytes_ + bytes < kBatchBytes * 3 / 4;
  }
  if (!std::exchange(batch_open_, true)) {
    outgoing_.emplace_back().frame.Swap(&spare_);
    outgoing_.back().frame.set_sequence(++last_sequence_);
    open_bytes_ = 0;
  }
  open_bytes_ += bytes;
  return *outgoing_.back().frame.mutable_batch();
}

void OrderedStream::flush(Instant now, Send send) {
  if (now >= repeat_at_) {
    // If a repeat has brought no answer either, they may all be waiting to be read.
    const std::size_t most = outgoing_.front().frame.repeated() ? 1 : kMostRepeatedFrames;
    for (std::size_t i = 0; i < std::min(sent_, most); ++i) {
      outgoing_[i].last_sent = now;
      outgoing_[i].frame.set_repeated(true);
      transmit(now, outgoing_[i].frame, send);
    }
    repeat_at_ = now + timeout();
  }
  for (const bool departs = now >= next_departure();
       departs && sent_ < std::min(outgoing_.size(), kWindowFrames); ++sent_) {
    outgoing_[sent_].first_sent = outgoing_[sent_].last_sent = now;
    transmit(now, outgoing_[sent_].frame, send);
    repeat_at_ = std::min(repeat_at_, now + timeout());
  }
  if (sent_ == outgoing_.size()) due_ = kNever;
  if (now >= paced(acknowledge_at_)) {
    wire::SliceFrame bare;
    transmit(now, bare, send);
  }
}

void OrderedStream::receive(Instant now, const wire::SliceFrame& frame, Deliver deliver) {
  // Only the newest stamp is kept, as the other clock may have stood still since an older one.
  if (!heard_ || static_cast<std::int32_t>(frame.stamp() - heard_->stamp) > 0 || now > heard_->at + 1s)
    heard_ = {frame.stamp(), now};
  if (frame.has_echo()) measure_delay(now, now - instant_of(frame.echo(), now));
  acknowledge(now, frame);
  others_lost_ = frame.lost();
  if (!path_) copies_ = 1 + std::min(frame.more_copies(), tuning::kMostCopies - 1);
  if (gauge_.count(frame.number())) lossy_until_ = now + tuning::kLossMemory;
  if (frame.gap() && sent_ > 0 && !outgoing_.front().frame.repeated() &&
      outgoing_.front().frame.sequence() == frame.acknowledged() + 1) {
    repeat_at_ = std::min(repeat_at_, std::max(now, outgoing_.front().first_sent + slow_round_trip()));
  }
  const std::uint64_t sequence = frame.sequence();
  if (sequence == 0) return;
  const bool is_awaited = frame.repeated() || sequence > delivered_ + 1;
  acknowledge_by(is_awaited ? now : now + tuning::kAcknowledgementDelay + leeway());
  if (sequence <= delivered_ || sequence > delivered_ + kWindowFrames) return;
  if (frame.repeated()) lossy_until_ = now + tuning::kLossMemory;
  Instant due = frame.has_echo() ? std::min(now, instant_of(frame.echo(), now) + round_trip_) : now;
  if (frame.repeated()) due = kLongAgo;
  if (sequence > delivered_ + 1) {
    early_.try_emplace(sequence, frame.batch(), due);
    return;
  }
  ++delivered_;
  deliver(frame.batch(), due);
  for (; !early_.empty() && early_.begin()->first == delivered_ + 1; early_.erase(early_.begin())) {
    ++delivered_;
    std::apply(deliver, early_.begin()->second);
  }
}

Instant OrderedStream::next_deadline() const {
  return std::min(repeat_at_, sent_ < kWindowFrames ? next_departure() : paced(acknowledge_at_));
}

bool OrderedStream::congested() const { return outgoing_.size() >= tuning::kMostFramesInFlight; }

Instant OrderedStream::overdue_at() const {
  return sent_ == 0
             ? kNever
             : outgoing_.front().first_sent + slow_round_trip() + leeway() + backlog_ + tuning::kOverdue;
}

Stamp OrderedStream::other_clock(Instant time) const {
  return heard_->stamp + static_cast<Stamp>(to_micros(at_most(time - heard_->at)));
}

Instant OrderedStream::passed_by(Stamp stamp) const {
  const Duration age = micros(static_cast<std::int32_t>(heard_->stamp - stamp));
  return heard_->at - std::clamp<Duration>(at_most(age), 0s, kOldestStamp);
}

void OrderedStream::transmit(Instant now, wire::SliceFrame& frame, Send send) {
  frame.set_acknowledged(delivered_);
  frame.set_gap(!early_.empty());
  const auto lost = static_cast<std::uint32_t>(std::ceil(gauge_.loss() * tuning::kLossDatagrams));
  frame.set_lost(now < lossy_until_ ? std::max(1U, lost) : 0);
  frame.set_stamp(stamp_of(now));
  if (heard_) frame.set_echo(other_clock(now));
  acknowledge_at_ = kNever;
  departed_at_ = now;
  if (path_) {
    // Copies would add to the owner's backlog. And where frames are rare, a repeat comes as soon as the next.
    const bool helps = round_trip_ < 2 * *path_ + tuning::kCheapRoundTrip && leeway() == 0s;
    copies_ = helps ? copies_for(std::max(others_lost_, frame.lost()) / tuning::kLossDatagrams, *path_) : 1;
    frame.set_more_copies(copies_ - 1);
  }
  // A new stream knows nothing of its path, and a new owner's pools wait for the slowest greeting.
  const std::uint32_t copies = std::max(copies_, frame.sequence() == 1 ? 2U : 1U);
  for (std::uint32_t i = 0; i < copies; ++i) {
    frame.set_number(++datagrams_ % LossGauge::kNumbers);
    send(frame);
  }
}

// A path that has grown longer stops counting as delay by and by.
void OrderedStream::measure_delay(Instant now, Duration round_trip) {
  const Instant before = std::exchange(delay_measured_at_, now);
  best_round_trip_ = before == kLongAgo
                         ? round_trip
                         : std::min(round_trip, best_round_trip_ + (now - before) / tuning::kPathGrowth);
  delay_ = round_trip - best_round_trip_;
}

void OrderedStream::acknowledge(Instant now, const wire::SliceFrame& frame) {
  const std::size_t before = sent_;
  for (; sent_ > 0 && outgoing_.front().frame.sequence() <= frame.acknowledged(); --sent_) {
    spare_.Swap(&outgoing_.front().frame);
    spare_.mutable_batch()->Clear();
    spare_.clear_repeated();
    outgoing_.pop_front();
  }
  if (sent_ == before) return;
  repeat_at_ = sent_ == 0 ? kNever : std::max(now, outgoing_.front().last_sent + timeout());

  // Clocks drift, so only an answer to something recent times the path. And one stall says little about it.
  if (!frame.has_echo()) return;
  const Duration sample =
      std::clamp<Duration>(now - instant_of(frame.echo(), now), 0s, 2 * round_trip_ + tuning::kOverdue);
  const bool much_shorter = sample < round_trip_ / 2;
  spread_ += (std::max<Duration>(0s, sample - round_trip_) - spread_) / (much_shorter ? 4 : 8);
  round_trip_ += (sample - round_trip_) / (much_shorter ? 2 : 8);
}

Duration OrderedStream::timeout() const {
  // The mean follows a backlog too slowly.
  const Duration round_trip = std::max(slow_round_trip(), best_round_trip_ + delay_);
  return std::min(round_trip + tuning::kAcknowledgementDelay * 3 / 2, kLongestTimeout) + leeway() + backlog_;
}

}  // namespace tidegate
