#include "daemon/relay/kernel_backlog.h"

#include "datapath/kernel_queue.h"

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
    count_as_joined(payer, -1);
    if (is_in_doubt) worker_.doubt_bill();
  }
  if (KernelQueue{.oldest = delayed_since}.is_stalled(now)) follow_table(now);
}

// A packet is billed by the table that it passed. But when it leaves, it counts against its present caps.
void KernelBacklog::follow_table(Instant now) {
  const std::uint32_t version = worker_.table_version();
  if (version == table_version_ || now < classified_at_ + KernelQueue::kStalledAfter) return;
  table_version_ = version;
  classified_at_ = now;
  writer_.for_each_held([&](DepartureWatch::Payer& payer) {
    if (payer.charge.length == 0) return;  // A probe.
    count_as_joined(payer, -1);
    worker_.classify({&payer.header, 1}, {&payer.joined, 1});
    if (payer.joined.source == payer.charge.source) payer.joined.source = kNoGroup;
    if (payer.joined.destination == payer.charge.destination) payer.joined.destination = kNoGroup;
    count_as_joined(payer, 1);
    for (const CapId cap : {cap_id(payer.joined.source, Direction::kEgress),
                            cap_id(payer.joined.destination, Direction::kIngress)}) {
      if (group_of(cap) != kNoGroup) worker_.backlog().note_joined(cap);
    }
  });
}

void KernelBacklog::count_as_joined(const DepartureWatch::Payer& payer, std::int64_t sign) {
  if (payer.joined.length != 0) worker_.backlog().add(payer.joined, {}, sign * payer.joined.length);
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
    payer->header = header_of(datagram);
    payer->charge = worker_.postpone(payer->header);
    payer->caps = worker_.enforced_caps(payer->charge);
    debt_.add(payer->caps, payer->charge.length);
    worker_.backlog().add(payer->charge, payer->caps, payer->charge.length);
  }
}

}  // namespace tidegate
