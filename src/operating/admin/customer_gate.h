#pragma once

#include "admin/node_link.h"
#include "http/server.h"

namespace tidegate::admin {

// Serves the holders of groups' tokens. It refuses every route but a few, narrows those to the token's group,
// and takes out of each answer what is about others. See journal/customer-tokens.md.
[[nodiscard]] http::Guests customer_gate(const NodeLink& link);

}  // namespace tidegate::admin
