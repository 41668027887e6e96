#include "rehearsal/generator.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "scenario/scenario.h"

namespace tidegate::rehearsal {
namespace {

constexpr std::size_t kBlock = 16;

constexpr double in_ticks(double nanoseconds) {
  return nanoseconds / static_cast<double>(Generator::kTick.count());
}

// A linear congruential generator with Knuth's MMIX constants: one multiplication a draw.
struct Dice {
  std::uint64_t state = 0;

  std::size_t below(std::size_t bound) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    return (state >> 32U) * bound >> 32U;
  }
};

}  // namespace

Generator::Generator(const ServerLoad& load) : load_(load), random_(load.seed, load.server) {
  const auto count = static_cast<double>(exponentials_.size());
  for (std::size_t i = 0; i < exponentials_.size(); ++i)
    exponentials_[i] = static_cast<float>(-std::log((static_cast<double>(i) + 0.5) / count));
  const double mean = std::accumulate(exponentials_.begin(), exponentials_.end(), 0.0) / count;
  for (float& gap : exponentials_) gap = static_cast<float>(gap / mean);
  for (const Lane& lane : load.lanes) last_tick_ = std::max(last_tick_, lane.end / kTick);
  flows_.reserve(load.lanes.size());
}

Generator::Batch Generator::next(Duration now) {
  Batch batch;
  size_ = 0;
  for (const std::int64_t ended = now / kTick; tick_ < ended && size_ < kFullBatch && !done(); ++tick_) {
    if (size_ == 0) batch.due = (tick_ + 1) * kTick;
    open_started_lanes();
    play_tick();
  }
  write_headers();
  batch.packets = std::span(packets_).first(size_);
  batch.lanes = std::span(lanes_).first(size_);
  return batch;
}

void Generator::open_started_lanes() {
  while (flows_.size() < load_.lanes.size() && load_.lanes[flows_.size()].start < (tick_ + 1) * kTick) {
    const Lane& lane = load_.lanes[flows_.size()];
    const double gap = in_ticks(lane.gap_ns);
    const bool poisson = lane.poisson != 0;
    flows_.push_back({.due = in_ticks(static_cast<double>(lane.start.count())) +
                             gap * (poisson ? random_.exponential() : random_.unit()),
                      .end = in_ticks(static_cast<double>(lane.end.count())),
                      .even_gap = poisson ? 0 : gap,
                      .random_gap = poisson ? gap : 0,
                      .burst = lane.burst});
    patterns_.push_back({.header = lane.header,
                         .imix_mask = lane.header.length == scenario::kImix ? ~0U : 0,
                         .address = lane.first_address + random_.below(lane.addresses),
                         .first_address = lane.first_address,
                         .last_address = lane.first_address + lane.addresses - 1,
                         .varied_offset = static_cast<std::uint32_t>(
                             lane.varies_source != 0 ? offsetof(tidegate_packet, source)
                                                     : offsetof(tidegate_packet, destination))});
    schedule(static_cast<std::uint32_t>(flows_.size() - 1));
  }
}

void Generator::schedule(std::uint32_t lane) {
  const Flow& flow = flows_[lane];
  if (flow.due >= flow.end) return;
  const std::int64_t tick = std::min(static_cast<std::int64_t>(flow.due), tick_ + kSlots - 1);
  wheel_[static_cast<std::uint64_t>(tick) % kSlots].push_back(lane);
}

void Generator::play_tick() {
  std::vector<std::uint32_t>& waiting = wheel_[static_cast<std::uint64_t>(tick_) % kSlots];
  const auto end = static_cast<double>(tick_ + 1);
  Dice dice{random_.next()};
  for (const std::uint32_t lane : waiting) {
    Flow flow = flows_[lane];
    std::size_t packets = 0;
    for (const double until = std::min(end, flow.end); flow.due < until; packets += flow.burst)
      flow.due += flow.even_gap + flow.random_gap * exponentials_[dice.below(exponentials_.size())];
    flows_[lane].due = flow.due;
    // Whole blocks are written, so that a short run takes no branch on its length.
    if (runs_.size() < size_ + packets + kBlock) runs_.resize(2 * (size_ + packets + kBlock));
    for (std::size_t done = 0; done <= packets; done += kBlock)
      std::fill_n(&runs_[size_ + done], kBlock, lane);
    size_ += packets;
    schedule(lane);  // For a later tick, so into another list.
  }
  waiting.clear();
}

void Generator::write_headers() {
  if (packets_.size() < size_) {
    packets_.resize(size_);
    lanes_.resize(size_);
  }
  // Steps of a length that is prime to the size visit every packet once.
  std::size_t stride = size_ * 3 / 8 + 1;
  while (size_ > 0 && std::gcd(stride, size_) != 1) ++stride;
  // The compiler would load members again after each store of bytes.
  Pattern* const patterns = patterns_.data();
  const AddressBytes* const addresses = load_.addresses.data();
  tidegate_packet* packet = packets_.data();
  Dice dice{random_.next()};
  std::size_t next = 0;
  for (const std::span<const std::uint32_t> runs(runs_.data(), size_);
       std::uint32_t& lane : std::span(lanes_).first(size_)) {
    lane = runs[next];
    next += stride;
    next = std::min(next, next - runs.size());
    Pattern& pattern = patterns[lane];
    const std::uint32_t address = pattern.address;
    pattern.address = address == pattern.last_address ? pattern.first_address : address + 1;
    *packet = pattern.header;
    packet->length = pattern.header.length |
                     (pattern.imix_mask & scenario::kImixLengths[dice.below(scenario::kImixLengths.size())]);
    std::memcpy(reinterpret_cast<char*>(packet++) + pattern.varied_offset, &addresses[address],
                sizeof(AddressBytes));
  }
}

}  // namespace tidegate::rehearsal
