#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/node_id.h"
#include "net/fd.h"
#include "net/frame.h"
#include "wire/envelope.pb.h"

// The *line* between a server's running process and its successor: a socket in the server's directory.
namespace tidegate::standby {

// Each message is this, and then perhaps a body. Two releases share it, so it never changes, and kinds that a
// release does not know are ignored.
struct Header {
  enum Kind : std::uint8_t {
    kFeed,  // With an Envelope.
    kStop,
    kOtherRelease,
    kKeyProof,   // With an empty frame, or with nothing in answer to one that was not authentic.
    kAddresses,  // With the old process's `control` and `health`, and a space between them.
    kHoldOn,     // The old process forwards without a lease, so it has nothing to hand over...
    kGoAhead,    // ...and that has ended.
    kEstate,     // In answer to one of its own kind, it has the Belongings.
    kStandsBy,   // The successor is a standby, and makes way for any other...
    kIsReady,    // ...and has its table. It says so again and again.
    kWake,
  };

  std::uint32_t version = kControlVersion;
  Kind kind = kFeed;
  Role role = Role::kServer;  // These two name the node that the Envelope is for, or from.
  std::uint16_t index = 0;
};

// The places of the descriptors that go with kEstate. From kControlListener on, they are the
// ControlSockets of each network, some of which may be missing.
enum Belongings : std::uint8_t {
  kEstateFile,
  kProcess,     // See pidfd_open(2).
  kThreadStat,  // Of its control thread.
  kHealthListener,
  kControlListener,
  kControlDatagrams,
  kReminders,
};
inline constexpr std::size_t kBelongings = kControlListener + 2 * 3;

struct Message {
  Header header;
  std::string body;
  wire::Envelope envelope;
  std::vector<Fd> descriptors;

  [[nodiscard]] NodeId node() const { return {header.role, header.index}; }
};

// None if no process listens.
[[nodiscard]] Fd call_line(const std::filesystem::path& directory);
[[nodiscard]] absl::StatusOr<Fd> listen_for_line(const std::filesystem::path& directory);

bool write(const Fd& line, Header header, const std::string& body = {},
           std::span<const int> descriptors = {});
void write_feed(const Fd& line, NodeId node, const wire::Envelope& envelope);

// Calls `take` for one message, if one has come. Returns false once the other end has closed.
[[nodiscard]] bool read_one(const Fd& line, absl::FunctionRef<void(Message&)> take);

// The process at the other end, or 0 if this one cannot see it.
[[nodiscard]] pid_t process_at(const Fd& line);

}  // namespace tidegate::standby
