#pragma once

#include <string>

#include "watch/quota_watch.h"

namespace tidegate::monitor {

// The answer to GET /v1/groups/{name}/quota.
[[nodiscard]] std::string quota_json(const QuotaReport& report);

}  // namespace tidegate::monitor
