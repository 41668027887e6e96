#pragma once

#include "http/router.h"

namespace tidegate::monitor {

// The page's files are public, as a browser cannot send a bearer token for them. They hold no data: the page
// asks for a token, and calls the API with it.
void add_status_page(http::Router& router);

}  // namespace tidegate::monitor
