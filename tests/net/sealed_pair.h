#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <string>
#include <vector>

#include "net/sessions.h"

namespace tidegate {

inline Keyring cluster_keys(std::string_view letters = "k") {
  std::string text;
  for (const char letter : letters) text += std::string(kSealedKeyPrefix) + std::string(32, letter) + "\n";
  return Keyring::parse(text).value();
}

inline Keyring own_keys(NodeId server, KeySerial serial = 0, std::string_view letters = "k") {
  return Keyring::parse(cluster_keys(letters).issue({server, serial}).value()).value();
}

// A process's end of the network, without sockets.
struct End {
  End(NodeId id, Keyring keys) : id(id), sessions(id, std::move(keys)) {}

  NodeId id;
  Sessions sessions;
  std::vector<std::string> received;
  int refused = 0;
};

class SealedPair : public testing::Test {
 protected:
  // Delivers a datagram, and then all that follows from it. Returns what came of the first.
  Opened::Verdict carry(const std::string& datagram, End& from, End& to) {
    wire.push_back(datagram);
    std::string room;
    const Opened opened = to.sessions.open(now, datagram, room);
    if (opened.verdict == Opened::Verdict::kFresh && !opened.frame.payload.empty())
      to.received.emplace_back(opened.frame.payload);
    if (opened.verdict == Opened::Verdict::kRefused) ++to.refused;
    for (const std::string& answer : opened.answers) carry(answer, to, from);
    return opened.verdict;
  }

  std::string seal(End& from, const End& to, const std::string& payload) {
    now += 10ms;
    return from.sessions.seal(now, to.id, payload).value();
  }

  bool reaches(End& from, End& to, const std::string& payload = "a message") {
    to.received.clear();
    carry(seal(from, to, payload), from, to);
    return to.received == std::vector{payload};
  }

  // The first may be lost to a peer that has restarted.
  bool reaches_soon(End& from, End& to) { return reaches(from, to) || reaches(from, to); }

  static std::string reminder() {
    wire::Envelope message;
    message.mutable_lease()->mutable_reminder()->set_stamp(0x7374'616d'7073'7461);
    return message.SerializeAsString();
  }

  Instant now{1h};
  std::vector<std::string> wire;  // All that an eavesdropper has seen.
};

}  // namespace tidegate
