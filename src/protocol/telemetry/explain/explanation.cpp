#include "telemetry/explain/explanation.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "telemetry/explain/backlog.h"
#include "telemetry/explain/bursts.h"
#include "telemetry/explain/ceilings.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {
namespace {

// Servers end their seconds a few milliseconds apart, and more when they are busy.
constexpr double kSamplingError = 0.03;

constexpr std::size_t kOtherGroupsShown = 10;

// What the servers and the owner said of one cap in one second.
struct Evidence : Pooled {
  std::uint64_t socket_bytes = 0;
  std::vector<std::uint16_t> stranded_on;
  std::map<Serial, Pooled> ceilings;
  bool has_all_servers = true;
  bool has_all_ceilings = true;
  std::map<Serial, std::uint64_t> refusals;  // By the other group.
};
using Timeline = std::vector<Evidence>;

std::uint64_t minus(std::uint64_t from, std::uint64_t amount) { return from - std::min(from, amount); }
std::uint64_t cap_bytes(const Line& line) { return line.cap.bits_per_second / 8; }

Second second_of(const Line& line) { return static_cast<Second>(line.key / 2); }

std::span<const Line> lines_in(const std::vector<Line>& lines, Span span) {
  const auto first = std::ranges::lower_bound(lines, span.from, {}, second_of);
  return {first, std::ranges::lower_bound(first, lines.end(), span.until, {}, second_of)};
}

const wire::Spell* spell_at(const wire::Answer::Detail& detail, Second second) {
  const auto spell = std::ranges::upper_bound(detail.spells(), second, {}, &wire::Spell::until);
  return spell != detail.spells().end() && spell->from() <= second ? &*spell : nullptr;
}

LeaseState lease_state_in(const wire::Spell& spell) {
  return static_cast<LeaseState>(
      std::min(spell.lease_state(), static_cast<std::uint32_t>(LeaseState::kStopped)));
}

// The kernel does not say whose packets it dropped, so a cap is taken to have had the same part in them as in
// the packets that were read. Those come from a whole run of overflowing seconds and its backlog, since a
// server that stalled reads nothing until then. Returns the packets of the runs that the cap had a part in.
std::uint64_t add_socket_drops(const wire::Answer::Detail& detail, const std::vector<Line>& lines, Span span,
                               Timeline& timeline) {
  const auto overflowed = [](const wire::Spell& spell) { return spell.socket_dropped_packets() > 0; };
  const auto end = detail.spells().end();
  std::uint64_t packets = 0;
  for (auto first = detail.spells().begin(); (first = std::find_if(first, end, overflowed)) != end;) {
    const auto after = std::find_if_not(first, end, overflowed);
    const Span reading{first->from(), std::prev(after)->until() + kBacklogSeconds};
    std::uint64_t received = 0;
    for (auto spell = first; spell != end && spell->from() < reading.until; ++spell) {
      received += spell->received_packets();
    }
    Line read;
    for (const Line& line : lines_in(lines, reading)) read.add(line);
    read.offered += read.refused_elsewhere;
    for (; first != after; ++first) {
      if (read.offered == 0 || received == 0 || !span.contains(first->from())) continue;
      Evidence& evidence = timeline[first->from() - span.from];
      evidence.sum.add({.cap = read.cap});
      evidence.socket_bytes +=
          first->socket_dropped_packets() * (static_cast<double>(read.offered) / received);
      packets += first->socket_dropped_packets();
    }
  }
  return packets;
}

std::vector<Line> recorded_lines(const wire::Answer::Detail& detail, const std::string& packed,
                                 Direction direction) {
  std::vector<Line> lines = unpack(packed).value_or(std::vector<Line>{});
  std::erase_if(lines, [&](const Line& line) {
    return direction_in(line.key) != direction || spell_at(detail, second_of(line)) == nullptr;
  });
  return lines;
}

void add_ceilings(const wire::Answer::Detail& detail, Direction direction, std::size_t most_lines, Span span,
                  Timeline& timeline) {
  std::map<Serial, std::vector<Line>> histories;
  std::map<Second, std::size_t> lines;
  for (const Line& line : recorded_lines(detail, detail.ceilings(), direction)) {
    histories[line.ceiling].push_back(line);
    if (++lines[second_of(line)] == most_lines && span.contains(second_of(line)))
      timeline[second_of(line) - span.from].has_all_ceilings = false;
  }
  for (auto& [ceiling, history] : histories) {
    history = spread_backlogs(detail, std::move(history));
    for (const Line& line : lines_in(history, span))
      timeline[second_of(line) - span.from].ceilings[ceiling].merge(line);
  }
}

void add_server(std::uint16_t server, const wire::Answer::Detail& detail, Direction direction, Span span,
                Timeline& timeline, std::vector<Carrier>& carriers) {
  std::vector<Line> all = recorded_lines(detail, detail.lines(), direction);
  const std::uint64_t socket_dropped_packets = add_socket_drops(detail, all, span, timeline);
  all = spread_backlogs(detail, std::move(all));
  const std::span<const Line> lines = lines_in(all, span);
  if (lines.empty() && socket_dropped_packets == 0) return;

  // By the end of the second that traffic left in, the slice has followed it.
  const bool left = lines.size() > 1 && second_of(lines.back()) + 1 < span.until;
  const Line& last = lines.empty() ? all.front() : lines[lines.size() - (left ? 2 : 1)];
  const auto beyond = std::ranges::lower_bound(detail.spells(), span.until, {}, &wire::Spell::from);
  Carrier carrier{.server = server,
                  .last_second = second_of(last),
                  .last = last,
                  .lease_state = lease_state_in(*std::prev(beyond)),
                  .socket_dropped_packets = socket_dropped_packets};
  for (const Line& line : lines) {
    Evidence& evidence = timeline[second_of(line) - span.from];
    evidence.merge(line);
    if (line.other_group != 0) evidence.refusals[line.other_group] += line.refused_elsewhere;
    carrier.sum.add(line);
    carrier.peak_offered = std::max(carrier.peak_offered, line.offered + line.refused_elsewhere);
    carrier.seconds_without_lease +=
        lease_state_in(*spell_at(detail, second_of(line))) == LeaseState::kLeased ? 0 : 1;
  }
  carriers.push_back(carrier);
}

void add_strandings(const wire::Answer::Detail& detail, Direction direction, Span span, Timeline& timeline) {
  for (const wire::Stranding& stranding : detail.strandings()) {
    if (direction_in(stranding.key()) != direction || !span.contains(stranding.second())) continue;
    timeline[stranding.second() - span.from].stranded_on.push_back(stranding.server());
  }
}

// A server that knows a group to be over its cap blames every drop on that, even while the slices leave part
// of the cap unused. That shows only in the middle of three such seconds, since one that the traffic starts
// or ends in is rightly not full. Without every server's lines, only the slices that were seen can be judged.
std::uint64_t unused_under_overload(const Timeline& timeline, std::size_t index, bool complete) {
  if (index == 0 || index + 1 == timeline.size()) return 0;
  const Line& sum = timeline[index].sum;
  for (const Evidence& each : std::span(timeline).subspan(index - 1, 3)) {
    if (each.sum.cap != sum.cap || minus(each.sum.offered, each.sum.over_ceiling) <= cap_bytes(sum)) return 0;
  }
  const double seen = complete ? 1 : std::min(1.0, sum.slice_ppm / 1e6);
  const double unused = seen * cap_bytes(sum) - sum.passed();
  return unused > kSamplingError * cap_bytes(sum) ? static_cast<std::uint64_t>(unused) : 0;
}

// Relabels what servers blamed on a cap or ceiling that no second reached, and returns each ceiling's part.
// `around` reaches kSecondsAround further than `timeline` on either side.
std::map<Serial, std::uint64_t> excuse_bursts(const Timeline& around, Timeline& timeline) {
  std::map<Serial, std::uint64_t> excused;
  constexpr auto kOverCap = static_cast<std::size_t>(DropCause::kOverCap);
  constexpr auto kBurst = static_cast<std::size_t>(DropCause::kBurst);
  for (std::size_t index = 0; index < timeline.size(); ++index) {
    Evidence& evidence = timeline[index];
    const auto seconds = std::span(around).subspan(index, Surroundings{}.size());
    if (!evidence.stranded_on.empty() || !std::ranges::all_of(seconds, &Evidence::has_all_servers)) continue;
    Surroundings lines;
    std::ranges::transform(seconds, lines.begin(), [](const Evidence& each) {
      Pooled second{each.sum, each.profile};
      second.sum.offered += each.socket_bytes;
      second.profile.spread(each.socket_bytes, 0);
      return second;
    });
    if (stayed_under_cap(lines))
      evidence.sum.dropped[kBurst] += std::exchange(evidence.sum.dropped[kOverCap], 0);

    if (!std::ranges::all_of(seconds, &Evidence::has_all_ceilings)) continue;
    for (const auto& [ceiling, pooled] : evidence.ceilings) {
      std::ranges::transform(seconds, lines.begin(), [ceiling](const Evidence& each) {
        return each.ceilings.contains(ceiling) ? each.ceilings.at(ceiling) : Pooled{};
      });
      if (!stayed_under_cap(lines)) continue;
      const std::uint64_t bytes = std::min(pooled.sum.dropped[kOverCap], evidence.sum.over_ceiling);
      evidence.sum.over_ceiling -= bytes;
      evidence.sum.dropped[kBurst] += bytes;
      excused[ceiling] += bytes;
    }
  }
  return excused;
}

// Corrects the drops of the group, and those of its ceilings among the `talkers`, by each ceiling's room.
void judge_ceilings(Timeline& timeline, Direction direction, std::map<Serial, std::uint64_t> excused,
                    std::vector<Talker>& talkers) {
  std::map<Serial, std::uint64_t> blamed;
  for (Evidence& evidence : timeline) {
    for (const auto& [ceiling, pooled] : evidence.ceilings) {
      blamed[ceiling] += blame_ceiling(pooled.sum, evidence.sum);
      if (!evidence.stranded_on.empty()) excused[ceiling] += excuse_ceiling(pooled.sum, evidence.sum);
    }
  }
  const auto is_ceiling = [](const Talker& talker) { return talker.ceiling != 0; };
  for (const Talker& talker : talkers) {
    if (is_ceiling(talker)) blamed[talker.ceiling] += talker.dropped;
  }
  std::erase_if(talkers, is_ceiling);
  for (const auto& [ceiling, bytes] : blamed) {
    if (const std::uint64_t dropped = minus(bytes, excused[ceiling]); dropped > 0)
      talkers.push_back({.key = key_of(0, direction), .ceiling = ceiling, .dropped = dropped});
  }
}

std::vector<NamedGroup> other_groups_in(const Timeline& timeline) {
  std::map<Serial, std::uint64_t> bytes;
  for (const Evidence& evidence : timeline) {
    for (const auto& [serial, refused] : evidence.refusals) bytes[serial] += refused;
  }
  std::vector<NamedGroup> groups;
  groups.reserve(bytes.size());
  for (const auto& [serial, refused] : bytes) groups.push_back({.serial = serial});
  std::ranges::stable_sort(groups, std::greater{},
                           [&](const NamedGroup& group) { return bytes.at(group.serial); });
  groups.resize(std::min(groups.size(), kOtherGroupsShown));
  return groups;
}

void conclude(const Timeline& timeline, bool complete, ExplainedDirection& direction) {
  for (std::size_t index = 0; index < timeline.size(); ++index) {
    const Evidence& evidence = timeline[index];
    Traffic traffic = attribute(evidence.sum, evidence.socket_bytes, !evidence.stranded_on.empty());
    const std::uint64_t unused = unused_under_overload(timeline, index, complete);
    const std::uint64_t lagged =
        std::min(minus(unused, traffic.dropped_below_cap()), traffic.dropped_by(Cause::kOverCap));
    traffic.dropped_by(Cause::kOverCap) -= lagged;
    traffic.dropped_by(Cause::kSliceLag) += lagged;

    direction.seconds.push_back({traffic, evidence.sum.cap, evidence.sum.shadow});
    direction.total.add(traffic);
    if (traffic.dropped_by(Cause::kStrandedShare) > 0) {
      direction.stranded_on.insert(evidence.stranded_on.begin(), evidence.stranded_on.end());
    }
  }
}

// Nothing is missing from before a server existed. The book knows when that was, even if the server has since
// lost its disk.
Second began(NodeId server, Span span, const Answers& answers, const ServerAccounts& accounts) {
  const auto account = accounts.find(server.index);
  const auto heard = answers.find(server);
  if (heard == answers.end()) return account == accounts.end() ? span.from : account->second.began;
  const auto& spells = heard->second.answer.detail().spells();
  const Second recorded = spells.empty() ? span.until : spells[0].from();
  return account != accounts.end() && account->second.until != 0 ? std::min(account->second.began, recorded)
                                                                 : recorded;
}

// Collects the blanks, and the seconds whose totals they make too low.
struct Blanks {
  std::vector<Blank> list;
  std::vector<Span> lacking;

