#include <algorithm>

#include "slices/account.h"

// How servers leave the default slice when a cap needs it, and return to it when the cap has gone quiet.
namespace tidegate {
namespace {

constexpr Duration kIdleLife = 12s;

// Default slices are handed back only while this much stays free besides.
constexpr Share kKeptFree = kWholeCap / 8;

}  // namespace

// Gives every server a Holder, so that its default slice can be cut like any other.
void Account::recall_defaults(Instant now) {
  for (const std::uint16_t server : peers_.roster()) {
    if (find(server) != nullptr) continue;
    Holder& holder = hold(now, server);
    if (peers_[server].state == Peer::State::kGone) reclaim(now, holder);
  }
}

// The newcomer gets the default slice, if that has been free for a window.
void Account::admit(Instant now, std::uint16_t server) {
  ledger_.charge(peers_.default_slice);
  if (ledger_.free_since(now - kWindow) >= kKeptFree) return;
  reclaim(now, hold(now, server));
}

void Account::dismiss(Instant now, std::uint16_t server) {
  const Holder* const holder = find(server);
  ledger_.release(now, holder == nullptr ? peers_.default_slice : holder->charged, now);
  std::erase_if(holders_, [&](const Holder& other) { return other.server == server; });
}

void Account::retire_idle(Instant now) {
  std::erase_if(holders_, [&](Holder& holder) { return retire(now, holder); });
  if (desk_ && !desk_->has_waiting() && now > desk_->demand().last_arrival() + kIdleLife) {
    set_desk_share(now, 0, 0);
    desk_.reset();
  }
}

// Returns whether the holder is now like any server without one.
bool Account::retire(Instant now, Holder& holder) {
  const Peer& peer = peers_[holder.server];
  const bool idle = now > holder.heard_at + kIdleLife && (holder.rate == 0 || holder.thin);
  if (!idle || holder.confirming() || !(peer.answering() || peer.state == Peer::State::kGone)) return false;
  const Share slice = peers_.default_slice;
  if (holder.granted < slice) {
    // A default slice is taken to have been held for a whole window.
    if (ledger_.free_since(now - kWindow) < slice - holder.granted + kKeptFree) return false;
    ledger_.take(now, slice - holder.granted);
    holder.charged = slice;
  }
  if (peer.answering() && holder.regime != Regime::kQuiet) {
    peers_.grant(now, holder.server, id_, {.slice = slice}, now - kWindow,
                 holder.granted > slice ? Reply::kRelease : Reply::kNone);
  }
  holder.granted = slice;
  holder.regime = Regime::kQuiet;
  return !holder.confirming();
}

}  // namespace tidegate
