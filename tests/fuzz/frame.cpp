#include "net/frame.h"

#include <string>

#include "base/check.h"
#include "input.h"

// The input is tried as it is, and again with a true tag, as from a faulty node that holds the key.
void tidegate::fuzz(std::string_view input) {
  static const Keyring keys = *Keyring::parse(std::string(32, 'k'));
  static const Keyring other_keys = *Keyring::parse(std::string(32, 'o'));
  check(!open_frame(other_keys, server_id(0), input), "a frame without a true tag is refused");

  const Keyring::Tag tag = keys.sign(input);
  const std::string sealed = std::string(input).append(tag.begin(), tag.end());
  const std::optional<Frame> frame = open_frame(keys, server_id(0), sealed);
  if (!frame) return;
  check(frame->sender.index < kMaxNodeIndex, "a sender's number can index a vector");
  std::ignore = frame->is_slice_message();
  wire::Envelope().ParseFromArray(frame->payload.data(), static_cast<int>(frame->payload.size()));
}
