#include "rehearsal/lanes.h"

#include <algorithm>
#include <cstring>
#include <span>

#include "scenario/scenario.h"

namespace tidegate::rehearsal {
namespace {

struct Header {
  std::uint64_t seed = 0;
  std::uint32_t lanes = 0;
  std::uint32_t addresses = 0;
  std::uint64_t server = 0;
};

template <typename Item>
void append(std::string& bytes, std::span<const Item> items) {
  bytes.append(reinterpret_cast<const char*>(items.data()), items.size_bytes());
}

template <typename Item>
bool take(std::string_view& bytes, std::size_t count, std::vector<Item>& items) {
  if (bytes.size() / sizeof(Item) < count) return false;
  items.resize(count);
  std::copy_n(bytes.data(), count * sizeof(Item), reinterpret_cast<char*>(items.data()));
  bytes.remove_prefix(count * sizeof(Item));
  return true;
}

bool is_playable(const Lane& lane, std::size_t addresses) {
  return lane.start >= 0s && lane.start <= lane.end && lane.end <= scenario::kLongestRun &&
         lane.gap_ns >= 0.1 && lane.step_us > 0 && lane.burst > 0 &&
         lane.header.length <= scenario::kLargestPacket && lane.addresses > 0 &&
         std::size_t{lane.first_address} + lane.addresses <= addresses;
}

}  // namespace

std::size_t ServerLoad::steps() const {
  std::size_t total = 0;
  for (const Lane& lane : lanes) total += 2 + (lane.end - lane.start) / micros(lane.step_us);
  return total;
}

ServerLoad part_of(const ServerLoad& load, std::uint32_t worker, std::uint32_t workers) {
  constexpr double kHeavyGapNs = 10'000;
  ServerLoad part{.seed = load.seed + worker, .server = load.server, .addresses = load.addresses};
  for (std::size_t i = 0; i < load.lanes.size(); ++i) {
    const bool heavy = load.lanes[i].gap_ns < kHeavyGapNs * load.lanes[i].burst;
    if (heavy || i % workers == worker) part.lanes.push_back(load.lanes[i]);
    if (heavy) part.lanes.back().gap_ns *= workers;
  }
  return part;
}

std::string encode(const ServerLoad& load) {
  const Header header{load.seed, static_cast<std::uint32_t>(load.lanes.size()),
                      static_cast<std::uint32_t>(load.addresses.size()), load.server};
  std::string bytes;
  append(bytes, std::span(&header, 1));
  append(bytes, std::span(load.lanes));
  append(bytes, std::span(load.addresses));
  return bytes;
}

absl::StatusOr<ServerLoad> decode(std::string_view bytes) {
  std::vector<Header> header;
  ServerLoad load;
  const auto playable = [&](const Lane& lane) { return is_playable(lane, load.addresses.size()); };
  if (!take(bytes, 1, header) || !take(bytes, header[0].lanes, load.lanes) ||
      !take(bytes, header[0].addresses, load.addresses) || !bytes.empty() ||
      !std::ranges::all_of(load.lanes, playable) || !std::ranges::is_sorted(load.lanes, {}, &Lane::start)) {
    return absl::InvalidArgumentError("a server's load is damaged, or comes from another version");
  }
  load.seed = header[0].seed;
  load.server = static_cast<std::uint16_t>(header[0].server);
  return load;
}

}  // namespace tidegate::rehearsal
