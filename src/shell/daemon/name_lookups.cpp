#include "daemon/name_lookups.h"

#include "base/time.h"

namespace tidegate {

NameLookups::NameLookups(Names names) {
  if (names.empty()) return;
  std::promise<Found> promise;
  found_ = promise.get_future();
  thread_ = std::jthread(
      [names = std::move(names), promise = std::move(promise)](const std::stop_token& stop) mutable {
        Found found;
        for (const auto& [node, name] : names) {
          if (stop.stop_requested()) break;
          if (const auto address = Endpoint::resolve(name); address.ok()) found.emplace_back(node, *address);
        }
        promise.set_value(std::move(found));
      });
}

NameLookups::Found NameLookups::take() {
  return found_.valid() && found_.wait_for(0s) == std::future_status::ready ? found_.get() : Found{};
}

}  // namespace tidegate
