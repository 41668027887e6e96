#include "admin/token_store.h"

#include <gtest/gtest.h>

#include <thread>

#include "net/clock.h"
#include "net/fd.h"
#include "support/few_descriptors.h"
#include "support/scratch_dir.h"

namespace tidegate::admin {
namespace {

TEST(TokenStore, ReadsAFileAgainThatItCouldNotRead) {
  const ScratchDir dir;
  const std::string kept = "kept write 0123456789abcdef\n";
  ASSERT_TRUE(write_private_file(dir / "tokens", kept + "revoked write fedcba9876543210\n").ok());
  TokenStore store(dir / "tokens");
  ASSERT_TRUE(store.authenticate("fedcba9876543210"));

  ASSERT_TRUE(write_private_file(dir / "tokens", kept).ok());
  {
    const FewDescriptors none(0);
    EXPECT_TRUE(store.authenticate("0123456789abcdef"));
    EXPECT_FALSE(store.status().ok());
  }
  EXPECT_FALSE(store.authenticate("fedcba9876543210"));
  EXPECT_TRUE(store.status().ok());
}

TEST(TokenStore, FollowsItsFileWhileNobodyCalls) {
  const ScratchDir dir;
  ASSERT_TRUE(write_private_file(dir / "tokens", "kept write 0123456789abcdef\n").ok());
  const TokenStore store(dir / "tokens");
  std::filesystem::remove(dir / "tokens");
  for (const Instant end = local_now() + 20s; store.was_in_force() && local_now() < end;)
    std::this_thread::sleep_for(5ms);
  EXPECT_FALSE(store.was_in_force());
}

}  // namespace
}  // namespace tidegate::admin
