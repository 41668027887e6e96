// Rates, addresses, node names and the other small pieces of text.
#include <string>

#include "admin/event_json.h"
#include "base/address.h"
#include "base/check.h"
#include "base/node_id.h"
#include "base/units.h"
#include "config/feed/gap_code.h"
#include "config/state/members.h"
#include "http/message.h"
#include "input.h"
#include "monitor/rates_api.h"
#include "monitor/words.h"
#include "net/endpoint.h"
#include "scenario/fault.h"

void tidegate::fuzz(std::string_view input) {
  if (const auto rate = parse_rate(input); rate.ok()) {
    check(*parse_cap(to_string(*rate)) == *rate, "a rate survives being written");
  }
  if (const auto bytes = parse_bytes(input); bytes.ok())
    check(*parse_bytes(bytes_to_string(*bytes)) == *bytes, "a volume survives being written");
  if (const auto prefix = parse_prefix(input); prefix.ok()) {
    check(*parse_prefix(to_string(*prefix)) == *prefix, "a prefix survives being written");
    check(prefix->contains(prefix->last()), "a prefix holds its last address");
  }
  if (const auto member = parse_member(input); member.ok()) {
    check(*parse_member(to_string(*member)) == *member, "a member survives being written");
    check(unpack_members(pack_members({&*member, 1})) == std::vector{*member},
          "a member survives being stored");
  }
  if (const auto members = unpack_members(input)) {
    const std::string gaps = to_gaps(input);
    GapReader reader(gaps);
    for (Prefix sent; const Prefix& member : *members)
      check(reader.read(sent) && sent == member, "members survive being sent");
  }
  if (const auto node = parse_node_id(input)) {
    check(node->index < kMaxNodeIndex && parse_node_id(to_string(*node)) == node,
          "a name survives being written");
  }
  if (const auto nodes = scenario::parse_node_list(input); nodes.ok()) {
    check(*scenario::parse_node_list(to_string(*nodes)) == *nodes, "a node list survives being written");
  }
  std::ignore = Endpoint::parse(input);

  check(http::percent_decode(http::percent_encode(input)) == input, "text survives a URL");
  http::Request request;
  std::ignore = http::parse_target(input, request);

  if (const auto cursor = admin::parse_event_cursor(input); cursor.ok())
    check(*admin::parse_event_cursor(admin::format_cursor(*cursor)) == *cursor,
          "a cursor survives being written");
  std::ignore = monitor::read_rates_request({.query = {{"after", std::string(input)}}});
  std::ignore = monitor::parse_time(input, 1'800'000'000);
}