  void add(NodeId node, Blank::Kind kind, Span span) {
    if (span.length() <= 0) return;
    if (list.empty() || list.back().node != node || list.back().kind != kind) list.push_back({node, kind});
    list.back().seconds += span.length();
    if (node.role == Role::kServer && kind != Blank::Kind::kAveraged) lacking.push_back(span);
  }
};

void note_blanks(NodeId server, Span owed, const wire::Answer::Detail& detail, Blanks& blanks) {
  Second reached = owed.from;
  for (const wire::Spell& spell : detail.spells()) {
    if (is_out_of_service(spell) && spell.received_packets() > 0) continue;
    blanks.add(server, Blank::Kind::kNotRecorded, {reached, std::min(spell.from(), owed.until)});
    reached = std::max(reached, spell.until());
  }
  blanks.add(server, Blank::Kind::kNotRecorded, {reached, owed.until});
  for (const wire::Spell& spell : detail.spells()) {
    const Span averaged{std::max(spell.from(), owed.from), std::min(spell.until(), owed.until)};
    if (spell.averaged()) blanks.add(server, Blank::Kind::kAveraged, averaged);
  }
}

// Lists the blanks, and returns the first second that any server existed in.
Second find_blanks(Span span, const std::vector<NodeId>& asked, const Answers& answers,
                   const ServerAccounts& accounts, Blanks& blanks) {
  Second earliest = span.until;
  for (const NodeId node : asked) {
    Span owed = span;
    if (node.role == Role::kServer) {
      owed.from = std::clamp(began(node, span, answers, accounts), span.from, span.until);
      earliest = std::min(earliest, owed.from);
    }
    if (const auto heard = answers.find(node); heard == answers.end()) {
      blanks.add(node, Blank::Kind::kNoAnswer, owed);
    } else if (node.role == Role::kServer) {
      note_blanks(node, owed, heard->second.answer.detail(), blanks);
    }
  }
  for (const auto& [server, account] : accounts) {
    const Span served{std::max(span.from, account.began), std::min(span.until, account.served_until())};
    if (served.length() <= 0 || std::ranges::count(asked, server_id(server)) > 0) continue;
    blanks.add(server_id(server), Blank::Kind::kRemoved, served);
    earliest = std::min(earliest, served.from);
  }
  return earliest;
}

// The bytes of a full socket may be counted as over the cap, where nothing else shows that they are a guess.
void note_estimates(const Answers& answers, Explanation& explanation) {
  std::set<std::uint16_t> servers;
  for (const ExplainedDirection& direction : explanation.directions) {
    for (const Carrier& carrier : direction.carriers) {
      if (carrier.socket_dropped_packets > 0) servers.insert(carrier.server);
    }
  }
  for (const std::uint16_t server : servers) {
    const auto overflowed = [&](const wire::Spell& spell) {
      return spell.socket_dropped_packets() > 0 && explanation.span.contains(spell.from());
    };
    const auto& spells = answers.at(server_id(server)).answer.detail().spells();
    explanation.blanks.push_back(
        {server_id(server), Blank::Kind::kEstimated, std::ranges::count_if(spells, overflowed)});
  }
}

std::vector<Talker> talkers_in(const Answers& answers, Direction direction) {
  std::vector<Talker> talkers;
  for (const auto& [node, heard] : answers) {
    std::ranges::copy_if(unpack_talkers(heard.answer.detail().talkers()).value_or(std::vector<Talker>{}),
                         std::back_inserter(talkers),
                         [&](const Talker& talker) { return direction_in(talker.key) == direction; });
  }
  for (Talker& talker : talkers) talker.key = key_of(0, direction);  // All are of one group.
  return talkers;
}

Timeline timeline_of(Span span, const Answers& answers, Direction direction, std::size_t most_ceilings,
                     std::vector<Carrier>& carriers) {
  Timeline timeline(span.length());
  for (const auto& [node, heard] : answers) {
    if (node.role == Role::kServer) {
      add_server(node.index, heard.answer.detail(), direction, span, timeline, carriers);
      add_ceilings(heard.answer.detail(), direction, most_ceilings, span, timeline);
    } else {
      add_strandings(heard.answer.detail(), direction, span, timeline);
    }
  }
  return timeline;
}

}  // namespace

