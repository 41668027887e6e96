#include <algorithm>
#include <array>

#include "absl/strings/numbers.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "base/units.h"
#include "csv/groups_file.h"
#include "scenario/tables.h"
#include "scenario/words.h"

namespace tidegate::scenario {
namespace {

enum TrafficColumn : std::uint8_t {
  kStart,
  kEnd,
  kSource,
  kDestination,
  kBps,
  kBytes,
  kPacing,
  kServers,
  kEcn,
  kTcp
};
constexpr std::array<csv::Column, 10> kColumns = {{{"start_ms"},
                                                   {"end_ms"},
                                                   {"src"},
                                                   {"dst"},
                                                   {"bps"},
                                                   {"bytes"},
                                                   {"pacing"},
                                                   {"servers"},
                                                   {"ecn", false},
                                                   {"tcp", false}}};
constexpr std::uint32_t kLongestBurst = 100'000;

absl::Status read_times(const csv::Row& line, Row& row) {
  const auto start = parse_time("start_ms", line.cells[kStart], line.separator);
  if (!start.ok()) return start.status();
  const auto end = parse_time("end_ms", line.cells[kEnd], line.separator);
  if (!end.ok()) return end.status();
  row.start = *start;
  row.end = *end;
  return row.end > row.start ? absl::OkStatus() : invalid("end_ms must be later than start_ms");
}

absl::Status read_addresses(const csv::Row& line, Row& row) {
  const auto source = parse_address(line.cells[kSource]);
  if (!source.ok()) return in_context("src", source.status());
  const auto destination = parse_address(line.cells[kDestination]);
  if (!destination.ok()) return in_context("dst", destination.status());
  row.source = *source;
  row.destination = *destination;
  return source->family == destination->family ? absl::OkStatus()
                                               : invalid("src and dst must both be IPv4 or both be IPv6");
}

absl::Status read_rate(const csv::Row& line, Row& row) {
  const auto rate = csv::parse_rate_cell(line.cells[kBps], line.separator);
  if (!rate.ok()) return in_context("bps", rate.status());
  row.rate = *rate;
  return absl::OkStatus();
}

absl::Status read_length(const csv::Row& line, Row& row) {
  if (lowered(line.cells[kBytes]) == "imix") return absl::OkStatus();
  std::uint32_t bytes = 0;
  if (!absl::SimpleAtoi(line.cells[kBytes], &bytes) || bytes < kSmallestPacket || bytes > kLargestPacket) {
    return invalid("bytes: {} is neither imix nor a length from {} to {}", excerpt(line.cells[kBytes]),
                   kSmallestPacket, kLargestPacket);
  }
  row.bytes = static_cast<std::uint16_t>(bytes);
  return absl::OkStatus();
}

absl::Status read_pacing(const csv::Row& line, Row& row) {
  constexpr std::string_view kBurstPrefix = "burst:";
  const std::string text = lowered(line.cells[kPacing]);
  row.pacing = text == "even" ? Pacing::kEven : text == "poisson" ? Pacing::kPoisson : Pacing::kBurst;
  if (row.pacing != Pacing::kBurst) return absl::OkStatus();
  const bool valid = text.starts_with(kBurstPrefix) &&
                     absl::SimpleAtoi(text.substr(kBurstPrefix.size()), &row.burst) && row.burst >= 1 &&
                     row.burst <= kLongestBurst;
  return valid ? absl::OkStatus()
               : invalid("pacing: {} is not even, poisson or burst:N with N from 1 to {}", excerpt(text),
                         kLongestBurst);
}

absl::Status read_flag(const csv::Row& line, TrafficColumn column, bool& flag) {
  const std::string text = lowered(line.cells[column]);
  flag = text == "yes";
  if (flag || text == "no" || text.empty()) return absl::OkStatus();
  return invalid("{}: {} is neither yes nor no", kColumns.at(column).name, excerpt(text));
}

absl::Status read_flags(const csv::Row& line, Row& row) {
  absl::Status status = read_flag(line, kEcn, row.ecn);
  status.Update(read_flag(line, kTcp, row.tcp));
  if (row.tcp && row.source.family == Family::kIpv6 && row.bytes < kSmallestTcpOverIpv6)
    status.Update(invalid("bytes: TCP over IPv6 needs a length of {} or more", kSmallestTcpOverIpv6));
  return status;
}

absl::Status read_servers(std::string_view text, std::uint16_t fleet, Row& row) {
  for (const std::string_view word : words(text)) {
    const auto range = parse_index_range(word);
    if (!range || range->last >= fleet)
      return invalid("servers: {} is not a number or range within 0-{}", excerpt(word), fleet - 1);
    for (std::uint16_t server = range->first; server <= range->last; ++server) row.servers.push_back(server);
    std::ranges::sort(row.servers);
    if (const auto twice = std::ranges::adjacent_find(row.servers); twice != row.servers.end()) {
      return invalid("servers: {} is listed twice; for an uneven split, add a row", *twice);
    }
  }
  return row.servers.empty() ? invalid("servers: the list is empty") : absl::OkStatus();
}

std::string pacing_text(const Row& row) {
  if (row.pacing == Pacing::kBurst) return fmt::format("burst:{}", row.burst);
  return row.pacing == Pacing::kEven ? "even" : "poisson";
}

}  // namespace

std::vector<csv::Problem> read_traffic(std::string_view bytes, Scenario& scenario) {
  return csv::read_table(bytes, kColumns, [&](const csv::Row& line) {
    Row row;
    absl::Status status;
    for (const auto read : {read_times, read_addresses, read_rate, read_length, read_pacing, read_flags})
      status.Update(read(line, row));
    status.Update(read_servers(line.cells[kServers], scenario.servers, row));
    if (status.ok()) scenario.rows.push_back(std::move(row));
    return status;
  });
}

std::string write_traffic(const Scenario& scenario) {
  std::string text = "start_ms,end_ms,src,dst,bps,bytes,pacing,servers";
  const bool any_ecn = std::ranges::any_of(scenario.rows, &Row::ecn);
  const bool any_tcp = std::ranges::any_of(scenario.rows, &Row::tcp);
  if (any_ecn) text += ",ecn";
  text += any_tcp ? ",tcp\n" : "\n";
  for (const Row& row : scenario.rows) {
    text += fmt::format("{},{},{},{},{},{},{},{}", to_millis(row.start), to_millis(row.end),
                        to_string(row.source), to_string(row.destination), row.rate.bits_per_second,
                        row.bytes == kImix ? "imix" : std::to_string(row.bytes), pacing_text(row),
                        format_index_ranges(row.servers, ""));
    if (any_ecn) text += row.ecn ? ",yes" : ",no";
    if (any_tcp) text += row.tcp ? ",yes" : ",no";
    text += '\n';
  }
  return text;
}

}  // namespace tidegate::scenario
