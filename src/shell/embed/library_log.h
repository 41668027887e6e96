#pragma once

#include <memory>

#include "daemon/log_queue.h"

namespace tidegate::embed {

// While anybody holds the result, the library's lines go on to spdlog's default logger. They reach it through
// a queue, as that logger is the host's, and may block.
[[nodiscard]] std::shared_ptr<LogThread> open_log();

}  // namespace tidegate::embed
