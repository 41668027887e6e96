#pragma once

#include <memory>
#include <utility>

namespace tidegate {

// A message that few groups have, and that takes the others only a pointer. Copies share it.
template <typename Message>
class Boxed {
 public:
  Boxed() = default;
  explicit Boxed(Message message)
      : held_(message.ByteSizeLong() == 0 ? nullptr : std::make_shared<const Message>(std::move(message))) {}

  explicit operator bool() const { return held_ != nullptr; }
  const Message& operator*() const { return held_ ? *held_ : Message::default_instance(); }
  const Message* operator->() const { return &**this; }

  bool operator==(const Boxed& other) const {
    return held_ == other.held_ || (*this)->SerializeAsString() == other->SerializeAsString();
  }

 private:
  std::shared_ptr<const Message> held_;
};

}  // namespace tidegate
