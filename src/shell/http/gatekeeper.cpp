#include "http/gatekeeper.h"

#include <fmt/format.h>

#include <utility>

#include "absl/strings/match.h"

namespace tidegate::http {

Budget::Share Budget::take(std::size_t amount) {
  std::size_t left = left_.load();
  while (left >= amount) {
    if (left_.compare_exchange_weak(left, left - amount)) {
      return {this, [amount](Budget* budget) { budget->left_ += amount; }};
    }
  }
  return nullptr;
}

Gatekeeper::Gatekeeper(Router router, Authenticator authenticate, const ServerLimits& limits,
                       const Guests& guests)
    : router_(std::move(router)),
      authenticate_(std::move(authenticate)),
      guest_prefix_(guests.prefix),
      body_memory_(limits.body_bytes_in_flight),
      calls_per_second_(limits.calls_per_second) {
  for (const Route& route : router_.routes()) {
    if (!guests.serve || route.access == Access::kPublic) continue;
    guest_routes_[&route] = {route.method,    route.pattern,
                             Access::kPublic, std::bind_front(guests.serve, std::cref(route)),
                             /*max_body=*/0,  route.timeout};
  }
}

std::optional<std::string> bearer_token(const Request& request) {
  const std::string scheme = "Bearer ";
  const std::string header = find(request.headers, "authorization").value_or("");
  return absl::StartsWithIgnoreCase(header, scheme) ? std::optional(header.substr(scheme.size()))
                                                    : std::nullopt;
}

bool Gatekeeper::is_guest(const Route& route, const Request& request) const {
  return guest_routes_.contains(&route) && bearer_token(request).value_or("").starts_with(guest_prefix_);
}

Admission Gatekeeper::admit(Request& request, std::optional<std::uint64_t> body_bytes) {
  Admission admission;
  const Route* route = router_.match(request, admission.refusal);
  if (route == nullptr) return admission;

  absl::Status verdict = authorize(*route, request);
  if (absl::IsUnauthenticated(verdict) && is_guest(*route, request)) {
    route = &guest_routes_.at(route);
    verdict =
        route->method == "GET" ? absl::OkStatus() : absl::PermissionDeniedError("this token may only read");
  }
  // Only callers with a token use up the rate, so that strangers cannot shut operators out.
  if (verdict.ok() && route->access != Access::kPublic) verdict = count_call();
  if (verdict.ok() && body_bytes.value_or(0) > route->max_body) verdict = body_too_large(*route);
  if (verdict.ok()) {
    const auto memory = take_memory(body_bytes.value_or(route->max_body));
    admission.memory = memory.value_or(nullptr);
    verdict = memory.status();
  }

  if (verdict.ok()) {
    admission.route = route;
  } else {
    admission.refusal = error_response(verdict);
  }
  return admission;
}

absl::StatusOr<Budget::Share> Gatekeeper::take_memory(std::size_t bytes) {
  if (Budget::Share share = body_memory_.take(bytes)) return share;
  return absl::ResourceExhaustedError("too many large calls are in progress");
}

absl::Status Gatekeeper::authorize(const Route& route, Request& request) const {
  if (route.access == Access::kPublic) return absl::OkStatus();
  const std::optional<std::string> secret = bearer_token(request);
  if (!secret) return absl::UnauthenticatedError("send the header Authorization: Bearer TOKEN");
  auto caller = authenticate_ ? authenticate_(*secret) : std::nullopt;
  if (!caller) return absl::UnauthenticatedError("the token is not known to this region");
  if (caller->access < route.access) {
    return absl::PermissionDeniedError(fmt::format("the token '{}' may only read", caller->name));
  }
  request.caller = std::move(caller->name);
  return absl::OkStatus();
}

absl::Status Gatekeeper::count_call() {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  if (now >= second_ends_) {
    second_ends_ = now + std::chrono::seconds(1);
    calls_this_second_ = 0;
  }
  if (++calls_this_second_ <= calls_per_second_) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format("a replica takes {} calls a second", calls_per_second_));
}

absl::Status body_too_large(const Route& route) {
  return absl::OutOfRangeError(fmt::format("this call takes a body of at most {} bytes", route.max_body));
}

}  // namespace tidegate::http
