#include "scenario/script.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "scenario/words.h"
#include "scenario/workload.h"

namespace tidegate::scenario {
namespace {

// Scripted groups take addresses from 198.18.0.0/15, which is set aside for benchmarks.
constexpr std::uint32_t kScriptedAddresses = 0xc612'0000;
constexpr std::uint32_t kNeighbourAddresses = 0xc613'0000;

std::uint64_t stream_of(std::string_view purpose) {
  std::uint64_t stream = 0;
  for (const char letter : purpose) stream = Random(stream, static_cast<unsigned char>(letter)).next();
  return stream;
}

}  // namespace

std::vector<std::uint16_t> server_range(std::uint32_t first, std::uint32_t count) {
  std::vector<std::uint16_t> servers(count);
  std::iota(servers.begin(), servers.end(), first);
  return servers;
}

std::string server_names(const std::vector<std::uint16_t>& servers) {
  return format_index_ranges(servers, "s");
}

Script::Script(Scenario& scenario, std::string_view purpose)
    : scenario_(&scenario), random_(scenario.seed, stream_of(purpose)) {}

std::uint32_t Script::add_group(std::string name, Rate cap, Mode mode) {
  std::vector<std::string>& watched = scenario_->watched;
  if (std::ranges::count(watched, name) > 0) name += fmt::format("-{}", watched.size());
  const auto first = static_cast<std::uint32_t>(kScriptedAddresses + 2 * watched.size());
  watched.push_back(name);
  scenario_->groups.push_back(
      {std::move(name),
       {.caps = {cap, cap}, .mode = mode},
       {Prefix::single(Address::ipv4(first + 1)), Prefix::single(Address::ipv4(first + 2))}});
  return static_cast<std::uint32_t>(scenario_->groups.size() - 1);
}

std::uint32_t Script::add_neighbour(Rate cap) {
  const auto group = static_cast<std::uint32_t>(scenario_->groups.size());
  scenario_->groups.push_back({fmt::format("neighbour-{}", group),
                               {.caps = {cap, cap}},
                               {Prefix::single(Address::ipv4(kNeighbourAddresses + (group & 0xffffU)))}});
  return group;
}

void Script::offer(std::uint32_t group, Row row, std::size_t which_member) {
  const Address destination = member(group, which_member).base;
  send(outside_address(destination.family), destination, std::move(row));
}

void Script::send(Address source, Address destination, Row row) {
  row.source = source;
  row.destination = destination;
  row.end = std::min(row.end, duration());
  if (row.start < row.end && !row.servers.empty()) scenario_->rows.push_back(std::move(row));
}

void Script::fault(Duration at, std::string_view action, std::string_view target, std::string_view value) {
  auto parsed = parse_fault(action, target, value);
  check(parsed.ok(), "a scripted fault is valid");
  add_event({at, *std::move(parsed)});
}

void Script::change(Duration at, Change change) { add_event({at, std::move(change)}); }

void Script::add_event(Event event) {
  if (event.at >= duration()) return;
  std::vector<Event>& events = scenario_->events;
  const auto place = std::ranges::upper_bound(events, event.at, {}, &Event::at);
  events.insert(place, std::move(event));
}

// Splits each row whose servers `move` alters into the parts before, between and after the two times.
template <typename Move>
void Script::move_rows(Duration from, Duration until, Move move) {
  std::vector<Row> rows;
  for (const Row& row : scenario_->rows) {
    std::vector<std::uint16_t> moved = row.servers;
    if (row.start < until && from < row.end) move(moved);
    std::ranges::sort(moved);
    const auto add_part = [&](Duration start, Duration end, const std::vector<std::uint16_t>& servers) {
      Row part = row;
      part.start = std::max(start, row.start);
      part.end = std::min(end, row.end);
      part.servers = servers;
      if (part.start < part.end && !servers.empty()) rows.push_back(std::move(part));
    };
    if (moved == row.servers) {
      rows.push_back(row);
      continue;
    }
    add_part(row.start, from, row.servers);
    add_part(from, until, moved);
    add_part(until, row.end, row.servers);
  }
  scenario_->rows = std::move(rows);
}

void Script::rehash(const std::vector<std::uint16_t>& failed, Duration from, Duration until) {
  const auto has_failed = [&](std::uint16_t server) { return std::ranges::count(failed, server) > 0; };
  move_rows(from, until, [&](std::vector<std::uint16_t>& carriers) {
    std::size_t missing = std::erase_if(carriers, has_failed);
    const std::uint32_t first = random_.below(servers());
    for (std::uint32_t i = 0; i < servers() && missing > 0; ++i) {
      const auto server = static_cast<std::uint16_t>((first + i) % servers());
      if (has_failed(server) || std::ranges::count(carriers, server) > 0) continue;
      carriers.push_back(server);
      --missing;
    }
  });
}

void Script::rehash_everything(Duration at) {
  const std::uint32_t shift = 1 + random_.below(servers() - 1);
  move_rows(at, duration(), [&](std::vector<std::uint16_t>& carriers) {
    for (std::uint16_t& server : carriers) server = static_cast<std::uint16_t>((server + shift) % servers());
  });
}

std::vector<std::uint16_t> the_few(const Script& script) {
  return server_range(0, std::max(1U, script.servers() / 24));
}

std::vector<std::uint16_t> the_many(const Script& script) {
  const auto few = static_cast<std::uint32_t>(the_few(script).size());
  return server_range(few, script.servers() - few - script.servers() / 48);
}

}  // namespace tidegate::scenario
