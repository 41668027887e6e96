#pragma once

#include "policy/census.h"
#include "session/ordered_stream.h"

namespace tidegate {

// Adds the rates to a batch that leaves by `due`.
void write(const AddressRates& rates, OrderedStream& stream, Instant due);

[[nodiscard]] AddressRates read(const wire::AddressRates& in);

}  // namespace tidegate
