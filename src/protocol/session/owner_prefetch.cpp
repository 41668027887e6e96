// How an owner loads what it is about to need. See journal/cheap-asks.md.
#include "base/prefetch.h"
#include "session/owner.h"

namespace tidegate {

void Owner::prefetch_frame(int step, ServerIndex server, const wire::SliceFrame& frame) {
  if (server >= peers_.size()) return;
  prefetch_session(step, server);
  if (step == 0) {
    ahead_.clear();
    TokenCodec::read_caps(frame.batch(), [&](CapId cap) { accounts_.prefetch(cap, ahead_.pools); });
  } else if (step == 1) {
    for (const Account* const account : ahead_.pools) account->prefetch_ask(server);
    TokenCodec(peers_[server].tokens).read_receipts(frame.batch(), [&](const Receipt& receipt) {
      ahead_.loans.emplace_back(servers[server].session, receipt.ask);
    });
  }
  for (const AskKey& loan : ahead_.loans) tokens_.loans().prefetch(step - 1, loan);
}

void Owner::prefetch_tick(int step, Instant now) {
  if (step == 0) {
    ahead_.clear();
    tokens_.prefetch_due(now, ahead_.pools);
    accounts_.prefetch_due(now, ahead_.plans);
  } else if (step == 1) {
    for (const Account* const account : ahead_.pools) account->prefetch_turn();
    for (const Account* const account : ahead_.plans) account->prefetch_plan();
  } else {
    for (const Account* const account : ahead_.pools) {
      if (!account->queue.waiters.empty()) prefetch_session(step - 2, account->queue.waiters[0].server);
    }
  }
  if (step < 2) timers_.peek_due(now, [&](ServerIndex server) { prefetch_session(step, server); });
}

void Owner::prefetch_session(int step, ServerIndex server) const {
  const Peer& peer = peers_[server];
  if (step == 0) {
    prefetch_object(peer);
    prefetch_object(servers[server]);
  }
  if (step == 1 && peer.stream) prefetch_object(*peer.stream);
  if (step == 2 && peer.stream) peer.stream->prefetch_batches();
}

}  // namespace tidegate
