#include "session/links.h"

#include <algorithm>

#include "base/prefetch.h"
#include "session/ordered_stream.h"

namespace tidegate {
namespace {

// Frames wait for those of other threads for a frame gap, and never for so long that they would be repeated.
constexpr Duration kLongestPatience = tuning::kAcknowledgementDelay / 2;

// A link is heavy for so many frame gaps after it has sent so many bytes at once.
constexpr int kHeavyGaps = 16;
constexpr std::size_t kHeavyBytes = Bundler::kMessageBytes / 4;

}  // namespace

void Link::hear(Instant now, const wire::SliceBundle& bundle, bool is_first_of_stream) {
  heard_at_ = now;
  heard_in_round_ = links_.round_;
  next_probe_ = kLongAgo;
  if (is_first_of_stream) path_.start_from(now, bundle);
  if (path_.hear(now, bundle)) links_.backlog_.count(now, path_.delay());
  is_lossy_ = path_.has_lost_lately(now);
}

void Link::note_answer(Instant now) {
  if (const std::optional<Duration> round_trip = path_.note_answer()) gap_.note_answer(now, *round_trip);
}

bool Link::has_heard_since_sending(const OrderedStream& stream) const {
  return stream.sent_ > 0 && stream.outgoing_.front().last_sent < heard_at_;
}

// An owner waits a little longer, for the busy server's next datagram, so that all can ride with the answer.
Duration Link::whole_gap() const {
  if (!is_spaced()) return 0s;
  return other_.role == Role::kServer ? frame_gap() + frame_gap() / 8 : frame_gap();
}

Duration Link::spacing() const { return is_lossy_ ? whole_gap() : tuning::leeway(frame_gap()); }

Instant Link::next_departure() const {
  links_.review_links();
  return next_departure_;
}

void Link::review_later() {
  if (!std::exchange(awaits_review_, true)) links_.unreviewed_.push_back(this);
}

void Link::review() {
  awaits_review_ = false;
  news_due_ = kNever;
  Instant acknowledgement = kNever;
  repeat_at_ = kNever;
  std::erase_if(busy_, [&](OrderedStream* stream) {
    if (stream->sent_ < OrderedStream::kWindowFrames) news_due_ = std::min(news_due_, stream->due_);
    acknowledgement = std::min(acknowledgement, stream->acknowledge_at_);
    repeat_at_ = std::min(
        repeat_at_, std::max(stream->repeat_at_, has_heard_since_sending(*stream) ? kLongAgo : next_probe_));
    stream->is_busy_ = stream->has_work();
    return !stream->is_busy_;
  });
  const Duration pause = std::max<Duration>(path_.round_trip() / (2 * tuning::kFramesPerRoundTrip),
                                            (path_.copies() - 1) * frame_gap());
  next_departure_ = std::max(std::min(news_due_, acknowledgement), departed_at_ + pause);
  if (is_spaced()) {
    const bool answers = other_.role == Role::kServer && acknowledgement <= heard_at_;
    repeat_at_ = std::max(repeat_at_, departed_at_ + spacing());
    if (!answers) next_departure_ = std::max(next_departure_, departed_at_ + spacing());
  }
  // Joint frames are handed over early, so that they can ride with those of any thread.
  const bool hands_over = links_.sends_jointly_ && next_departure_ != kNever;
  links_.wake(*this, hands_over ? kLongAgo : std::min(next_departure_, repeat_at_));
}

void Link::flush(Instant now) {
  if (links_.sends_jointly_) return hand_over(now);
  links_.bundler_.send(route_, gather(now, now), [&](wire::SliceBundle& bundle) {
    links_.address(other_, bundle);
    path_.label(now, bundle);
  });
  departed_at_ = now;
  if (is_spaced()) next_news = std::max(next_news, now + spacing());
  review();
}

void Link::hand_over(Instant now) {
  JointSender& joint = *links_.joint_;
  departed_at_ = joint.departed_at(other_.index);
  review();
  JointSender::Terms terms{.route = route_,
                           .due = std::max(now, std::min(next_departure_, repeat_at_)),
                           .patience = std::min(frame_gap(), kLongestPatience),
                           .path = &path_,
                           .answers = heard_in_round_ == links_.round_};
  terms.copies = gather(now, terms.due + terms.patience);
  links_.bundler_.hand_over([&](auto messages) { joint.add(now, other_.index, terms, messages); });
  review();
}

std::uint32_t Link::gather(Instant now, Instant leave_by) {
  for (const OrderedStream* const stream : busy_) prefetch_object(*stream);
  for (const OrderedStream* const stream : busy_) {
    if (stream->due_ != kNever) stream->prefetch_batches();
  }
  std::uint32_t least_copies = 1;
  const OrderedStream* const first = *std::ranges::min_element(busy_, {}, [&](const OrderedStream* stream) {
    return has_heard_since_sending(*stream) ? kNever : stream->repeat_at_;
  });
  const bool probes = now >= std::max(first->repeat_at_, next_probe_);
  bool has_lost = false;
  for (OrderedStream* const stream : busy_) {
    const bool is_probe = probes && stream == first;
    if (is_probe || (now >= stream->repeat_at_ && has_heard_since_sending(*stream))) {
      stream->repeat(leave_by);
      has_lost = true;
    }
    if (is_probe) next_probe_ = stream->repeat_at_;
    // A new owner's pools wait for the slowest greeting, and the path may not be known yet.
    if (stream->flush(leave_by)) least_copies = 2;
  }
  if (has_lost) gap_.note_loss(now);
  is_lossy_ |= has_lost;
  path_.choose_copies(now, may_copy(now));
  return std::max(least_copies, path_.copies());
}

// Where frames are rare, a repeat comes as soon as the next. And dozens of heavy links may themselves have
// filled the owner's network, which copies would keep full.
bool Link::may_copy(Instant now) {
  const bool is_one_of_many = gap_.longest() > 2 * tuning::kShortestFrameGap;
  if (is_lossy_ && is_one_of_many && links_.bundler_.bytes_added() > kHeavyBytes)
    heavy_until_ = now + kHeavyGaps * frame_gap();
  return !is_spaced() && now >= heavy_until_;
}

Link& Links::open(NodeId other, Duration round_trip, Duration longest_gap) {
  const auto [entry, is_new] = places_.try_emplace(other, links_.size());
  if (is_new) links_.push_back(std::make_unique<Link>(*this, other, links_.size()));
  Link& link = *links_[entry->second];
  link.gap_.set_longest(longest_gap);
  if (link.streams_ == 0) {
    link.path_ =
        joint_ == nullptr ? PathGauge(round_trip) : PathGauge(round_trip, joint_->count(other.index));
    link.gap_.start_from(round_trip);
    link.departed_at_ = link.next_probe_ = kLongAgo;
  }
  return link;
}

wire::SliceMessage& Links::post(NodeId other, NodeId route) { return posted_[{other, route}].emplace_back(); }

void Links::flush(Instant now) {
  for (auto& [way, messages] : posted_) {
    const auto& [other, route] = way;
    for (wire::SliceMessage& message : messages) bundler_.add(message);
    if (sends_jointly_) {
      bundler_.hand_over(
          [&](auto all) { joint_->add(now, other.index, {route, now, kLongestPatience}, all); });
    } else {
      bundler_.send(route, 1, [&](wire::SliceBundle& bundle) { address(other, bundle); });
    }
  }
  posted_.clear();
  while (next_deadline() <= now) links_[timers_.top().second]->flush(now);
  ++round_;
}

void Links::address(NodeId other, wire::SliceBundle& bundle) const {
  const bool is_server = self_.role == Role::kServer;
  bundle.set_server(is_server ? self_.index : other.index);
  bundle.set_owner(is_server ? other.index : self_.index);
}

void Links::review_links() const {
  for (Link* const link : unreviewed_) {
    if (link->awaits_review_) link->review();
  }
  unreviewed_.clear();
}

// Most deadlines are called off by an acknowledgement, and must wake nobody.
void Links::wake(Link& link, Instant at) {
  if (std::exchange(link.wake_at_, at) == at) return;
  if (at != kNever) timers_.emplace(at, link.place_);
  while (!timers_.empty() && links_[timers_.top().second]->wake_at_ != timers_.top().first) timers_.pop();
}

}  // namespace tidegate
