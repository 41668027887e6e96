#include <atomic>
#include <filesystem>

#include "http/server_fixture.h"
#include "support/few_descriptors.h"
#include "support/scratch_dir.h"

namespace tidegate::http {
namespace {

using ::testing::StartsWith;

TEST_F(HttpServer, RefusesAWriteWhoseTokenIsRevokedWhileItsBodyComes) {
  std::atomic<bool> revoked = false;
  options.authenticate = [&revoked](std::string_view) {
    return revoked ? std::nullopt : std::optional(Caller{"writer", Access::kWrite});
  };
  start();
  const RawClient client(*server);
  ASSERT_TRUE(
      client.send("PUT /things/a HTTP/1.1\r\nAuthorization: Bearer pen\r\nExpect: "
                  "100-continue\r\nContent-Length: 2\r\n\r\n"));
  ASSERT_THAT(client.read_some(), StartsWith("HTTP/1.1 100"));
  revoked = true;
  ASSERT_TRUE(client.send("hi"));
  EXPECT_THAT(client.read_some(), StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpServer, LoadsARenewedCertificateThatItCouldNotReadAtFirst) {
  const ScratchDir dir;
  make_certificate(dir / "served", "127.0.0.1");
  std::filesystem::copy(dir / "served.pem", dir / "old.pem");
  options.tls_certificate_file = dir / "served.pem";
  options.tls_key_file = dir / "served.key";
  start();
  make_certificate(dir / "served", "127.0.0.1");
  {
    const FewDescriptors one_for_each_end(2);
    EXPECT_THAT(send_raw("not TLS\r\n\r\n"), ::testing::Not(StartsWith("HTTP")));
  }
  EXPECT_TRUE(send(put("pen"), {dir / "served.pem"}).ok());
  EXPECT_FALSE(send(put("pen"), {dir / "old.pem"}).ok());
}

}  // namespace
}  // namespace tidegate::http
