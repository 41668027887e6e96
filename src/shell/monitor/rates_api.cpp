#include "monitor/rates_api.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "client/group_json.h"
#include "client/words.h"
#include "http/parameters.h"
#include "monitor/words.h"

namespace tidegate::monitor {
namespace {

using telemetry::kRateOrderNames;

std::optional<telemetry::RateOrder> order_named(std::string_view name) {
  const auto* const found = std::ranges::find(kRateOrderNames, name);
  if (found == kRateOrderNames.end()) return std::nullopt;
  return static_cast<telemetry::RateOrder>(found - kRateOrderNames.begin());
}

std::string cursor_after(const telemetry::RateQuery& query, const telemetry::RatePage& page) {
  return fmt::format("{}-{}-{}-{}-{}", page.second, page.digest,
                     kRateOrderNames.at(static_cast<std::size_t>(query.order)), query.only_full ? 1 : 0,
                     query.offset + page.groups.size());
}

absl::StatusOr<RatesRequest> parse_cursor(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '-');
  RatesRequest read;
  const auto order = parts.size() == 5 ? order_named(parts[2]) : std::nullopt;
  if (!order || !absl::SimpleAtoi(parts[0], &read.second.emplace()) ||
      !absl::SimpleAtoi(parts[1], &read.digest) || !absl::SimpleAtob(parts[3], &read.query.only_full) ||
      !absl::SimpleAtoi(parts[4], &read.query.offset))
    return absl::InvalidArgumentError(fmt::format("after: {} is not the next of a page", excerpt(text)));
  read.query.order = *order;
  return read;
}

Json direction_json(const telemetry::CapRate& rate) {
  Json json = Json::object();
  json.get_ref<Json::object_t&>().reserve(10);
  json["cap"] = rate.cap == Rate{} ? Json() : cap_json(rate.cap);
  json["at_cap"] = rate.full;
  json["offered_bps"] = rate.offered * 8;
  json["forwarded_bps"] = rate.forwarded * 8;
  json["dropped_bps"] = rate.dropped * 8;
  json["dropped_below_cap_bps"] = rate.dropped_below_cap * 8;
  json["shadow_dropped_bps"] = rate.shadow_dropped * 8;
  json["cause"] = rate.cause ? Json(to_string(*rate.cause)) : Json();
  json["cause_below_cap"] = rate.cause_below_cap ? Json(to_string(*rate.cause_below_cap)) : Json();
  json["servers"] = rate.servers;
  return json;
}

Json group_json(const telemetry::GroupRate& group) {
  const auto& [ingress, egress] = group.directions;
  Json json = Json::object();
  json.get_ref<Json::object_t&>().reserve(6);  // Growing would copy the values.
  json["group"] = group.name;
  json["serial"] = group.serial;
  json["shadow"] = ingress.shadow || egress.shadow;
  json["at_cap"] = ingress.full || egress.full;
  json["ingress"] = direction_json(ingress);
  json["egress"] = direction_json(egress);
  return json;
}

std::string page_json(const telemetry::RateQuery& query, const telemetry::RatePage& page) {
  Json json = {{"at", format_time(page.second)},
               {"complete", page.missing.empty()},
               {"missing", Json::array()},
               {"busy_groups", page.busy},
               {"groups_at_cap", page.full},
               {"groups_losing", page.losing},
               {"next", page.more ? Json(cursor_after(query, page)) : Json()},
               {"groups", Json::array()}};
  for (const NodeId server : page.missing) json["missing"].push_back(to_string(server));
  Json& groups = json["groups"];
  for (const telemetry::GroupRate& group : page.groups) groups.push_back(group_json(group));
  return to_text(json);
}

}  // namespace

absl::StatusOr<RatesRequest> read_rates_request(const http::Request& request) {
  RatesRequest read;
  if (const std::string cursor = http::find(request.query, "after").value_or(""); !cursor.empty()) {
    TIDEGATE_ASSIGN(read, parse_cursor(cursor));
  }
  const telemetry::RateQuery begun = read.query;
  if (const std::optional<std::string> name = http::find(request.query, "sort")) {
    const std::optional<telemetry::RateOrder> order = order_named(*name);
    if (!order) {
      return absl::InvalidArgumentError(
          fmt::format("sort: {} is none of {}", excerpt(*name), fmt::join(kRateOrderNames, ", ")));
    }
    read.query.order = *order;
  }
  if (request.query.contains("at_cap")) {
    TIDEGATE_ASSIGN(read.query.only_full, http::query_flag(request, "at_cap"));
  }
  if (read.second && (read.query.order != begun.order || read.query.only_full != begun.only_full))
    return absl::InvalidArgumentError("after: this cursor is of a listing with another sort or at_cap");
  if (read.second && request.query.contains("group"))
    return absl::InvalidArgumentError("after: one group's rates have only one page");
  TIDEGATE_ASSIGN(read.query.limit, http::page_size(request));
  return read;
}

http::Response rates_response(const RatesRequest& request, telemetry::RatePage page) {
  if (request.second && request.digest != page.digest) {
    return http::error_response(http::expired_error(
        "after: the servers no longer give the same figures for that second, as when one has failed since; "
        "start again from the first page"));
  }
  const bool is_long = page.groups.size() > 100;
  return {.render = [query = request.query, page = std::move(page)] { return page_json(query, page); },
          .render_is_long = is_long};
}

}  // namespace tidegate::monitor
