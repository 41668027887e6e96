// The limits of a request hold however its bytes are split.
#include "http/server_fixture.h"

namespace tidegate::http {
namespace {

using ::testing::EndsWith;
using ::testing::StartsWith;

constexpr std::size_t kLimit = ServerLimits().header_bytes;

// Header lines of just so many bytes in all.
std::string lines(std::size_t bytes) {
  std::string text = "a:" + std::string(bytes % 4, 'x') + "\r\n";
  while (text.size() < bytes) text += "a:\r\n";
  return text;
}

std::string get_of(std::size_t bytes) {
  const std::string start = "GET /open?q=abc HTTP/1.1\r\nConnection: close\r\n";
  return start + lines(bytes - start.size() - 2) + "\r\n";
}

class HttpPieces : public HttpServer, public ::testing::WithParamInterface<std::size_t> {
 protected:
  HttpPieces() { start(); }

  [[nodiscard]] std::string answer_to(const std::string& request) const {
    const RawClient client(*server);
    client.send_in_pieces(request, GetParam());
    return client.read_to_end();
  }

  [[nodiscard]] std::string answer_to_chunks(const std::string& chunks) const {
    return answer_to(
        "PUT /things/a HTTP/1.1\r\nAuthorization: Bearer pen\r\nConnection: close\r\n"
        "Transfer-Encoding: chunked\r\n\r\n" +
        chunks);
  }
};

TEST_P(HttpPieces, HeadersMayReachTheLimitAndNotPassIt) {
  EXPECT_THAT(answer_to(get_of(kLimit)), StartsWith("HTTP/1.1 200"));
  for (std::size_t excess = 1; excess <= 4; ++excess)
    EXPECT_THAT(answer_to(get_of(kLimit + excess)), StartsWith("HTTP/1.1 431")) << excess;
}

TEST_P(HttpPieces, HeadersWithoutAnEndAreRefused) {
  EXPECT_THAT(answer_to("GET /open HTTP/1.1\r\n" + lines(2 * kLimit)), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(answer_to("GET /" + std::string(2 * kLimit, 'x')), StartsWith("HTTP/1.1 431"));
}

TEST_P(HttpPieces, TrailersHaveTheSameLimit) {
  EXPECT_THAT(answer_to_chunks("2\r\nhi\r\n0\r\n" + lines(kLimit - 16) + "\r\n"), EndsWith("writer|a||hi"));
  EXPECT_THAT(answer_to_chunks("2\r\nhi\r\n0\r\n" + lines(kLimit) + "\r\n"), StartsWith("HTTP/1.1 431"));
}

TEST_P(HttpPieces, ChunkExtensionsHaveItTogether) {
  const std::string chunk = "1;" + std::string(kLimit / 3, 'e') + "\r\nx\r\n";
  EXPECT_THAT(answer_to_chunks(chunk + chunk + "0\r\n\r\n"), EndsWith("writer|a||xx"));
  EXPECT_THAT(answer_to_chunks(chunk + chunk + chunk + "0\r\n\r\n"), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(answer_to_chunks("1;" + std::string(kLimit, 'e')), StartsWith("HTTP/1.1 431"));
}

TEST_P(HttpPieces, ChunksMayReachTheBodysLimitAndNotPassIt) {
  EXPECT_THAT(answer_to_chunks("9\r\n123456789\r\n1\r\nx\r\n0\r\n\r\n"), EndsWith("123456789x"));
  EXPECT_THAT(answer_to_chunks("9\r\n123456789\r\n2\r\nxy\r\n0\r\n\r\n"), StartsWith("HTTP/1.1 413"));
}

INSTANTIATE_TEST_SUITE_P(Of, HttpPieces, ::testing::Values(23, 400, 5'001, 100'000));

}  // namespace
}  // namespace tidegate::http
