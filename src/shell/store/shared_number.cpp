#include "store/shared_number.h"

#include <cstring>

namespace tidegate::store {

SharedNumber::SharedNumber(NodeId node, const std::string& address)
    : file_(to_string(node) + "-" + address) {}

std::uint64_t SharedNumber::get() const {
  const std::string bytes = file_.read().value_or("");
  std::uint64_t number = 0;
  if (bytes.size() >= sizeof number) std::memcpy(&number, bytes.data(), sizeof number);
  return number;
}

void SharedNumber::set(std::uint64_t number) const {
  if (number == 0) {
    file_.remove();
  } else {
    file_.write({reinterpret_cast<const char*>(&number), sizeof number});
  }
}

}  // namespace tidegate::store