std::string_view to_string(Cause cause) {
  constexpr std::array<std::string_view, kCauses.size()> kNames = {
      "over_cap", "over_ceiling", "other_cap",   "slice_lag", "stranded_share",
      "no_lease", "burst",        "full_socket", "too_big",   "not_sent"};
  return kNames[static_cast<std::size_t>(cause)];
}

std::string_view to_string(Blank::Kind kind) {
  constexpr std::array<std::string_view, 5> kNames = {"no_answer", "not_recorded", "removed", "averaged",
                                                      "estimated"};
  return kNames[static_cast<std::size_t>(kind)];
}

Cause cause_of(DropCause cause) {
  switch (cause) {
    case DropCause::kOverCap:
      return Cause::kOverCap;
    case DropCause::kSliceLag:
      return Cause::kSliceLag;
    case DropCause::kBurst:
      return Cause::kBurst;
    case DropCause::kNoLease:
      break;
  }
  return Cause::kNoLease;
}

std::uint64_t Traffic::all_dropped() const { return std::reduce(dropped.begin(), dropped.end()); }

Traffic Traffic::below_cap() const {
  Traffic below = *this;
  for (const Cause cause : kCauses) below.dropped_by(cause) = is_below_cap(cause) ? dropped_by(cause) : 0;
  return below;
}

