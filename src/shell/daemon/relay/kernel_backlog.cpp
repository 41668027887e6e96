#include "daemon/relay/kernel_backlog.h"

namespace tidegate {

void KernelBacklog::settle(Instant now) {
  const std::span outcomes = writer_.poll_departures(now);
  const Instant delayed_since = writer_.delayed_since();
  worker_.backlog().set_oldest(delayed_since);
  debt_.advance(now, delayed_since != kNever);  // First, as those packets may have waited into a new period.
  for (const auto& [payer, has_left, is_in_doubt] : outcomes) {
    debt_.remove(payer.caps, payer.charge.length);
    worker_.settle(payer.charge, has_left);
    worker_.backlog().add(payer.charge, payer.caps, -std::int64_t{payer.charge.length});
    if (is_in_doubt) worker_.doubt_bill();
  }
}

std::size_t KernelBacklog::drop_excess(PacketBatch& batch) {
  if (!debt_.is_active() || batch.headers.empty()) return 0;
  charges_.resize(batch.headers.size());
  worker_.classify(batch.headers, charges_);
  std::size_t kept = 0;
  for (std::size_t i = 0; i < charges_.size(); ++i) {
    const bool is_stalled = writer_.is_stalled(batch.datagrams[i].onward);
    if (debt_.admit(worker_.enforced_caps(charges_[i]), charges_[i].length, is_stalled)) {
      batch.datagrams[kept] = batch.datagrams[i];
      batch.headers[kept++] = batch.headers[i];
    } else {
      worker_.count_unsent(batch.headers[i]);
    }
  }
  batch.resize(kept);
  return charges_.size() - kept;
}

void KernelBacklog::add_unconfirmed() {
  for (const auto& [datagram, payer] : writer_.unconfirmed()) {
    payer->charge = worker_.postpone(header_of(datagram));
    payer->caps = worker_.enforced_caps(payer->charge);
    debt_.add(payer->caps, payer->charge.length);
    worker_.backlog().add(payer->charge, payer->caps, payer->charge.length);
  }
}

}  // namespace tidegate
