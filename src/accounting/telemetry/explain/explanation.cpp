#include "telemetry/explain/explanation.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "telemetry/explain/backlog.h"
#include "telemetry/explain/blame.h"
#include "telemetry/explain/ceilings.h"
#include "telemetry/explain/server_log.h"
#include "telemetry/explain/stranding_log.h"

namespace tidegate::telemetry {
namespace {

constexpr std::size_t kOtherGroupsShown = 10;

// What the servers and the owner said of one cap in one second.
struct Evidence : CapSecond {
  std::vector<std::uint16_t> stranded_on;
  std::map<Serial, std::uint64_t> stalled_at_ceilings;  // Drops of a backlog that were blamed on each.
  std::map<Serial, std::uint64_t> refusals;             // By the other group.
};
using Timeline = std::vector<Evidence>;

Second second_of(const Line& line) { return static_cast<Second>(line.key / 2); }

auto seconds_in(const ServerHistory& history, Span span) {
  return std::ranges::subrange(history.seconds.lower_bound(span.from),
                               history.seconds.lower_bound(span.until));
}

const wire::Spell* spell_at(const wire::Answer::Detail& detail, Second second) {
  const auto spell = std::ranges::upper_bound(detail.spells(), second, {}, &wire::Spell::until);
  return spell != detail.spells().end() && spell->from() <= second ? &*spell : nullptr;
}

LeaseState lease_state_in(const wire::Spell& spell) {
  return static_cast<LeaseState>(
      std::min(spell.lease_state(), static_cast<std::uint32_t>(LeaseState::kUnvouched)));
}

// The kernel does not say whose packets it dropped, so a cap is taken to have had the same part in them as in
// the packets that were read. Those come from a whole run of overflowing seconds and its backlog, since a
// server that stalled reads nothing until then. Returns the packets that were lost within `span` in the runs
// that the cap had a part in.
std::uint64_t add_socket_drops(const wire::Answer::Detail& detail, Span span, ServerHistory& history) {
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
    const auto seconds = seconds_in(history, reading);
    for (const auto& [at, second] : seconds) read.add(second.line);
    read.offered += read.refused_elsewhere;
    for (; first != after; ++first) {
      if (read.offered == 0 || received == 0) continue;
      const Key key = key_of(first->from(), direction_in(seconds.front().second.line.key));
      const ServerSecond empty{{.key = key, .cap = read.cap, .shadow = read.shadow}};
      history.seconds.try_emplace(first->from(), empty).first->second.socket_bytes =
          first->socket_dropped_packets() * (static_cast<double>(read.offered) / received);
      if (span.contains(first->from())) packets += first->socket_dropped_packets();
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

// One history for each server that carried a ceiling.
using CeilingHistories = std::map<Serial, std::vector<ServerHistory>>;

void gather_ceilings(const wire::Answer::Detail& detail, Direction direction, std::size_t most_lines,
                     Span span, Timeline& timeline, CeilingHistories& ceilings) {
  std::map<Serial, std::map<Second, ServerSecond>> histories;
  std::map<Second, std::size_t> lines;
  for (const Line& line : recorded_lines(detail, detail.ceilings(), direction)) {
    histories[line.ceiling][second_of(line)] = {line};
    if (++lines[second_of(line)] == most_lines && span.contains(second_of(line)))
      timeline[second_of(line) - span.from].has_all_ceilings = false;
  }
  const std::vector<Stall> stalls = find_stalls(detail);
  for (auto& [ceiling, seconds] : histories) ceilings[ceiling].push_back({stalls, std::move(seconds)});
}

void add_ceiling(Serial ceiling, std::vector<ServerHistory>& servers, Span span, Timeline& timeline) {
  const auto for_each_line = [&](const auto& visit) {
    for (const ServerHistory& server : servers) {
      for (const auto& [at, second] : seconds_in(server, span)) visit(timeline[at - span.from], second.line);
    }
  };
  constexpr auto kOverCap = static_cast<std::size_t>(DropCause::kOverCap);
  if (std::ranges::any_of(servers, [](const ServerHistory& server) { return !server.stalls.empty(); })) {
    for_each_line([&](Evidence& evidence, const Line& line) {
      evidence.stalled_at_ceilings[ceiling] += line.dropped[kOverCap];
    });
    spread_backlogs(servers);
    for_each_line([&](Evidence& evidence, const Line& line) {
      evidence.stalled_at_ceilings[ceiling] -= line.dropped[kOverCap];
    });
  }
  for_each_line([&](Evidence& evidence, const Line& line) { evidence.ceilings[ceiling].merge(line); });
}

// Fills in the `carrier`. Its history must have a second within the span.
void add_server(const wire::Answer::Detail& detail, const ServerHistory& history, Span span,
                Timeline& timeline, Carrier& carrier) {
  const auto seconds = seconds_in(history, span);
  auto last = std::prev(seconds.end());
  // By the end of the second that traffic left in, the slice has followed it.
  if (last != seconds.begin() && last->first + 1 < span.until) --last;
  carrier.last_second = last->first;
  carrier.last = last->second.line;
  const auto beyond = std::ranges::lower_bound(detail.spells(), span.until, {}, &wire::Spell::from);
  carrier.lease_state = lease_state_in(*std::prev(beyond));
  for (const auto& [at, second] : seconds) {
    const Line& line = second.line;
    Evidence& evidence = timeline[at - span.from];
    evidence.merge(line);
    evidence.socket_bytes += second.socket_bytes;
    if (line.other_group != 0) evidence.refusals[line.other_group] += line.refused_elsewhere;
    carrier.sum.add(line);
    carrier.shadow_dropped += line.all_dropped() - line.enforced().all_dropped();
    carrier.peak_offered = std::max(carrier.peak_offered, minus(second.arrived(), second.socket_bytes));
    carrier.socket_bytes += second.socket_bytes;
    const LeaseState state = lease_state_in(*spell_at(detail, at));
    carrier.seconds_without_lease += is_leased(state) ? 0 : 1;
    if (line.shadow && !is_leased(state)) carrier.unsent_without_lease += line.unsent;
    carrier.seconds_on_even_share += state == LeaseState::kUnvouched ? 1 : 0;
  }
}

std::vector<Carrier> add_servers(const Answers& answers, Direction direction, Span span, Timeline& timeline) {
  std::vector<Carrier> servers;
  std::vector<ServerHistory> histories;
  for (const auto& [node, heard] : answers) {
    if (node.role != Role::kServer) continue;
    const wire::Answer::Detail& detail = heard.answer.detail();
    ServerHistory& history = histories.emplace_back(ServerHistory{find_stalls(detail)});
    for (const Line& line : recorded_lines(detail, detail.lines(), direction))
      history.seconds[second_of(line)] = {line};
    servers.push_back(
        {.server = node.index, .socket_dropped_packets = add_socket_drops(detail, span, history)});
  }
  spread_backlogs(histories);

  std::vector<Carrier> carriers;
  for (std::size_t i = 0; i < servers.size(); ++i) {
    if (seconds_in(histories[i], span).empty()) continue;
    add_server(answers.at(server_id(servers[i].server)).answer.detail(), histories[i], span, timeline,
               carriers.emplace_back(servers[i]));
  }
  return carriers;
}

void add_strandings(const wire::Answer::Detail& detail, Direction direction, Span span, Timeline& timeline) {
  for (const wire::Stranding& stranding : detail.strandings()) {
    if (stranding.key() == kFarServerKey || direction_in(stranding.key()) != direction ||
        !span.contains(stranding.second()))
      continue;
    timeline[stranding.second() - span.from].stranded_on.push_back(stranding.server());
  }
}

// Returns how many more bytes each ceiling is to blame for. `around` reaches kSecondsAround further than
// `timeline` on either side.
std::map<Serial, std::int64_t> judge_seconds(const Timeline& around, Timeline& timeline) {
  std::map<Serial, std::int64_t> blamed;
  for (std::size_t index = 0; index < timeline.size(); ++index) {
    if (!timeline[index].stranded_on.empty()) continue;  // That explains all the room that the cap had.
    Around<const CapSecond*> records{};
    std::ranges::transform(std::span(around).subspan(index, records.size()), records.begin(),
                           [](const Evidence& each) { return &each; });
    for (const auto& [ceiling, bytes] : judge_second(records, timeline[index])) blamed[ceiling] += bytes;
  }
  return blamed;
}

// Corrects the drops of the group, and those of its ceilings among the `talkers`, by each ceiling's room.
void judge_ceilings(Timeline& timeline, Direction direction, std::map<Serial, std::int64_t> blamed,
                    std::vector<Talker>& talkers) {
  for (Evidence& evidence : timeline) {
    for (const auto& [ceiling, bytes] : evidence.stalled_at_ceilings) blamed[ceiling] -= bytes;
    for (const auto& [ceiling, pooled] : evidence.ceilings) {
      blamed[ceiling] += blame_ceiling(pooled.sum, evidence.sum);
      if (!evidence.stranded_on.empty()) blamed[ceiling] -= excuse_ceiling(pooled.sum, evidence.sum);
    }
  }
  const auto is_ceiling = [](const Talker& talker) { return talker.ceiling != 0; };
  for (const Talker& talker : talkers) {
    if (is_ceiling(talker)) blamed[talker.ceiling] += talker.dropped;
  }
  std::erase_if(talkers, is_ceiling);
  for (const auto& [ceiling, bytes] : blamed) {
    if (bytes > 0)
      talkers.push_back(
          {.key = key_of(0, direction), .ceiling = ceiling, .dropped = static_cast<std::uint64_t>(bytes)});
  }
}

std::vector<Line> busiest_ceilings_in(const Timeline& timeline) {
  std::map<Serial, Line> sums;
  for (const Evidence& evidence : timeline) {
    for (const auto& [ceiling, pooled] : evidence.ceilings) {
      Line& sum = sums[ceiling];
      sum.add(pooled.sum);
      sum.ceiling = ceiling;
      sum.cap = pooled.sum.cap;
    }
  }
  std::vector<Line> busiest(std::min(sums.size(), kTalkersShown));
  std::ranges::partial_sort_copy(std::views::values(sums), busiest, std::greater{}, &Line::offered,
                                 &Line::offered);
  return busiest;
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

void conclude(const Timeline& timeline, ExplainedDirection& direction) {
  for (const Evidence& evidence : timeline) {
    const Traffic traffic = attribute(evidence.sum, evidence.socket_bytes, !evidence.stranded_on.empty());
    direction.seconds.push_back({traffic, evidence.sum.cap, evidence.sum.shadow, evidence.refusals});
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
    if (kind != Blank::Kind::kAveraged) lacking.push_back(span);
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
    const Span owed{std::clamp(began(node, span, answers, accounts), span.from, span.until), span.until};
    earliest = std::min(earliest, owed.from);
    if (const auto heard = answers.find(node); heard == answers.end()) {
      blanks.add(node, Blank::Kind::kNoAnswer, owed);
    } else {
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

// The offered bytes lack what a full socket lost, and the drops have only an estimate of it.
void note_estimates(const Answers& answers, Explanation& explanation) {
  std::set<std::uint16_t> servers;
  for (const ExplainedDirection& direction : explanation.directions) {
    for (const Carrier& carrier : direction.carriers) {
      if (carrier.socket_dropped_packets > 0) servers.insert(carrier.server);
    }
  }
  for (const std::uint16_t server : servers) {
    Blank& blank = explanation.blanks.emplace_back(Blank{server_id(server), Blank::Kind::kEstimated});
    for (const wire::Spell& spell : answers.at(server_id(server)).answer.detail().spells()) {
      if (spell.socket_dropped_packets() == 0 || !explanation.span.contains(spell.from())) continue;
      ++blank.seconds;
      explanation.lacking[spell.from() - explanation.span.from] = true;
    }
  }
}

void note_far_servers(const Answers& answers, std::vector<Carrier>& carriers) {
  for (const auto& [node, heard] : answers) {
    for (const wire::Stranding& stranding : heard.answer.detail().strandings()) {
      if (stranding.key() != kFarServerKey) continue;
      for (Carrier& carrier : carriers) carrier.is_far |= carrier.server == stranding.server();
    }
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
  carriers = add_servers(answers, direction, span, timeline);
  CeilingHistories ceilings;
  for (const auto& [node, heard] : answers) {
    if (node.role == Role::kServer) {
      gather_ceilings(heard.answer.detail(), direction, most_ceilings, span, timeline, ceilings);
    } else {
      add_strandings(heard.answer.detail(), direction, span, timeline);
    }
  }
  for (auto& [ceiling, servers] : ceilings) add_ceiling(ceiling, servers, span, timeline);
  return timeline;
}

}  // namespace

std::string_view to_string(Blank::Kind kind) {
  constexpr std::array<std::string_view, 5> kNames = {"no_answer", "not_recorded", "removed", "averaged",
                                                      "estimated"};
  return kNames[static_cast<std::size_t>(kind)];
}

Traffic ExplainedSecond::real_drops() const {
  Traffic real = traffic;
  for (const Cause cause : kCauses) {
    if (shadow && !hits_shadow(cause))
      real.dropped_by(cause) = traffic.at_other_end[static_cast<std::size_t>(cause)];
  }
  return real;
}

Traffic ExplainedSecond::shadow_drops() const { return traffic.without_drops_of(real_drops()); }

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
    judge_ceilings(timeline, direction, judge_seconds(around, timeline), talkers);
    conclude(timeline, explained);
    note_far_servers(answers, explained.carriers);
    explained.talkers = rank(std::move(talkers), explained.total.forwarded);
    explained.busiest_ceilings = busiest_ceilings_in(timeline);
    explained.other_groups = other_groups_in(timeline);
  }
  note_estimates(answers, explanation);
  return explanation;
}

}  // namespace tidegate::telemetry
