#include "net/endpoint.h"

#include <gtest/gtest.h>

namespace tidegate {
namespace {

TEST(Endpoint, KeepsAnAddressAsWritten) {
  for (const char* text : {"10.0.0.1:4789", "0.0.0.0:0", "[2001:db8::1]:4789", "[::ffff:10.0.0.1]:1"})
    EXPECT_EQ(Endpoint::resolve(text).value().to_string(), text);
}

TEST(Endpoint, RefusesWhatWouldBeReadAsAnotherAddress) {
  for (const char* text : {"010.000.000.001:4789", "10.0.1:4789", "0xa.0.0.1:4789", "4789:4789"})
    EXPECT_TRUE(absl::IsInvalidArgument(Endpoint::resolve(text).status())) << text;
}

}  // namespace
}  // namespace tidegate
