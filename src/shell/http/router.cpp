#include "http/router.h"

#include <fmt/format.h>

#include <utility>

namespace tidegate::http {
namespace {

std::string_view take_segment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('/', 1));
  path.remove_prefix(segment.size());
  return segment;
}

std::optional<Fields> match_path(std::string_view pattern, std::string_view path) {
  Fields parameters;
  while (!pattern.empty() && path.starts_with('/')) {
    const std::string_view wanted = take_segment(pattern);
    const std::string_view given = take_segment(path);
    if (wanted.starts_with("/{")) {
      auto value = percent_decode(given.substr(1));
      if (!value || value->empty()) return std::nullopt;
      parameters.emplace(wanted.substr(2, wanted.size() - 3), *std::move(value));
    } else if (wanted != given) {
      return std::nullopt;
    }
  }
  return pattern.empty() && path.empty() ? std::optional(std::move(parameters)) : std::nullopt;
}

}  // namespace

void Router::add(Route route) { routes_.push_back(std::move(route)); }

const Route* Router::match(Request& request, Response& refusal) const {
  std::vector<std::string_view> allowed;
  for (const Route& route : routes_) {
    auto parameters = match_path(route.pattern, request.path);
    if (!parameters) continue;
    if (route.method == request.method) {
      request.path_parameters = *std::move(parameters);
      return &route;
    }
    allowed.push_back(route.method);
    if (route.method == "GET") allowed.emplace_back("HEAD");
  }
  if (allowed.empty()) {
    refusal = error_response(absl::NotFoundError(fmt::format("no such path: {}", request.path)));
  } else {
    const std::string methods = fmt::format("{}", fmt::join(allowed, ", "));
    refusal = error_response(405, absl::InvalidArgumentError(fmt::format("this path takes {}", methods)));
    refusal.headers["allow"] = methods;
  }
  return nullptr;
}

}  // namespace tidegate::http
