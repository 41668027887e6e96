#pragma once

#include <map>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate {

// Now and then connects to TCP ports that nothing else uses, and closes at once. A firewall may pass the
// datagrams by which an idle network is checked, and nothing else.
class PortProbe {
 public:
  // Call it about twice a second with the ports that should answer. It forgets all others.
  void look(Instant now, const std::map<NodeId, Endpoint>& ports);

  [[nodiscard]] std::vector<NodeId> closed() const;

 private:
  struct Port {
    Fd attempt;  // Since the last look.
    Instant next_try = kLongAgo;
    unsigned failures = 0;  // In a row.
  };

  std::map<NodeId, Port> ports_;
};

}  // namespace tidegate
