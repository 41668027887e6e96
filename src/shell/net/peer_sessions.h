#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "net/credentials.h"
#include "net/replay_window.h"

namespace tidegate {

// What a sealed datagram adds to its payload: header, kind, number and tag.
inline constexpr std::size_t kSealedOverhead = kHeaderBytes + 1 + sizeof(std::uint32_t) + Cipher::kTagBytes;

// What came of a datagram.
struct Opened {
  enum class Verdict : std::uint8_t {
    kFresh,      // `frame` is authentic, and has not come before.
    kRepeat,     // It is authentic, but has come before or is too late.
    kHandshake,  // It was one of those, and holds no message.
    kEarly,      // There are no keys for it yet, as after a restart.
    kRefused,
  };

  Verdict verdict = Verdict::kRefused;
  Frame frame;                       // Its sender is only a claim unless the datagram is authentic.
  std::vector<std::string> answers;  // Datagrams for that sender.
  bool is_revocation = false;        // The sender says that this node's key is revoked.
};

// The sealed datagrams between this node and one other. Each has a number, which is its nonce:
//
//   message   header, kind, number, ciphertext, tag
//   reminder  header, kind, mark, sender's serial, receiver's serial, salt, number, ciphertext, tag
//
// Messages need a *session*, whose keys come of a handshake (net/handshake.h). They wait for that. Whoever
// cannot open one starts a new handshake, as one of the two must have restarted.
//
// A reminder must reach a peer that is paused, and cannot shake hands. So its key comes of the sender's
// random salt alone, and a process can be shown one that its predecessor had. See lease/clock_stop/detector.h
// for why that is harmless.
class PeerSessions {
 public:
  explicit PeerSessions(NodeId peer) : peer_(peer) {}

  // The datagram to send, which is a Hello if the payload must wait. Nothing if one has only just gone.
  [[nodiscard]] std::optional<std::string> seal(Instant now, const Credentials& own, std::string payload);

  // The payload of the result is in `room`.
  [[nodiscard]] Opened open(Instant now, const Credentials& own, std::string_view bytes, std::string& room);

  // For a datagram of the peer's that cannot be taken. `serial` is the one that it claims, if any.
  [[nodiscard]] Opened turn_away(Instant now, const Credentials& own, std::optional<KeySerial> serial = {});

  // Forgets all that `own` no longer honours.
  void follow(const Credentials& own);

  [[nodiscard]] Identity guess(const Credentials& own) const;
  [[nodiscard]] bool has_session() const { return !sessions_.empty(); }

 private:
  // Slice messages have a socket of their own, and so their own numbers.
  struct Lane {
    std::uint32_t sent = 0;
    ReplayWindow received;
  };
  struct Session {
    SessionKeys keys;
    std::string hello_nonce;  // These two are only kept until the peer has used it.
    std::string welcome;
    std::array<Lane, 2> lanes;
    bool is_retired = false;  // It only receives, as its numbers are spent or its key is on the way out.
  };
  struct ReminderKey {
    Warrant warrant;
    std::string head;  // The serials and the salt.
    Cipher cipher;
    Lane lane;
  };
  struct Waiting {
    Instant since;
    std::string payload;
  };

  [[nodiscard]] std::optional<std::string> hello(Instant now, const Credentials& own, Identity peer);
  [[nodiscard]] std::string seal_message(const Credentials& own, std::string payload);
  [[nodiscard]] std::string seal_reminder(const Credentials& own, std::string payload);
  [[nodiscard]] Opened open_message(Instant now, const Credentials& own, std::string_view bytes,
                                    std::string& room);
  [[nodiscard]] Opened open_reminder(Instant now, const Credentials& own, std::string_view bytes,
                                     std::string& room);
  [[nodiscard]] Opened on_hello(Instant now, const Credentials& own, std::string_view bytes);
  [[nodiscard]] Opened on_welcome(Instant now, const Credentials& own, std::string_view bytes);
  [[nodiscard]] std::vector<std::string> adopt(Instant now, const Credentials& own, Session session);
  void note_serial(Identity peer);

  NodeId peer_;
  KeySerial shown_serial_ = 0;
  std::vector<Session> sessions_;  // The newest is last, and is the one that sends.
  std::vector<Session> offered_;   // To Hellos, which anybody may have repeated.
  Instant adopted_at_ = kLongAgo;
  std::string hello_nonce_;  // Of the Hello that awaits its answer.
  Instant hello_at_ = kLongAgo;
  std::vector<Waiting> waiting_;
  std::optional<ReminderKey> reminding_;
  std::vector<ReminderKey> reminded_;
};

}  // namespace tidegate
