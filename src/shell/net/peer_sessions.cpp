#include "net/peer_sessions.h"

#include <algorithm>
#include <utility>

#include "net/secrets.h"

namespace tidegate {
namespace {

using Verdict = Opened::Verdict;

constexpr std::size_t kBodyAt = kHeaderBytes + 1;
constexpr std::size_t kReminderHeadBytes = kSerialsBytes + kNonceBytes;

// Two nodes that greet each other at once make two sessions, and a restart leaves some behind.
constexpr std::size_t kMostKept = 4;

constexpr std::uint32_t kRetiredAt = 1U << 31U;  // Long before the numbers would come round.

constexpr std::size_t kMostWaiting = 32;
constexpr Duration kLongestWait = 250ms;  // By then its sender has repeated a message, or has no use for it.
constexpr Duration kHelloGap = 5ms;

// What cannot be opened so soon after a handshake was sent before the peer knew of it.
constexpr Duration kSettlesIn = 1s;

template <typename Item>
Item& keep(std::vector<Item>& items, Item item) {
  if (items.size() == kMostKept) items.erase(items.begin());
  return items.emplace_back(std::move(item));
}

// The kind is not under the tag, but no other kind has the same nonce.
std::uint64_t nonce_of(SealedKind kind, std::uint32_t number) {
  return std::uint64_t{static_cast<std::uint8_t>(kind)} << 32U | number;
}

std::string seal_under(const Cipher& cipher, NodeId self, SealedKind kind, std::string_view head,
                       std::uint32_t number, std::string payload) {
  std::string front = FrameHeader{kSealedVersion, self}.bytes() + static_cast<char>(kind);
  front.append(head).append(big_endian(number));
  cipher.seal(nonce_of(kind, number), payload.insert(0, front), front.size());
  return payload;
}

// `body` begins with the number. Nothing if it is not authentic.
std::optional<Verdict> open_under(const Cipher& cipher, ReplayWindow& window, SealedKind kind,
                                  std::string_view body, std::string& room) {
  const std::uint32_t number = read_big_endian(body);
  if (!cipher.open(nonce_of(kind, number), body.substr(sizeof number), room)) return std::nullopt;
  return window.admit(number) ? Verdict::kFresh : Verdict::kRepeat;
}

Cipher reminder_cipher(const Pairing& pairing, NodeId sender, std::string_view head) {
  return Cipher(derive(pairing.secret, "reminder", {name_bytes(sender), head}));
}

}  // namespace

// A holder of the cluster key answers to any serial, so it is never guessed.
Identity PeerSessions::guess(const Credentials& own) const {
  return {peer_, std::max(shown_serial_, least_serial(own.serials, peer_))};
}

void PeerSessions::note_serial(Identity peer) {
  if (peer.serial != kClusterSerial && std::exchange(shown_serial_, peer.serial) != peer.serial)
    reminding_.reset();
}

void PeerSessions::follow(const Credentials& own) {
  const auto is_void = [&](const Session& session) { return !own.honours(session.keys.warrant); };
  const bool loses_newest = has_session() && is_void(sessions_.back());
  std::erase_if(sessions_, is_void);
  for (Session& session : sessions_)
    session.is_retired |= loses_newest || session.keys.warrant.key != own.keys.fingerprint(0);
  std::erase_if(offered_, is_void);
  std::erase_if(reminded_, [&](const ReminderKey& key) { return !own.honours(key.warrant); });
  if (reminding_ && (reminding_->warrant.key != own.keys.fingerprint(0) || !own.honours(reminding_->warrant)))
    reminding_.reset();
}

std::optional<std::string> PeerSessions::seal(Instant now, const Credentials& own, std::string payload) {
  if (Frame{own.self, payload}.is_reminder()) return seal_reminder(own, std::move(payload));
  if (has_session() && !sessions_.back().is_retired) return seal_message(own, std::move(payload));
  std::erase_if(waiting_, [&](const Waiting& each) { return now >= each.since + kLongestWait; });
  if (waiting_.size() < kMostWaiting) waiting_.push_back({now, std::move(payload)});
  return hello(now, own, guess(own));
}

// The nonce stays until it is answered, however long a round trip takes.
std::optional<std::string> PeerSessions::hello(Instant now, const Credentials& own, Identity peer) {
  if (now < hello_at_ + kHelloGap) return std::nullopt;
  hello_at_ = now;
  if (hello_nonce_.empty()) hello_nonce_ = random_bytes(kNonceBytes);
  return Handshake::hello(Pairing::to(own.keys, own.self, peer), hello_nonce_);
}

std::string PeerSessions::seal_message(const Credentials& own, std::string payload) {
  const bool is_slice = Frame{own.self, payload}.is_slice_message();
  Session& session = sessions_.back();
  const std::uint32_t number = session.lanes[is_slice ? 1 : 0].sent++;
  session.is_retired |= number == kRetiredAt;
  return seal_under(session.keys.sending, own.self, is_slice ? SealedKind::kSlice : SealedKind::kMessage, {},
                    number, std::move(payload));
}

std::string PeerSessions::seal_reminder(const Credentials& own, std::string payload) {
  if (!reminding_ || reminding_->lane.sent == kRetiredAt) {
    const Pairing pairing = Pairing::to(own.keys, own.self, guess(own));
    const std::string head = pairing.serials() + random_bytes(kNonceBytes);
    reminding_ = {pairing.warrant, std::string(kReminderMark) + head,
                  reminder_cipher(pairing, own.self, head)};
  }
  return seal_under(reminding_->cipher, own.self, SealedKind::kReminder, reminding_->head,
                    reminding_->lane.sent++, std::move(payload));
}

Opened PeerSessions::open(Instant now, const Credentials& own, std::string_view bytes, std::string& room) {
  if (bytes.size() < kSealedOverhead) return {};
  switch (static_cast<SealedKind>(bytes[kHeaderBytes])) {
    case SealedKind::kMessage:
    case SealedKind::kSlice:
      return open_message(now, own, bytes, room);
    case SealedKind::kReminder:
      return open_reminder(now, own, bytes, room);
    case SealedKind::kHello:
      return on_hello(now, own, bytes);
    case SealedKind::kWelcome:
    case SealedKind::kRevocation:
      return on_welcome(now, own, bytes);
  }
  return {};
}

Opened PeerSessions::open_message(Instant now, const Credentials& own, std::string_view bytes,
                                  std::string& room) {
  const auto kind = static_cast<SealedKind>(bytes[kHeaderBytes]);
  const auto open_in = [&](Session& session) {
    return open_under(session.keys.receiving, session.lanes[kind == SealedKind::kSlice ? 1 : 0].received,
                      kind, bytes.substr(kBodyAt), room);
  };
  for (std::size_t newer = 0; newer < sessions_.size(); ++newer) {
    if (const std::optional<Verdict> verdict = open_in(sessions_[sessions_.size() - 1 - newer]))
      return {*verdict, {peer_, room}};
  }
  for (auto offer = offered_.begin(); offer != offered_.end(); ++offer) {
    if (!open_in(*offer)) continue;
    Session session{.keys = offer->keys, .lanes = offer->lanes};
    offered_.erase(offer);
    return {Verdict::kFresh, {peer_, room}, adopt(now, own, std::move(session))};
  }
  return turn_away(now, own);
}

Opened PeerSessions::open_reminder(Instant now, const Credentials& own, std::string_view bytes,
                                   std::string& room) {
  if (bytes.size() < kSealedOverhead + kReminderMark.size() + kReminderHeadBytes ||
      !bytes.substr(kBodyAt).starts_with(kReminderMark))
    return {};
  const std::string_view head = bytes.substr(kBodyAt + kReminderMark.size(), kReminderHeadBytes);
  const auto open_with = [&](ReminderKey& key) {
    const std::optional<Verdict> verdict =
        open_under(key.cipher, key.lane.received, SealedKind::kReminder,
                   bytes.substr(kBodyAt + kReminderMark.size() + kReminderHeadBytes), room);
    return verdict && Frame{peer_, room}.is_reminder() ? Opened{*verdict, {peer_, room}} : Opened{};
  };
  if (const auto known = std::ranges::find(reminded_, head, &ReminderKey::head); known != reminded_.end())
    return open_with(*known);
  for (std::size_t index = 0; index < own.keys.size(); ++index) {
    const std::optional<Pairing> pairing = Pairing::from(own.keys, index, own.self, peer_, head);
    if (!pairing || own.is_revoked(pairing->warrant.peer)) continue;
    ReminderKey key{pairing->warrant, std::string(head), reminder_cipher(*pairing, peer_, head)};
    if (Opened opened = open_with(key); opened.verdict != Verdict::kRefused) {
      keep(reminded_, std::move(key));
      return opened;
    }
  }
  return turn_away(now, own, read_big_endian(head));
}

Opened PeerSessions::turn_away(Instant now, const Credentials& own, std::optional<KeySerial> serial) {
  const bool is_settled = has_session() && now >= adopted_at_ + kSettlesIn;
  Opened opened{is_settled ? Verdict::kRefused : Verdict::kEarly, {peer_}};
  const Identity claimed{peer_, serial.value_or(0)};
  if (auto greeting = hello(now, own, serial && !own.is_revoked(claimed) ? claimed : guess(own)))
    opened.answers.push_back(*std::move(greeting));
  return opened;
}

// One that is not authentic may rest on a wrong guess at this server's serial. A Hello in return mends that.
Opened PeerSessions::on_hello(Instant now, const Credentials& own, std::string_view bytes) {
  const std::optional<Handshake> greeting = Handshake::read(own.keys, own.self, bytes);
  if (!greeting) {
    const bool is_wrong_guess =
        own.keys.serial() != kClusterSerial &&
        own.keys.serial() != read_big_endian(bytes.substr(kBodyAt + sizeof(KeySerial)));
    return is_wrong_guess ? turn_away(now, own, read_big_endian(bytes.substr(kBodyAt))) : Opened{};
  }
  if (own.is_revoked(greeting->pairing.warrant.peer))
    return {Verdict::kRefused, {peer_}, {greeting->answer(SealedKind::kRevocation, greeting->nonce)}};
  // A Hello keeps its nonce even if its guess at this node's serial has risen, which voids the old Welcome.
  const auto known = std::ranges::find_if(offered_, [&](const Session& offer) {
    return offer.hello_nonce == greeting->nonce && offer.keys.warrant.key == greeting->pairing.warrant.key &&
           offer.keys.warrant.peer == greeting->pairing.warrant.peer &&
           offer.welcome.substr(kBodyAt).starts_with(greeting->pairing.serials());
  });
  if (known != offered_.end()) return {Verdict::kHandshake, {peer_}, {known->welcome}};
  const std::string nonce = random_bytes(kNonceBytes);
  const Session& offer =
      keep(offered_, {greeting->keys(nonce), greeting->nonce, greeting->answer(SealedKind::kWelcome, nonce)});
  return {Verdict::kHandshake, {peer_}, {offer.welcome}};
}

Opened PeerSessions::on_welcome(Instant now, const Credentials& own, std::string_view bytes) {
  const std::optional<Handshake> answer =
      hello_nonce_.empty() ? std::nullopt : Handshake::read(own.keys, own.self, bytes, hello_nonce_);
  if (!answer) return {now < adopted_at_ + kSettlesIn ? Verdict::kHandshake : Verdict::kRefused, {peer_}};
  if (own.is_revoked(answer->pairing.warrant.peer)) return {};
  if (answer->kind == SealedKind::kRevocation)
    return {.verdict = Verdict::kHandshake, .frame = {peer_}, .is_revocation = true};
  Opened opened{
      Verdict::kHandshake, {peer_}, adopt(now, own, {answer->keys(std::exchange(hello_nonce_, {}))})};
  if (opened.answers.empty())
    opened.answers.push_back(seal_message(own, {}));  // The peer awaits a third step.
  return opened;
}

// Returns the messages that have waited for it.
std::vector<std::string> PeerSessions::adopt(Instant now, const Credentials& own, Session session) {
  note_serial(keep(sessions_, std::move(session)).keys.warrant.peer);
  adopted_at_ = now;
  std::vector<std::string> datagrams;
  for (Waiting& each : std::exchange(waiting_, {})) {
    if (now < each.since + kLongestWait) datagrams.push_back(seal_message(own, std::move(each.payload)));
  }
  return datagrams;
}

}  // namespace tidegate
