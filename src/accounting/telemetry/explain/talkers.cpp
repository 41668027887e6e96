#include "telemetry/explain/talkers.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "telemetry/explain/thinning.h"
#include "wire/compression.h"

namespace tidegate::telemetry {
namespace {

// A second's entries are shared evenly among the caps that were sampled, within these bounds for each.
constexpr std::size_t kEntriesPerSecond = 2048;
constexpr std::size_t kLeastEntriesPerCap = 2;
constexpr std::size_t kMostEntriesPerCap = 64;

constexpr std::size_t kEntriesPerAnswer = 64;  // For each direction, of addresses and of ceilings.

// With fewer, an address among thousands of equals would stand out by luck.
constexpr std::uint64_t kLeastSamples = 8;
constexpr std::uint64_t kSmallestShareShown = 100;  // One part in this many.

void add(Talker& sum, const Talker& more) {
  sum.forwarded += more.forwarded;
  sum.dropped += more.dropped;
  sum.samples += more.samples;
}

// Sums the entries for the same thing, and returns a list for each cap's addresses and one for its ceilings.
std::vector<std::vector<Talker>> merged_lists(std::vector<Talker> talkers) {
  const auto identity = [](const Talker& talker) {
    return std::tuple(talker.key, talker.ceiling, talker.samples == 0, talker.address);
  };
  std::ranges::sort(talkers, {}, identity);
  std::vector<std::vector<Talker>> lists;
  for (const Talker& talker : talkers) {
    Talker* last = lists.empty() ? nullptr : &lists.back().back();
    if (last == nullptr || last->key != talker.key || (last->ceiling == 0) != (talker.ceiling == 0)) {
      lists.push_back({talker});
    } else if (identity(*last) == identity(talker)) {
      add(*last, talker);
    } else {
      lists.back().push_back(talker);
    }
  }
  return lists;
}

// Returns the sum of what it cut.
Talker keep_largest(std::vector<Talker>& list, std::size_t limit) {
  std::ranges::stable_sort(list, std::greater{}, &Talker::offered);
  Talker rest;
  for (; list.size() > limit; list.pop_back()) add(rest, list.back());
  return rest;
}

std::uint64_t times(std::uint64_t bytes, double factor) { return std::llround(bytes * factor); }

}  // namespace

std::vector<Talker> condense(std::vector<Talker> talkers, std::minstd_rand& random) {
  std::erase_if(talkers, [](const Talker& talker) { return talker.offered() == 0; });
  std::vector<std::vector<Talker>> lists = merged_lists(std::move(talkers));
  std::vector<Talker> kept;
  for (std::vector<Talker>& list : lists) {
    if (list.front().ceiling != 0) {
      keep_largest(list, kMostEntriesPerCap);
    } else {
      thin(
          list, std::clamp(kEntriesPerSecond / lists.size(), kLeastEntriesPerCap, kMostEntriesPerCap),
          std::uniform_real_distribution<double>()(random),
          [](const Talker& talker) { return static_cast<double>(talker.offered()); },
          [](Talker& talker, double factor) {
            talker.forwarded = times(talker.forwarded, factor);
            talker.dropped = times(talker.dropped, factor);
            talker.samples = 1;
          });
    }
    kept.insert(kept.end(), list.begin(), list.end());
  }
  return kept;
}

std::vector<Talker> largest(std::vector<Talker> talkers) {
  std::vector<Talker> kept;
  for (std::vector<Talker>& list : merged_lists(std::move(talkers))) {
    const Talker rest = keep_largest(list, kEntriesPerAnswer);
    kept.insert(kept.end(), list.begin(), list.end());
    if (rest.samples > 0)
      kept.push_back({.key = list[0].key, .forwarded = rest.forwarded, .dropped = rest.dropped});
  }
  return kept;
}

Ranking rank(std::vector<Talker> talkers, std::uint64_t forwarded) {
  Ranking ranking;
  for (std::vector<Talker>& list : merged_lists(std::move(talkers))) {
    (list.front().ceiling != 0 ? ranking.ceilings : ranking.addresses) = std::move(list);
  }
  Talker all;
  for (const Talker& talker : ranking.addresses) add(all, talker);
  std::erase_if(ranking.addresses, [&](const Talker& talker) {
    return talker.samples < kLeastSamples || talker.offered() < all.offered() / kSmallestShareShown;
  });
  for (Talker& talker : ranking.addresses) {
    if (talker.forwarded > 0)
      talker.forwarded = times(forwarded, static_cast<double>(talker.forwarded) / all.forwarded);
  }
  keep_largest(ranking.addresses, kTalkersShown);
  keep_largest(ranking.ceilings, kTalkersShown);
  return ranking;
}

std::string pack(std::span<const Talker> talkers) {
  wire::Talkers columns;
  Key previous = 0;
  for (const Talker& talker : talkers) {
    columns.add_key_steps(talker.key - std::exchange(previous, talker.key));
    columns.add_ceilings(talker.ceiling);
    std::string& address = *columns.add_addresses();
    address.resize(address_bits(talker.address.family) / 8);
    store_address(talker.address, address.data());
    columns.add_forwarded(talker.forwarded);
    columns.add_dropped(talker.dropped);
    columns.add_samples(talker.samples);
  }
  return compress(columns.SerializeAsString());
}

std::optional<std::vector<Talker>> unpack_talkers(std::string_view packed) {
  const std::optional<std::string> plain = decompress(packed);
  wire::Talkers columns;
  if (!plain || !columns.ParseFromString(*plain)) return std::nullopt;
  const auto [fewest, most] =
      std::minmax({columns.key_steps_size(), columns.ceilings_size(), columns.addresses_size(),
                   columns.forwarded_size(), columns.dropped_size(), columns.samples_size()});
  if (fewest != most) return std::nullopt;

  std::vector<Talker> talkers;
  Key key = 0;
  for (int row = 0; row < most; ++row) {
    const std::string& address = columns.addresses(row);
    if (address.size() != 4 && address.size() != 16) return std::nullopt;
    talkers.push_back(
        {.key = key += columns.key_steps(row),
         .ceiling = columns.ceilings(row),
         .address = load_address(address.size() == 4 ? Family::kIpv4 : Family::kIpv6, address.data()),
         .forwarded = columns.forwarded(row),
         .dropped = columns.dropped(row),
         .samples = columns.samples(row)});
  }
  return talkers;
}

}  // namespace tidegate::telemetry
