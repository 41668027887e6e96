#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/address.h"

namespace tidegate::http {

// A server's bounded set of connections. When it is full, one gives way to a newcomer, so that holding
// connections open shuts nobody out: one of whichever standing has the most, chosen by net/crowd.h. So a
// flood displaces its own kind, and a newcomer last. Any thread may call it.
class Places {
 public:
  enum class Standing : std::uint8_t {
    kStranger,      // No call is in progress, and the last showed no token.
    kStrangerCall,  // From the header of a call without a token to the end of its answer.
    kIdle,          // After a call with a token.
    kCall,          // Likewise with a token. It never gives way.
    kLeaving,       // It has been told to close.
  };

  class Place {
   public:
    Place(Places& places, std::uint64_t serial) : places_(places), serial_(serial) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // Returns false if the connection has had to give way.
    [[nodiscard]] bool become(Standing standing);

   private:
    Places& places_;
    std::uint64_t serial_;
  };

  explicit Places(std::size_t count) : count_(count) {}

  // A stranger's place, or null if nobody can give way. `close` is called, on any thread, if it must in turn.
  [[nodiscard]] std::unique_ptr<Place> take(const Address& host, std::function<void()> close);

  // Has one connection give way, and returns whether any could.
  bool make_room();

  // Then newcomers must wait. One that is told to close waits for its handler, so this bounds the work that
  // strangers can queue.
  [[nodiscard]] bool many_are_leaving();

 private:
  struct Occupant {
    Address host;
    std::function<void()> close;
  };
  using Occupants = std::map<std::uint64_t, Occupant>;  // Oldest first.

  [[nodiscard]] Occupants& occupants(Standing standing) {
    return occupants_[static_cast<std::size_t>(standing)];
  }
  [[nodiscard]] Occupants::node_type extract(std::uint64_t serial);
  [[nodiscard]] bool displace();

  std::size_t count_;
  std::mutex mutex_;
  std::uint64_t next_serial_ = 0;
  std::array<Occupants, 5> occupants_;
};

}  // namespace tidegate::http
