#pragma once

#include "base/node_id.h"
#include "net/endpoint.h"
#include "net/keyring.h"

// Release 0.4.0 tells its successor nothing of its key or its ports, so the successor asks at those ports.
// Each question may block for some seconds. Both answers are false if nothing takes the connection.
namespace tidegate::attach {

// Whether what listens there is not `server`, or does not know these keys.
[[nodiscard]] bool refuses_greeting(const Endpoint& control, NodeId server, const Keyring& keys);

// Whether what listens there is not `server`.
[[nodiscard]] bool is_strangers(const Endpoint& health, NodeId server);

}  // namespace tidegate::attach