std::optional<Cause> Traffic::main_cause() const {
  if (all_dropped() == 0) return std::nullopt;
  return kCauses[std::ranges::max_element(dropped) - dropped.begin()];
}

void Traffic::add(const Traffic& other) {
  offered += other.offered;
  forwarded += other.forwarded;
  for (const Cause cause : kCauses) dropped_by(cause) += other.dropped_by(cause);
  marked += other.marked;
  waited_byte_millis += other.waited_byte_millis;
  longest_wait_micros = std::max(longest_wait_micros, other.longest_wait_micros);
}

Traffic attribute(const Line& sum, std::uint64_t socket_bytes, bool stranded) {
  Traffic labelled;
  for (std::size_t cause = 0; cause < kDropCauses; ++cause) {
    labelled.dropped_by(cause_of(static_cast<DropCause>(cause))) = sum.dropped[cause];
  }
  labelled.dropped_by(Cause::kFullSocket) = socket_bytes;
  if (stranded) {
    labelled.dropped_by(Cause::kStrandedShare) = std::exchange(labelled.dropped_by(Cause::kSliceLag), 0) +
                                                 std::exchange(labelled.dropped_by(Cause::kOverCap), 0);
  }

  std::uint64_t room = minus(cap_bytes(sum), sum.passed());
  Traffic traffic{.offered = sum.offered + sum.refused_elsewhere + socket_bytes,
                  .forwarded = sum.forwarded,
                  .marked = sum.marked,
                  .waited_byte_millis = sum.waited_byte_millis,
                  .longest_wait_micros = sum.longest_wait_micros};
  for (const Cause cause :
       {Cause::kNoLease, Cause::kFullSocket, Cause::kStrandedShare, Cause::kSliceLag, Cause::kBurst}) {
    // No cap would have refused what a shadow group really lost.
    const bool escapes_cap = sum.shadow && hits_shadow(cause);
    traffic.dropped_by(cause) =
        std::min(escapes_cap ? labelled.all_dropped() : room, labelled.dropped_by(cause));
    room = minus(room, traffic.dropped_by(cause));
  }
  traffic.dropped_by(Cause::kOverCap) = labelled.all_dropped() - traffic.all_dropped();
  traffic.dropped_by(Cause::kOverCeiling) = sum.over_ceiling;
  traffic.dropped_by(Cause::kOtherCap) = sum.refused_elsewhere;
  traffic.dropped_by(Cause::kNotSent) = sum.unsent;
  traffic.dropped_by(Cause::kTooBig) = sum.too_big;  // No cap would have let these through.
  return traffic;
}

