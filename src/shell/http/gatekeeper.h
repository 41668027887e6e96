#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "http/router.h"
#include "http/server.h"

namespace tidegate::http {

// A bounded amount of something that threads share, such as connections or bytes of memory.
class Budget {
 public:
  // Gives its amount back when it is destroyed.
  using Share = std::shared_ptr<void>;

  explicit Budget(std::size_t total) : left_(total) {}

  // Null if less than `amount` is left.
  [[nodiscard]] Share take(std::size_t amount);

 private:
  std::atomic<std::size_t> left_;
};

struct Admission {
  const Route* route = nullptr;  // Null if the request is refused.
  Response refusal;
  Budget::Share memory;  // For its body.
};

// Decides from a request's headers alone whether it is served, so that a refusal never costs reading a body.
class Gatekeeper {
 public:
  Gatekeeper(Router router, Authenticator authenticate, const ServerLimits& limits,
             const Guests& guests = {});

  // `body_bytes` is unknown for a chunked body. Fills in the request's parameters and caller.
  [[nodiscard]] Admission admit(Request& request, std::optional<std::uint64_t> body_bytes);

  // Bodies of requests and of answers share one budget, so that slow readers cannot pile up exports.
  [[nodiscard]] absl::StatusOr<Budget::Share> take_memory(std::size_t bytes);

  // The part of admit() that judges the token, which may be revoked while a body comes.
  [[nodiscard]] absl::Status authorize(const Route& route, Request& request) const;

 private:
  [[nodiscard]] absl::Status count_call();
  [[nodiscard]] bool is_guest(const Route& route, const Request& request) const;

  Router router_;
  Authenticator authenticate_;
  std::string guest_prefix_;
  std::map<const Route*, Route> guest_routes_;  // What stands in for each route, if there are guests.
  Budget body_memory_;
  std::uint32_t calls_per_second_;

  std::mutex mutex_;
  std::chrono::steady_clock::time_point second_ends_;
  std::uint32_t calls_this_second_ = 0;
};

[[nodiscard]] absl::Status body_too_large(const Route& route);

}  // namespace tidegate::http
