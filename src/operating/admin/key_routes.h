#pragma once

#include <functional>

#include "admin/service.h"
#include "net/keyring.h"

namespace tidegate::admin {

// Those in force. It is called on the node's thread.
using ClusterKeys = std::function<Keyring()>;

// Issuing and revoking servers' own keys.
void add_key_routes(http::Router& router, PostToNode post, ClusterKeys cluster_keys);

}  // namespace tidegate::admin
