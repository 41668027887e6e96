#include "telemetry/explain/busiest.h"

#include <algorithm>
#include <cmath>

#include "telemetry/explain/backlog.h"
#include "telemetry/explain/thinning.h"

namespace tidegate::telemetry {
namespace {

// A cap with more than one part in this many of the region's traffic is among some server's busiest.
constexpr std::ptrdiff_t kBusiestOffered = 48;

constexpr std::size_t kMostSuspects = 128;

// Takes out the line of the packets between two groups, and counts those once.
Line take_total(std::vector<Line>& lines) {
  Line twice;
  for (const Line& line : lines) {
    if (line.key == kBetweenGroupsKey) twice = line;
  }
  std::erase_if(lines, [](const Line& line) { return serial_of(line.key) == 0; });
  Line total;
  for (const Line& line : lines) total.add(line.enforced());
  const double wait = mean_wait_millis(total);
  // Threads go on counting while they are read.
  const auto deduct = [](std::uint64_t& from, std::uint64_t bytes) { from -= std::min(from, bytes); };
  for (const auto field : {&Line::offered, &Line::forwarded, &Line::too_big, &Line::unsent})
    deduct(total.*field, twice.*field);
  for (std::size_t cause = 0; cause < kDropCauses; ++cause)
    deduct(total.dropped[cause], twice.dropped[cause]);
  total.waited_byte_millis = std::llround(wait * total.forwarded);
  return total;
}

// As the servers labelled them.
std::uint64_t suspect_bytes(const Line& line, std::uint64_t socket_bytes) {
  return line.all_dropped() - line.dropped[static_cast<std::size_t>(DropCause::kOverCap)] -
         line.over_ceiling + socket_bytes;
}

void thin_suspects(std::vector<Suspect>& suspects, double phase) {
  thin(
      suspects, kMostSuspects, phase, [](const Suspect& suspect) { return suspect.bytes; },
      [](Suspect& suspect, double factor) { suspect.bytes *= factor; });
}

void name_suspects(const std::vector<Line>& lines, double phase, wire::Answer::Busiest& answer) {
  std::vector<Suspect> suspects;
  for (const Line& line : lines) {
    const std::uint64_t bytes = suspect_bytes(line.enforced(), socket_bytes_of(line, answer.socket_loss()));
    if (bytes > 0) suspects.push_back({line.key, static_cast<double>(bytes)});
  }
  thin_suspects(suspects, phase);
  for (const Suspect& suspect : suspects) {
    answer.add_suspect_keys(suspect.key);
    answer.add_suspect_bytes(std::llround(suspect.bytes));
  }
}

void describe_socket(Second second, const std::vector<wire::Spell>& spells, wire::Answer::Busiest& answer) {
  for (const wire::Spell& spell : spells) {
    if (spell.from() > second) break;
    if (spell.until() <= second + 1 - kOverflowMemory) continue;
    answer.set_socket_dropped_packets(answer.socket_dropped_packets() + spell.socket_dropped_packets());
  }
  const std::optional<double> loss = socket_loss_in(second, spells);
  answer.set_recorded(loss.has_value());
  answer.set_socket_loss(loss.value_or(0));
}

std::vector<Key> most_offered(const CapSums& sums, std::size_t limit) {
  std::vector<Key> keys;
  for (const auto& [key, sum] : sums) {
    if (key != 0) keys.push_back(key);
  }
  std::ranges::stable_sort(keys, std::greater{}, [&](Key key) {
    return sums.at(key).line.offered + sums.at(key).line.refused_elsewhere;
  });
  keys.resize(std::min(keys.size(), limit));
  return keys;
}

double bytes_below_cap(const CapSum& sum) {
  Line line = sum.with_ceilings_judged().enforced();
  if (sum.line.shadow) line.cap = kUnlimited;  // A cap that is not enforced has room for everything.
  return static_cast<double>(attribute(line, sum.socket_bytes, false).dropped_below_cap());
}

// The suspects stand for all caps like them. Any other cap counts for itself alone.
double estimate_below_cap(CapSums labelled, const CapSums& excused, const std::vector<Suspect>& suspects) {
  const auto suspected = [&](Key key) {
    return suspect_bytes(labelled[key].line.enforced(), labelled[key].socket_bytes);
  };
  double examined = 0;
  double below = 0;
  for (const auto& [key, bytes] : suspects) {
    if (suspected(key) == 0) continue;
    examined += bytes;
    below += bytes * bytes_below_cap(excused.at(key)) / suspected(key);
  }
  double total = (examined > 0 ? below / examined : 1) * suspected(0);
  for (const auto& [key, sum] : excused) total += key != 0 && suspected(key) == 0 ? bytes_below_cap(sum) : 0;
  return total;
}

}  // namespace

wire::Answer answer_busiest(const wire::Question::Busiest& question, std::vector<Line> lines,
                            std::vector<Line> ceilings, const std::vector<wire::Spell>& spells,
                            double phase) {
  wire::Answer answer;
  wire::Answer::Busiest& busiest = *answer.mutable_busiest();
  describe_socket(question.second(), spells, busiest);
  const Line total = take_total(lines);
  if (question.keys().empty()) {
    name_suspects(lines, phase, busiest);
    const auto end = lines.begin() + std::min(std::ssize(lines), kBusiestOffered);
    std::ranges::nth_element(lines, end, std::greater{}, &Line::offered);
    lines.erase(end, lines.end());
    for (Line& line : lines) line = {.key = line.key, .offered = line.offered + line.refused_elsewhere};
  } else {
    const absl::flat_hash_set<Key> wanted(question.keys().begin(), question.keys().end());
    const auto is_unwanted = [&](const Line& line) { return !wanted.contains(line.key); };
    std::erase_if(lines, is_unwanted);
    std::erase_if(ceilings, is_unwanted);
    if (!ceilings.empty()) busiest.set_ceilings(pack(ceilings));
  }
  lines.push_back(total);
  std::ranges::sort(lines, {}, &Line::key);
  busiest.set_lines(pack(lines));
  return answer;
}

CapSums sums_of(const Answers& answers) {
  CapSums sums;
  for (const auto& [server, heard] : answers) {
    for (const Line& line : unpack(heard.answer.busiest().lines()).value_or(std::vector<Line>{})) {
      sums[line.key].add(line, heard.answer.busiest().socket_loss());
    }
    for (const Line& line : unpack(heard.answer.busiest().ceilings()).value_or(std::vector<Line>{}))
      sums[line.key].ceilings.push_back(line);
  }
  return sums;
}

std::vector<Suspect> choose_suspects(const Answers& first_round, double phase) {
  std::map<Key, double> bytes;
  for (const auto& [server, heard] : first_round) {
    const wire::Answer::Busiest& answer = heard.answer.busiest();
    for (int row = 0; row < std::min(answer.suspect_keys_size(), answer.suspect_bytes_size()); ++row) {
      if (answer.suspect_bytes(row) > 0) bytes[answer.suspect_keys(row)] += answer.suspect_bytes(row);
    }
  }
  std::vector<Suspect> suspects;
  suspects.reserve(bytes.size());
  for (const auto& [key, sum] : bytes) suspects.push_back({key, sum});
  thin_suspects(suspects, phase);
  return suspects;
}

std::vector<Key> likeliest_keys(const Answers& first_round, const std::vector<Suspect>& suspects) {
  std::vector<Key> keys = most_offered(sums_of(first_round), 2 * kBusiestShown);
  for (const Suspect& suspect : suspects) keys.push_back(suspect.key);
  return keys;
}

Busiest rank_busiest(Second second, const Answers& second_round, const CapSums& excused,
                     const std::vector<Suspect>& suspects) {
  CapSums sums = sums_of(second_round);
  Busiest busiest{.second = second, .total = sums[0].line, .socket_bytes = sums[0].socket_bytes};
  busiest.dropped_below_cap = std::llround(estimate_below_cap(sums, excused, suspects));
  for (const auto& [server, heard] : second_round) {
    const wire::Answer::Busiest& answer = heard.answer.busiest();
    const std::vector<Line> lines = unpack(answer.lines()).value_or(std::vector<Line>{});
    const Line total = lines.empty() ? Line{} : lines.front();
    const std::uint64_t socket_bytes = socket_bytes_of(total, answer.socket_loss());
    busiest.servers[server.index] = {.counted = answer.recorded(),
                                     .socket_dropped_packets = answer.socket_dropped_packets(),
                                     .offered = total.offered + socket_bytes,
                                     .forwarded = total.forwarded,
                                     .dropped = total.all_dropped() + socket_bytes};
  }
  for (const Key key : most_offered(sums, kBusiestShown)) {
    const CapSum& sum = excused.at(key);
    busiest.caps.push_back({.key = key,
                            .cap = sum.line.cap,
                            .shadow = sum.line.shadow,
                            .servers = sum.servers,
                            .traffic = sum.traffic()});
  }
  return busiest;
}

}  // namespace tidegate::telemetry
