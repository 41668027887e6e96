#pragma once

#include <utility>
#include <vector>

#include "session/ordered_stream.h"

namespace tidegate {

// One end of a link with one stream. The test carries its datagrams.
class LinkEnd final : private Outbox {
 public:
  explicit LinkEnd(Duration round_trip, Duration frame_gap = {})
      : link(links.open(allocator_id(0), round_trip, frame_gap)) {}

  std::vector<wire::SliceBundle> flush(Instant now) {
    links.flush(now);
    return std::exchange(sent_, {});
  }

  void receive(Instant now, const wire::SliceBundle& bundle, OrderedStream::Deliver deliver) {
    for (const wire::SliceMessage& message : bundle.messages()) {
      if (message.shard() == 0) stream.receive(now, bundle, message.frame(), deliver);
    }
  }

  // Returns how many batches they bring.
  int receive(Instant now, const std::vector<wire::SliceBundle>& bundles) {
    int batches = 0;
    for (const wire::SliceBundle& bundle : bundles)
      receive(now, bundle, [&](const auto&, Instant) { ++batches; });
    return batches;
  }

  Links links{server_id(0), *this};
  Link& link;
  OrderedStream stream{link};

 private:
  void send(NodeId /*to*/, const wire::Envelope& message) override { sent_.push_back(message.slice()); }

  std::vector<wire::SliceBundle> sent_;
};

}  // namespace tidegate
