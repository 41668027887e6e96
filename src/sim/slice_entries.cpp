#include "sim/slice_entries.h"

#include "slices/codec.h"

namespace tidegate::sim {

std::string spell_out(wire::Envelope message) {
  if (SliceFrame frame; message.slice().has_packed_frame() && unpack(message.slice().packed_frame(), frame))
    encode(frame, *message.mutable_slice()->mutable_frame());
  return message.SerializeAsString();
}

void count_entries(const wire::SliceMessage& message, SliceTraffic& traffic) {
  thread_local SliceFrame frame;
  if (!message.has_packed_frame() || !unpack(message.packed_frame(), frame)) return;
  traffic.grants += frame.batch.grants.size();
  traffic.reports += frame.batch.holdings.size();
  for (const ReportEntry& entry : frame.batch.reports) {
    ++(entry.report.ask.lengths.empty() ? traffic.reports : traffic.token_requests);
  }
}

}  // namespace tidegate::sim
