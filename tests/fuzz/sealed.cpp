#include <string>

#include "base/check.h"
#include "input.h"
#include "net/notary.h"
#include "net/stream_seal.h"

namespace tidegate {
namespace {

constexpr NodeId kServer = server_id(2);
constexpr NodeId kAllocator = allocator_id(0);
constexpr Instant kNow{1h};

// Delivers a datagram and all that follows from it. Returns the payloads that arrive.
std::string carry(const std::string& datagram, Sessions& from, Sessions& to) {
  std::string room;
  const Opened opened = to.open(kNow, datagram, room);
  std::string arrived(opened.verdict == Opened::Verdict::kFresh ? opened.frame.payload : "");
  for (const std::string& answer : opened.answers) arrived += carry(answer, to, from);
  return arrived;
}

}  // namespace

// The input is tried as a key file, as a datagram or a greeting without a key, and as a stolen server's
// message.
void fuzz(std::string_view input) {
  static const Keyring cluster = *Keyring::parse(std::string(kSealedKeyPrefix) + std::string(32, 'k'));
  static const Keyring own = *Keyring::parse(*cluster.issue({kServer}));
  static Sessions server(kServer, own);
  static Sessions allocator(kAllocator, cluster);
  static const std::string sample = *server.seal(kNow, kAllocator, {});
  static const std::string first = carry(sample, server, allocator);

  std::ignore = Keyring::parse(std::string(ServerKey::kPrefix).append(input));

  const std::string payload(input);
  const std::string sealed = *server.seal(kNow, kAllocator, payload);
  check(carry(sealed, server, allocator) == payload, "what is sealed opens");
  check(carry(sealed, server, allocator).empty(), "and only once");

  for (Sessions* const victim : {&server, &allocator}) {
    for (const std::string& bytes : {payload, sealed.substr(0, kHeaderBytes) + payload,
                                     FrameHeader{kSealedVersion, kAllocator}.bytes() + payload}) {
      std::string room;
      check(victim->open(kNow, bytes, room).verdict != Opened::Verdict::kFresh,
            "nothing opens without a key");
      StreamAnswerer answerer;
      check(answerer.greet(kNow, *victim, bytes).verdict != Opened::Verdict::kFresh, "nor does a connection");
    }
  }
  check(!StreamCaller(server, kAllocator).prove(input), "an answer needs the key too");

  if (wire::Envelope message; message.ParseFromString(payload)) {
    const bool has_changes = message.feed().has_piece() || !message.feed().deltas().deltas().empty();
    check(!has_changes || !Notary(kServer, own).admits(server_id(1), message), "a peer makes up no change");
  }
}

}  // namespace tidegate
