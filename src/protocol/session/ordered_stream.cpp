#include "session/ordered_stream.h"

#include <algorithm>
#include <tuple>

#include "base/prefetch.h"
#include "policy/derived.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchBytes = Bundler::kMessageBytes - 60;  // The rest is for its frame and message.
constexpr std::size_t kMostRepeatedFrames = 4;
constexpr Duration kLongestTimeout = 200ms;
constexpr Duration kOldestStamp = 2s;

}  // namespace

OrderedStream::OrderedStream(Link& link, ShardId shard, std::uint64_t channel)
    : link_(&link), shard_(shard), channel_(channel) {
  ++link_->streams_;
}

OrderedStream::~OrderedStream() { leave_link(); }

void OrderedStream::move_to(Links& links) {
  leave_link();
  Link& next = links.open(link_->other_, round_trip(), link_->gap_.longest());
  if (next.streams_++ == 0) {
    next.route_ = link_->route_;
    next.path_ = link_->path_;
    next.gap_ = link_->gap_;
  }
  link_ = &next;
  tell_link();
}

wire::SliceBatch& OrderedStream::batch(std::size_t bytes, Instant due) {
  batch_open_ = batch_open_ && outgoing_.size() > sent_;
  // Entries are usually far smaller than their bound, so measure before starting another batch.
  if (batch_open_ && open_bytes_ + bytes > kBatchBytes) {
    open_bytes_ = outgoing_.back().message->batch.ByteSizeLong();
    batch_open_ = open_bytes_ + bytes < kBatchBytes * 3 / 4;
  }
  if (!std::exchange(batch_open_, true)) {
    outgoing_.push_back({.message = link_->links_.bundler_.borrow()});
    outgoing_.back().frame().set_sequence(++last_sequence_);
    open_bytes_ = 0;
  }
  open_bytes_ += bytes;
  if (due < due_) {
    due_ = due;
    due < link_->news_due_ ? tell_link() : list_if_busy();
  }
  return outgoing_.back().message->batch;
}

void OrderedStream::acknowledge_by(Instant time) {
  if (time >= acknowledge_at_) return;
  acknowledge_at_ = time;
  tell_link();
}

void OrderedStream::receive(Instant now, const wire::SliceBundle& bundle, const wire::SliceFrame& frame,
                            Deliver deliver) {
  link_->hear(now, bundle, !heard_);
  if (const Heard heard{bundle.stamp(), now}; !heard_ || heard_->is_outdated_by(heard)) heard_ = heard;
  if (acknowledge(now, frame)) link_->note_answer(now);
  const std::uint64_t sequence = frame.sequence();
  if (sequence != 0) {
    const bool is_awaited = frame.repeated() || sequence > delivered_ + 1;
    acknowledge_at_ =
        std::min(acknowledge_at_,
                 is_awaited ? now : now + std::max(tuning::kAcknowledgementDelay, link_->whole_gap()));
  }
  tell_link();
  if (sequence <= delivered_ || sequence > delivered_ + kWindowFrames) return;
  Instant due = bundle.has_echo() ? std::min(now, instant_of(bundle.echo(), now) + round_trip()) : now;
  if (frame.repeated()) {
    link_->path().note_loss(now);
    due = kLongAgo;
  }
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

void OrderedStream::prefetch_batches() const {
  if (!outgoing_.empty()) prefetch_object(*outgoing_.back().message);
  if (outgoing_.size() > 1) prefetch_object(*outgoing_.front().message);
}

Instant OrderedStream::overdue_at() const {
  if (sent_ == 0) return kNever;
  return outgoing_.front().first_sent + slow_round_trip() + link_->leeway() + backlog_ + tuning::kOverdue;
}

Instant OrderedStream::passed_by(Stamp stamp) const {
  const Duration age = micros(static_cast<std::int32_t>(heard_->stamp - stamp));
  return heard_->at - std::clamp<Duration>(at_most(age), 0s, kOldestStamp);
}

void OrderedStream::repeat(Instant now) {
  // If a repeat has brought no answer either, they may all be waiting to be read.
  const std::size_t most = outgoing_.front().frame().repeated() ? 1 : kMostRepeatedFrames;
  for (std::size_t i = 0; i < std::min(sent_, most); ++i) {
    outgoing_[i].frame().set_repeated(true);
    send(now, outgoing_[i]);
  }
  repeat_at_ = now + timeout();
}

bool OrderedStream::flush(Instant now) {
  const bool has_first = acknowledged() + sent_ == 0 && !drained();
  for (; sent_ < std::min(outgoing_.size(), kWindowFrames); ++sent_) {
    outgoing_[sent_].first_sent = now;
    send(now, outgoing_[sent_]);
    repeat_at_ = std::min(repeat_at_, now + timeout());
  }
  if (sent_ == outgoing_.size()) due_ = kNever;
  if (acknowledge_at_ != kNever) label(link_->links_.bundler_.add_bare());
  return has_first;
}

void OrderedStream::send(Instant now, Outgoing& outgoing) {
  outgoing.last_sent = now;
  __builtin_prefetch(outgoing.message->batch.answers().data());
  label(outgoing.message->whole);
  link_->links_.bundler_.add(outgoing.message->whole);
}

void OrderedStream::label(wire::SliceMessage& message) {
  message.set_channel(channel_);
  message.set_shard(shard_);
  wire::SliceFrame& frame = *message.mutable_frame();
  session_ ? frame.set_session(*session_) : frame.clear_session();
  frame.set_acknowledged(delivered_);
  frame.set_gap(!early_.empty());
  acknowledge_at_ = kNever;
}

bool OrderedStream::acknowledge(Instant now, const wire::SliceFrame& frame) {
  const std::uint64_t before = acknowledged();
  if (sent_ > 0 && frame.acknowledged() > before) {
    link_->path().note_acknowledgement(
        now, now - outgoing_.front().first_sent - link_->leeway() - tuning::kAcknowledgementDelay);
    const std::size_t done = std::min<std::uint64_t>(sent_, frame.acknowledged() - before);
    for (std::size_t i = 0; i < done; ++i) link_->links_.bundler_.give_back(std::move(outgoing_[i].message));
    outgoing_.erase(outgoing_.begin(), outgoing_.begin() + static_cast<std::ptrdiff_t>(done));
    sent_ -= done;
    repeat_at_ = sent_ == 0 ? kNever : std::max(now, outgoing_.front().last_sent + timeout());
  }
  if (frame.gap() && sent_ > 0 && !outgoing_.front().frame().repeated() &&
      acknowledged() == frame.acknowledged())
    repeat_at_ = std::min(repeat_at_, std::max(now, outgoing_.front().first_sent + slow_round_trip()));
  return acknowledged() > before;
}

void OrderedStream::leave_link() {
  --link_->streams_;
  if (!std::exchange(is_busy_, false)) return;
  std::erase(link_->busy_, this);
  link_->review();
}

void OrderedStream::list_if_busy() {
  const bool was_busy = std::exchange(is_busy_, has_work());
  if (is_busy_ && !was_busy) link_->busy_.push_back(this);
  if (was_busy && !is_busy_) std::erase(link_->busy_, this);
}

void OrderedStream::tell_link() {
  list_if_busy();
  link_->review_later();
}

Duration OrderedStream::timeout() const {
  // The mean follows a backlog too slowly.
  const Duration round_trip = std::max(slow_round_trip(), link_->path().last_round_trip());
  return std::min(round_trip + tuning::kAcknowledgementDelay * 3 / 2, kLongestTimeout) + link_->leeway() +
         backlog_ + link_->path().lateness(outgoing_.front().last_sent);
}

}  // namespace tidegate
