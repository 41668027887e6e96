#include "net/frame.h"

#include <string>

#include "base/check.h"
#include "input.h"

// The input is tried as it is, and again with a true tag, as from a faulty node that holds the key.
void tidegate::fuzz(std::string_view input) {
  static const Keyring keys = *Keyring::parse(std::string(32, 'k'));
  static const Keyring other_keys = *Keyring::parse(std::string(32, 'o'));
  check(!open_frame(other_keys, server_id(0), input), "a frame without a true tag is refused");

  // From s1 to s0.
  const std::string covered = std::string{kControlVersion, 0, 1, 0, 0}.append(input);
  const Keyring::Tag tag = keys.sign(covered);
  std::string sealed = std::string{static_cast<char>(kControlVersion << 5U), 1}.append(input);
  sealed.append(tag.begin(), tag.begin() + Keyring::kShortTagBytes);
  const std::optional<Frame> frame = open_frame(keys, server_id(0), sealed);
  check(frame && frame->sender == server_id(1) && frame->payload == input, "a frame with a true tag opens");
  std::ignore = frame->is_slice_message();
  wire::Envelope message;
  std::ignore = frame->parse(message);
}