Explanation explain(Span span, const std::vector<NodeId>& asked, const Answers& answers,
                    const ServerAccounts& accounts) {
  Explanation explanation;
  Blanks blanks;
  explanation.span = {find_blanks(span, asked, answers, accounts, blanks), span.until};
  explanation.blanks = std::move(blanks.list);
  explanation.lacking.resize(explanation.span.length());
  for (const Span lacking : blanks.lacking) {
    std::fill_n(explanation.lacking.begin() + (lacking.from - explanation.span.from), lacking.length(), true);
  }

  const bool complete = std::ranges::none_of(
      explanation.blanks, [](const Blank& blank) { return blank.node.role == Role::kServer; });
  // The seconds after the span may be yet to come, and count for as much as is known of them.
  const Span wide = with_seconds_around(explanation.span);
  Blanks so_far;
  find_blanks({wide.from, span.until}, asked, answers, accounts, so_far);
  for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
    ExplainedDirection& explained = explanation.directions[static_cast<std::size_t>(direction)];
    Timeline timeline =
        timeline_of(explanation.span, answers, direction, ceilings_in_answer(span), explained.carriers);
    std::vector<Carrier> unused;
    Timeline around = timeline_of(wide, answers, direction, ceilings_in_answer(span), unused);
    for (const Span lacking : so_far.lacking) {
      for (Second second = lacking.from; second < lacking.until; ++second)
        around[second - wide.from].has_all_servers = false;
    }
    std::vector<Talker> talkers = talkers_in(answers, direction);
    judge_ceilings(timeline, direction, excuse_bursts(around, timeline), talkers);
    conclude(timeline, complete, explained);
    explained.talkers = rank(std::move(talkers), explained.total.forwarded);
    explained.other_groups = other_groups_in(timeline);
  }
  note_estimates(answers, explanation);
  return explanation;
}

}  // namespace tidegate::telemetry
