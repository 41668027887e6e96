#pragma once

#include "base/node_id.h"
#include "net/endpoint.h"
#include "net/keyring.h"

// Release 0.4.0 tells its successor nothing of its key, its ports or its lease, so the successor asks at
// those ports. Each question may block for some seconds. All answers are false if nothing takes the
// connection.
namespace tidegate::attach {

// Whether what listens there is not `server`, or does not know these keys.
[[nodiscard]] bool refuses_greeting(const Endpoint& control, NodeId server, const Keyring& keys);

// Whether what listens there is not `server`.
[[nodiscard]] bool is_strangers(const Endpoint& health, NodeId server);

// Whether it is ready, but has no lease.
[[nodiscard]] bool forwards_without_lease(const Endpoint& health);

}  // namespace tidegate::attach
