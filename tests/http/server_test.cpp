#include "http/server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>
#include <semaphore>

#include "base/time.h"
#include "http/connection.h"
#include "http/server_fixture.h"
#include "support/scratch_dir.h"

namespace tidegate::http {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::StartsWith;

TEST_F(HttpServer, DecodesParametersAndNamesTheCaller) {
  start();
  Request request = put("pen", "body");
  request.path = "/things/" + percent_encode("a/b c");
  request.query["q"] = "1&2=+";
  EXPECT_EQ(send(request)->body, "writer|a/b c|1&2=+|body");
}

TEST_F(HttpServer, TakesAWholeUrlAsTheTarget) {
  router.add(
      {"GET", "/", Access::kPublic, [](const Request&, const Reply& reply) { reply({.body = "root"}); }});
  start();
  const auto get = [&](const std::string& target) { return send_raw("GET " + target + " HTTP/1.0\r\n\r\n"); };
  EXPECT_THAT(get("http://127.0.0.1:80/open?q=http://a/b"), HasSubstr("||http://a/b|"));
  EXPECT_THAT(get("HTTPS://[::1]/open"), HasSubstr("|||"));
  EXPECT_THAT(get("http://localhost"), HasSubstr("root"));
  EXPECT_THAT(get("http://localhost?q=/open"), HasSubstr("root"));
  EXPECT_THAT(send_raw("PUT http://localhost/things/a HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpServer, SkipsEmptyLinesBeforeARequestUpToTheHeadersLimit) {
  options.limits.header_bytes = 100;
  start();
  const std::string request = "\r\n\r\nGET /open HTTP/1.0\r\n\r\n";
  const RawClient client(*server);
  client.send_in_pieces(request, 1);
  EXPECT_THAT(client.read_to_end(), StartsWith("HTTP/1.1 200"));
  std::string lines;
  while (lines.size() < 100) lines += "\r\n";
  EXPECT_THAT(send_raw(lines + request), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServer, RefusesByTokenPathAndMethod) {
  start();
  EXPECT_EQ(send(put("stranger"))->status, 401);
  EXPECT_EQ(send({.method = "PUT", .path = "/things/a"})->status, 401);
  EXPECT_EQ(send(put("eye"))->status, 403);
  EXPECT_EQ(send({.method = "GET", .path = "/open"})->status, 200);
  EXPECT_EQ(send({.method = "GET", .path = "/open/more"})->status, 404);
  EXPECT_EQ(send({.method = "GET", .path = "/things/a"})->headers.at("allow"), "PUT");
}

TEST_F(HttpServer, LimitsBodiesHoweverTheyAreFramed) {
  start();
  EXPECT_EQ(send(put("pen", std::string(10, 'x')))->status, 200);
  EXPECT_TRUE(absl::IsOutOfRange(status_of(*send(put("pen", std::string(1'000'000, 'x'))))));

  const std::string head = "PUT /things/a HTTP/1.1\r\nAuthorization: Bearer pen\r\nConnection: close\r\n";
  const std::string chunked = head + "Transfer-Encoding: chunked\r\n\r\n6\r\nabcdef\r\n";
  EXPECT_THAT(send_raw(chunked + "0\r\n\r\n"), HasSubstr("writer|a||abcdef"));
  EXPECT_THAT(send_raw(chunked + "6\r\nabcdef\r\n0\r\n\r\n"), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(send_raw(head + "Content-Length: 99999999999\r\n\r\n"), StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServer, AnswersHeadAsGetWithoutTheBody) {
  start();
  const std::string answers =
      send_raw("HEAD /open HTTP/1.1\r\n\r\nGET /open HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(answers, StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(answers, HasSubstr("Content-Length: 3\r\n\r\nHTTP/1.1 200"));
  EXPECT_THAT(send_raw("HEAD /things/a HTTP/1.0\r\n\r\n"),
              testing::AllOf(StartsWith("HTTP/1.1 405"), testing::EndsWith("\r\n\r\n")));
}

TEST_F(HttpServer, AnswersMalformedRequests) {
  start();
  EXPECT_THAT(send_raw("\x01\x02 nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_raw("GET /open?q=%zz HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_raw("GET /open HTTP/1.1\r\nX: " + std::string(20'000, 'x') + "\r\n\r\n"),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServer, ServesSeveralRequestsOnOneConnection) {
  start();
  EXPECT_THAT(
      send_raw("GET /open?q=one HTTP/1.1\r\n\r\nGET /open?q=two HTTP/1.1\r\nConnection: close\r\n\r\n"),
      ContainsRegex("one.*two"));
}

TEST_F(HttpServer, DropsAConnectionThatStalls) {
  options.limits.idle = 20ms;
  start();
  EXPECT_EQ(send_raw("GET /open HTT"), "");
}

TEST_F(HttpServer, RefusesCallsPastTheRateAndTheMemory) {
  options.limits.body_bytes_in_flight = 4;
  router.add({"GET", "/large", Access::kPublic, [](const Request&, const Reply& reply) {
                reply({.render = [] { return std::string(1'000'000, 'x'); }});
              }});
  start();
  EXPECT_EQ(send({.method = "GET", .path = "/large"})->status, 429);
  EXPECT_EQ(send(put("pen", "1234"))->status, 200);
  EXPECT_EQ(send(put("pen", "12345"))->status, 429);
  options.limits.calls_per_second = 0;
  start();
  EXPECT_EQ(send(put("pen"))->status, 429);
}

TEST_F(HttpServer, AnswersForAHandlerThatIsLateOrThrows) {
  std::promise<Reply> kept;
  router.add({.method = "GET",
              .pattern = "/late",
              .access = Access::kPublic,
              .handler = [&kept](const Request&, Reply reply) { kept.set_value(std::move(reply)); },
              .timeout = 10ms});
  router.add({.method = "GET",
              .pattern = "/throws",
              .access = Access::kPublic,
              .handler = [](const Request&, const Reply&) { throw std::runtime_error("slip"); },
              .slow = true});
  start();
  const auto late = send({.method = "GET", .path = "/late"});
  EXPECT_EQ(late->status, 503);
  EXPECT_EQ(late->body.find("saved"), std::string::npos);
  EXPECT_EQ(send({.method = "GET", .path = "/throws"})->status, 500);
  server.reset();
  kept.get_future().get()({});  // Harmless, even now.
}

TEST_F(HttpServer, LeavesNoSocketToAChildProcess) {
  const auto sockets_of_a_child = [] { return std::system("exit $(ls -l /proc/$$/fd | grep -c socket:)"); };
  const int before = sockets_of_a_child();
  start();
  const RawClient client(*server);
  ASSERT_THAT(send_raw("GET /open HTTP/1.0\r\n\r\n"), HasSubstr("200"));  // So the first has been accepted.
  EXPECT_EQ(sockets_of_a_child(), before);
}

TEST_F(HttpServer, RefusesPlainHttpBeyondLoopback) {
  options.listen = "0.0.0.0:0";
  EXPECT_THAT(Server::start(options, router).status().ToString(), HasSubstr("TLS certificate"));
}

TEST_F(HttpServer, ChecksCertificatesAndFollowsARenewal) {
  const ScratchDir dir;
  make_certificate(dir / "served", "127.0.0.1");
  std::filesystem::copy(dir / "served.pem", dir / "old.pem");
  options.tls_certificate_file = dir / "served.pem";
  options.tls_key_file = dir / "served.key";
  start();
  EXPECT_EQ(send(put("pen"), {dir / "old.pem"})->status, 200);
  EXPECT_TRUE(absl::IsUnauthenticated(send(put("pen")).status()));

  make_certificate(dir / "served", "127.0.0.1");
  EXPECT_EQ(send(put("pen"), {dir / "served.pem"})->status, 200);
  EXPECT_FALSE(send(put("pen"), {dir / "old.pem"}).ok());

  make_certificate(dir / "served", "127.0.0.2");
  EXPECT_THAT(send(put("pen"), {dir / "served.pem"}).status().ToString(), HasSubstr("IP address mismatch"));
}

TEST_F(HttpServer, KeepsItsCertificateWhileOnlyTheKeyIsNew) {
  const ScratchDir dir;
  make_certificate(dir / "served", "127.0.0.1");
  options.tls_certificate_file = dir / "served.pem";
  options.tls_key_file = dir / "served.key";
  start();
  make_certificate(dir / "next", "127.0.0.1", "rsa:2048");
  std::filesystem::rename(dir / "next.key", dir / "served.key");
  EXPECT_TRUE(send(put("pen"), {dir / "served.pem"}).ok());
}

TEST_F(HttpServer, LargeBodiesDoNotHoldUpOtherCalls) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future().share();
  std::counting_semaphore<> stuck(0);
  const auto stall = [&stuck, released] {
    stuck.release();
    released.wait();
    return std::string("done");
  };
  router.add({"PUT", "/large", Access::kPublic,
              [stall](const Request&, const Reply& reply) { reply({.body = stall()}); },
              /*max_body=*/1 << 20, /*timeout=*/60s});
  router.add(
      {"GET", "/large", Access::kPublic,
       [stall](const Request&, const Reply& reply) { reply({.render = stall, .render_is_long = true}); },
       /*max_body=*/0, /*timeout=*/60s});
  start();
  auto written = std::async(std::launch::async, [&] {
    return send({.method = "PUT", .path = "/large", .body = std::string(100'000, ' ')});
  });
  auto read = std::async(std::launch::async, [&] { return send({.method = "GET", .path = "/large"}); });
  EXPECT_TRUE(stuck.try_acquire_for(20s) && stuck.try_acquire_for(20s));
  EXPECT_TRUE(send({.method = "GET", .path = "/open"}).ok());
  release.set_value();
  EXPECT_EQ(written.get().value().body, "done");
  EXPECT_EQ(read.get().value().body, "done");
}

}  // namespace
}  // namespace tidegate::http
