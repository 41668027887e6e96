#pragma once

#include <initializer_list>

#include "net/fd.h"

namespace tidegate {

// Blocks these signals in this thread and in those that it starts, and delivers them to a descriptor instead.
[[nodiscard]] Fd open_signals(std::initializer_list<int> numbers);

// The next signal's number, or 0 if none is waiting.
[[nodiscard]] int take_signal(const Fd& signals);

}  // namespace tidegate
