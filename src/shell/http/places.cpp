#include "http/places.h"

#include <algorithm>
#include <utility>

#include "net/crowd.h"

namespace tidegate::http {
namespace {

constexpr std::size_t kMostLeaving = 256;

}  // namespace

Places::Place::~Place() {
  const std::lock_guard lock(places_.mutex_);
  std::ignore = places_.extract(serial_);
}

bool Places::Place::become(Standing standing) {
  const std::lock_guard lock(places_.mutex_);
  if (places_.occupants(Standing::kLeaving).contains(serial_)) return false;
  places_.occupants(standing).insert(places_.extract(serial_));
  return true;
}

std::unique_ptr<Places::Place> Places::take(const Address& host, std::function<void()> close) {
  std::unique_ptr<Place> place;  // If it must be destroyed, then after the lock.
  const std::lock_guard lock(mutex_);
  std::size_t held = 0;
  for (const Occupants& each : occupants_) held += each.size();
  if (held - occupants(Standing::kLeaving).size() >= count_ && !displace()) return nullptr;
  const std::uint64_t serial = next_serial_++;
  place = std::make_unique<Place>(*this, serial);
  occupants(Standing::kStranger).emplace(serial, Occupant{host, std::move(close)});
  return place;
}

bool Places::make_room() {
  const std::lock_guard lock(mutex_);
  return displace();
}

bool Places::many_are_leaving() {
  const std::lock_guard lock(mutex_);
  return occupants(Standing::kLeaving).size() >= kMostLeaving;
}

Places::Occupants::node_type Places::extract(std::uint64_t serial) {
  for (Occupants& each : occupants_) {
    if (Occupants::node_type node = each.extract(serial)) return node;
  }
  return {};
}

bool Places::displace() {
  Occupants& most =
      occupants(std::ranges::max({Standing::kStranger, Standing::kStrangerCall, Standing::kIdle}, {},
                                 [this](Standing standing) { return occupants(standing).size(); }));
  if (most.empty()) return false;
  const auto leaver = next_to_give_way(most, [](const auto& occupant) { return occupant.second.host; });
  leaver->second.close();
  occupants(Standing::kLeaving).insert(most.extract(leaver));
  return true;
}

}  // namespace tidegate::http
