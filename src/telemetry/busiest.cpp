#include "telemetry/busiest.h"

#include <algorithm>
#include <map>

namespace tidegate::telemetry {
namespace {

struct Sum {
  Key key = 0;
  Line line;
  std::size_t servers = 0;
};

// Sums the servers' lines for each key but 0, most offered first.
std::vector<Sum> ranked_sums(const Answers& answers, std::size_t limit, Line& total) {
  std::map<Key, Sum> by_key;
  for (const auto& [server, heard] : answers) {
    for (const Line& line : unpack(heard.answer.busiest().lines()).value_or(std::vector<Line>{})) {
      if (line.key == 0) {
        total.add(line);
        continue;
      }
      Sum& sum = by_key[line.key];
      sum.key = line.key;
      sum.line.add(line);
      ++sum.servers;
    }
  }
  std::vector<Sum> sums;
  sums.reserve(by_key.size());
  for (const auto& [key, sum] : by_key) sums.push_back(sum);
  std::ranges::stable_sort(sums, std::greater{}, [](const Sum& sum) { return sum.line.offered; });
  sums.resize(std::min(sums.size(), limit));
  return sums;
}

}  // namespace

std::vector<Key> likeliest_keys(const Answers& first_round) {
  Line total;
  std::vector<Key> keys;
  for (const Sum& sum : ranked_sums(first_round, 2 * kBusiestShown, total)) keys.push_back(sum.key);
  return keys;
}

Busiest rank_busiest(Second second, const Answers& second_round) {
  Busiest busiest{.second = second, .servers_heard = second_round.size()};
  for (const Sum& sum : ranked_sums(second_round, kBusiestShown, busiest.total)) {
    busiest.caps.push_back({.key = sum.key,
                            .cap = sum.line.cap,
                            .shadow = sum.line.shadow,
                            .servers = sum.servers,
                            .traffic = attribute(sum.line, 0, false)});
  }
  return busiest;
}

}  // namespace tidegate::telemetry
