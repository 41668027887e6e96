#pragma once

// All that the library exports.
#pragma GCC visibility push(default)
#include "tidegate/tidegate.h"
#pragma GCC visibility pop
