#include "net/parcels.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "input.h"

// Each line is a part or a receipt from a faulty node that holds the key.
void tidegate::fuzz(std::string_view input) {
  Instant now;
  Parcels parcels(0, [](NodeId, const wire::Envelope& sent) {
    check(sent.parcel().data().size() <= Parcels::kPartBytes, "a part fits a datagram");
  });
  const std::vector<std::string> lines = absl::StrSplit(std::string(input), '\n');
  for (const std::string& line : lines) {
    parcels.post(now, server_id(1), std::string(20'000, 'x'));
    wire::Parcel parcel;
    if (!parcel.ParseFromString(line)) continue;
    const std::optional<std::string> frame = parcels.receive(now, server_id(1), parcel);
    check(!frame || frame->size() <= parcel.size(), "a frame is no longer than its parts say");
    parcels.tick(now += 200ms);
  }
}
