#include "input.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tidegate::fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
