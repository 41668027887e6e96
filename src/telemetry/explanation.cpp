#include "telemetry/explanation.h"

#include <algorithm>
#include <numeric>

namespace tidegate::telemetry {
namespace {

// What the servers and the owner said of one cap in one second.
struct Evidence {
  Line sum;
  std::uint64_t socket_bytes = 0;
  std::vector<std::uint16_t> stranded_on;
};
using Timeline = std::vector<Evidence>;

const wire::Spell* spell_at(const wire::Answer::Detail& detail, Second second) {
  const auto spell = std::ranges::upper_bound(detail.spells(), second, {}, &wire::Spell::until);
  return spell != detail.spells().end() && spell->from() <= second ? &*spell : nullptr;
}

Footing footing_in(const wire::Spell& spell) {
  return static_cast<Footing>(std::min(spell.footing(), static_cast<std::uint32_t>(Footing::kStopped)));
}

// The kernel does not say whose packets it dropped, so a group is taken to lose the same part as the server.
std::uint64_t estimate_socket_bytes(const Line& line, const wire::Spell& spell) {
  if (spell.received_packets() == 0) return 0;
  return static_cast<std::uint64_t>(static_cast<double>(line.offered) *
                                    static_cast<double>(spell.socket_dropped_packets()) /
                                    static_cast<double>(spell.received_packets()));
}

void add_server(std::uint16_t server, const wire::Answer::Detail& detail, std::array<Timeline, 2>& timelines,
                Explanation& explanation) {
  std::array<Carrier, 2> carriers;
  for (const Line& line : unpack(detail.lines()).value_or(std::vector<Line>{})) {
    const auto second = static_cast<Second>(line.key / 2);
    const wire::Spell* spell = spell_at(detail, second);
    if (spell == nullptr || !explanation.span.contains(second)) continue;

    Evidence& evidence = timelines[line.key % 2][second - explanation.span.from];
    evidence.sum.add(line);
    evidence.socket_bytes += estimate_socket_bytes(line, *spell);

    Carrier& carrier = carriers[line.key % 2];
    carrier.sum.add(line);
    carrier.peak_offered = std::max(carrier.peak_offered, line.offered);
    carrier.last_second = second;
    carrier.last = line;
    carrier.seconds_without_lease += footing_in(*spell) == Footing::kLeased ? 0 : 1;
    carrier.socket_dropped_packets += spell->socket_dropped_packets();
  }
  for (std::size_t direction = 0; direction < 2; ++direction) {
    Carrier& carrier = carriers[direction];
    if (carrier.last_second == 0) continue;
    carrier.server = server;
    carrier.footing = footing_in(*detail.spells().rbegin());
    explanation.directions[direction].carriers.push_back(carrier);
  }
}

void conclude(const Timeline& timeline, ExplainedDirection& direction) {
  for (const Evidence& evidence : timeline) {
    const Traffic traffic = attribute(evidence.sum, evidence.socket_bytes, !evidence.stranded_on.empty());
    direction.seconds.push_back({traffic, evidence.sum.cap, evidence.sum.shadow});
    direction.total.add(traffic);
    if (traffic.dropped_by(Cause::kStrandedShare) > 0) {
      direction.stranded_on.insert(evidence.stranded_on.begin(), evidence.stranded_on.end());
    }
  }
}

// Nothing is missing from before a server existed. The book knows when that was, even if the server has since
// lost its disk.
Second began(NodeId server, Span span, const Answers& answers, const Accounts& accounts) {
  const auto account = accounts.find(server.index);
  if (account != accounts.end() && account->second.until != 0) return account->second.began;
  const auto heard = answers.find(server);
  if (heard == answers.end()) return account == accounts.end() ? span.from : account->second.began;
  const auto& spells = heard->second.answer.detail().spells();
  return spells.empty() ? span.until : spells[0].from();
}

void note_blanks(NodeId server, Span owed, const wire::Answer::Detail& detail, std::vector<Blank>& blanks) {
  Second recorded = 0;
  Second averaged = 0;
  for (const wire::Spell& spell : detail.spells()) {
    recorded += spell.until() - spell.from();
    averaged += spell.averaged() ? spell.until() - spell.from() : 0;
  }
  if (recorded < owed.length())
    blanks.push_back({server, Blank::Kind::kNotRecorded, owed.length() - recorded});
  if (averaged > 0) blanks.push_back({server, Blank::Kind::kAveraged, averaged});
}

// Lists the blanks, and returns the first second that any server existed in.
Second find_blanks(Span span, const std::vector<NodeId>& asked, const Answers& answers,
                   const Accounts& accounts, std::vector<Blank>& blanks) {
  Second earliest = span.until;
  for (const NodeId node : asked) {
    Span owed = span;
    if (node.role == Role::kServer) {
      owed.from = std::clamp(began(node, span, answers, accounts), span.from, span.until);
      earliest = std::min(earliest, owed.from);
    }
    if (const auto heard = answers.find(node); heard == answers.end()) {
      if (owed.length() > 0) blanks.push_back({node, Blank::Kind::kNoAnswer, owed.length()});
    } else if (node.role == Role::kServer) {
      note_blanks(node, owed, heard->second.answer.detail(), blanks);
    }
  }
  for (const auto& [server, account] : accounts) {
    const Span served{std::max(span.from, account.began), std::min(span.until, account.until)};
    if (served.length() <= 0 || std::ranges::count(asked, server_id(server)) > 0) continue;
    blanks.push_back({server_id(server), Blank::Kind::kRemoved, served.length()});
    earliest = std::min(earliest, served.from);
  }
  return earliest;
}

}  // namespace

std::string_view to_string(Cause cause) {
  constexpr std::array<std::string_view, kCauses.size()> kNames = {"over_cap", "slice_lag", "stranded_share",
                                                                   "no_lease", "burst",     "full_socket"};
  return kNames[static_cast<std::size_t>(cause)];
}

std::string_view to_string(Blank::Kind kind) {
  constexpr std::array<std::string_view, 4> kNames = {"no_answer", "not_recorded", "removed", "averaged"};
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

std::optional<Cause> Traffic::main_cause() const {
  if (all_dropped() == 0) return std::nullopt;
  return kCauses[std::ranges::max_element(dropped) - dropped.begin()];
}

void Traffic::add(const Traffic& other) {
  offered += other.offered;
  forwarded += other.forwarded;
  for (const Cause cause : kCauses) dropped_by(cause) += other.dropped_by(cause);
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

  const std::uint64_t passed = sum.forwarded - (sum.shadow ? std::min(sum.forwarded, sum.all_dropped()) : 0);
  const std::uint64_t allowed = sum.cap.bits_per_second / 8;
  std::uint64_t room = allowed - std::min(allowed, passed);

  Traffic traffic{.offered = sum.offered + socket_bytes, .forwarded = sum.forwarded};
  for (const Cause cause :
       {Cause::kNoLease, Cause::kFullSocket, Cause::kStrandedShare, Cause::kSliceLag, Cause::kBurst}) {
    traffic.dropped_by(cause) = std::min(room, labelled.dropped_by(cause));
    room -= traffic.dropped_by(cause);
  }
  traffic.dropped_by(Cause::kOverCap) = labelled.all_dropped() - traffic.all_dropped();
  return traffic;
}

Explanation explain(Span span, const std::vector<NodeId>& asked, const Answers& answers,
                    const Accounts& accounts) {
  Explanation explanation;
  explanation.span = {find_blanks(span, asked, answers, accounts, explanation.blanks), span.until};

  std::array<Timeline, 2> timelines;
  timelines.fill(Timeline(explanation.span.length()));
  for (const auto& [node, heard] : answers) {
    const wire::Answer::Detail& detail = heard.answer.detail();
    if (node.role == Role::kServer) add_server(node.index, detail, timelines, explanation);
    for (const wire::Stranding& stranding : detail.strandings()) {
      if (!explanation.span.contains(stranding.second())) continue;
      timelines[stranding.key() % 2][stranding.second() - explanation.span.from].stranded_on.push_back(
          stranding.server());
    }
  }
  for (std::size_t direction = 0; direction < 2; ++direction) {
    conclude(timelines[direction], explanation.directions[direction]);
  }
  return explanation;
}

}  // namespace tidegate::telemetry
