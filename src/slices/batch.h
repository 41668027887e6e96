#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "police/terms.h"

// What a server and the owner say to each other within a session. A span of time counts from the message's
// arrival, and errs on the safe side however long the message took.
namespace tidegate {

// What a grant wants back.
enum class Reply : std::uint8_t { kNone, kRelease, kIfSilent };

struct HoldingEntry {
  Holding holding;  // Its `owed_until` does not travel.
  Duration owed_for{};
};

struct Greeting {
  Share default_slice = 0;
  bool farewell = false;  // The server has stopped for good, and holds nothing.
};

struct ReportEntry {
  Report report;
  std::optional<Duration> released_in;  // Confirms a cut. Negative if the share has lain unused.
};

struct GrantEntry {
  CapId cap = 0;
  Terms terms;     // Its instants are on the server's clock.
  Duration age{};  // For how long a raise has belonged to nobody else.
  Reply reply = Reply::kNone;
};

struct Welcome {
  Share default_slice = 0;
  Duration age{};
};

struct TokensEntry {
  CapId cap = 0;
  Tokens tokens;
  Instant as_of;  // Before it is sent: when its spans were measured.
};

struct SliceBatch {
  // From a server: holdings, a greeting that ends them, and from then on reports.
  std::vector<HoldingEntry> holdings;
  std::optional<Greeting> greeting;
  std::vector<ReportEntry> reports;

  // From the owner: grants that differ from the default slice, a welcome, and from then on grants and tokens.
  std::vector<GrantEntry> grants;
  std::optional<Welcome> welcome;
  std::vector<TokensEntry> tokens;

  // Keeps the memory.
  void clear() {
    holdings.clear();
    greeting.reset();
    reports.clear();
    grants.clear();
    welcome.reset();
    tokens.clear();
  }
};

// One piece of a session's reliable, ordered stream.
struct SliceFrame {
  std::int64_t session = 0;
  bool names_session = false;  // The other end may not know of the session yet.
  std::uint64_t sequence = 0;  // From 1; 0 in a bare acknowledgement.
  std::uint64_t acknowledged = 0;
  std::uint32_t stamp = 0;            // The sender's clock, in a few bits.
  std::optional<std::uint32_t> echo;  // The newest stamp received, moved on by the time since.
  Instant server_clock;               // From a server only.
  bool repeated = false;              // Not this frame's first sending.
  bool gap = false;                   // Later frames than `acknowledged` have arrived.
  bool lossy = false;                 // Frames to the sender have been lost lately.
  SliceBatch batch;
};

// How frames are written. A session is packed if both of its ends can read that.
enum class Spelling : std::uint8_t { kPlain, kPacked };

}  // namespace tidegate
