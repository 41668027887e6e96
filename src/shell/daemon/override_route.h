#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "http/router.h"
#include "net/keyring.h"
#include "node/server_node.h"

// The operator's switch on a server's health port. That port speaks plain HTTP and must work with every
// allocator gone, so a caller sends no token. It signs its order with that server's key, and the order quotes
// a challenge that is good once, for a few seconds, at one process.
namespace tidegate {

inline constexpr const char* kOverridePath = "/v1/override";
inline constexpr const char* kSignatureHeader = "tidegate-signature";

// The value of kSignatureHeader for a request's body.
[[nodiscard]] std::string sign_override(const Keyring& keys, std::string_view body);

// Runs a task on the thread that drives the node.
using NodeVisitor = std::function<void(std::function<void(Instant, ServerNode&)> task)>;

// `keys` are those in force. They are read on that thread, for each order.
void add_override_routes(http::Router& router, const Keyring& keys, const NodeVisitor& visit);

}  // namespace tidegate
