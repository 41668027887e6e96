#pragma once

namespace tidegate {

// A hash table holds a prefix as the aligned blocks that make it up, whose host bits are a multiple of this.
// A longer stride means fewer probes for a look-up, but more entries for a server to write while its lease
// runs.
inline constexpr unsigned kBlockStride = 2;

}  // namespace tidegate
