#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "cluster/by_hand.h"

namespace tidegate {
namespace {

using testing::HasSubstr;

class Certificate : public ByHand {
 protected:
  // Only `openssl ca` can set the dates.
  void issue(int days_old, int days_left) {
    const std::string script = fmt::format(
        R"sh(cd {} && : >index && echo 01 >serial &&
printf '[ca]\ndefault_ca=d\n[d]\ndatabase=index\nserial=serial\nnew_certs_dir=.\ndefault_md=sha256\npolicy=p\n\
copy_extensions=copy\n[p]\ncommonName=supplied\n' >ca.cnf &&
{{ test -f api.key || openssl genpkey -algorithm ed25519 -out api.key; }} &&
openssl req -new -key api.key -subj /CN=a0 -addext subjectAltName=IP:127.0.0.1 -out request &&
openssl ca -batch -config ca.cnf -selfsign -keyfile api.key -in request -notext -out next.crt 2>/dev/null \
  -startdate $(date -ud '-{} days' +%y%m%d%H%M%SZ) -enddate $(date -ud '+{} days' +%y%m%d%H%M%SZ) &&
mv next.crt api.crt)sh",
        scratch.path().string(), days_old, days_left);
    ASSERT_EQ(Program({"-c", script}, "/bin/sh").finish().exit_code, 0);
  }

  std::string get(const std::string& path) {
    const std::string script = fmt::format(
        R"sh(cd {} && curl -s --cacert api.crt -H "Authorization: Bearer $(cat tokens)" https://{}{})sh",
        scratch.path().string(), ports[1], path);
    return Program({"-c", script}, "/bin/sh").finish().output;
  }

  bool status_warns_in(const char* list) {
    const nlohmann::json status = nlohmann::json::parse(get("/v1/status"), nullptr, false);
    return status.contains(list) && status[list].dump().find("certificate expires at") != std::string::npos;
  }

  bool metric_comes_to(const std::string& value) {
    return wait_until(kPatience, [&] {
      return get("/metrics").find("tidegate_api_certificate_expires_soon " + value) != std::string::npos;
    });
  }
};

TEST_F(Certificate, OneThatSoonExpiresIsANoteAndThenAProblemUntilItIsRenewed) {
  std::string text = read_small_file(config).value();
  text.insert(1, R"("tls_certificate_file": "api.crt", "tls_key_file": "api.key", )");
  ASSERT_TRUE(write_private_file(config, text).ok());
  issue(345, 20);
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  const Program allocator(command("allocator", "a0"));
  ASSERT_TRUE(metric_comes_to("1"));
  EXPECT_THAT(get("/metrics"), HasSubstr("tidegate_api_certificate_expiry_timestamp_seconds 1"));
  EXPECT_TRUE(status_warns_in("notes") && !status_warns_in("problems"));

  issue(360, 5);
  EXPECT_TRUE(wait_until(kPatience, [&] { return status_warns_in("problems"); }));

  issue(1, 1);  // A short life is not cause enough.
  EXPECT_TRUE(metric_comes_to("0"));
  EXPECT_FALSE(status_warns_in("notes") || status_warns_in("problems"));
}

}  // namespace
}  // namespace tidegate
