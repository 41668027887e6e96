#include "sim/slice_entries.h"

#include "session/codec.h"

namespace tidegate::sim {

void count_entries(const wire::SliceBundle& bundle, SliceTraffic& traffic) {
  for (const wire::SliceMessage& message : bundle.messages()) {
    const wire::SliceBatch& batch = message.frame().batch();
    traffic.grants += batch.grants_size() + batch.advice_size();
    traffic.reports += batch.holdings_size() + batch.reports_size();
    traffic.token_requests += TokenCodec::count_asks(batch);
  }
}

}  // namespace tidegate::sim
