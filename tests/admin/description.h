#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "http/message.h"

namespace tidegate {

// src/operating/admin/openapi.json.
[[nodiscard]] const nlohmann::json& api_description();

// How an exchange differs from the description, or nothing. A request is held to it only if it succeeded.
[[nodiscard]] std::string departure_from_description(const http::Request& request,
                                                     const http::Response& response);

}  // namespace tidegate
