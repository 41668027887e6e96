#pragma once

// Private to this component: it pulls in Beast.

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace tidegate::http {

// Parses one request, within limits that do not depend on how its bytes are split. Beast's own limit counts
// only the header bytes that it has yet to consume, and nothing of chunks' extensions or of trailers.
class RequestReader {
 public:
  using Parser = boost::beast::http::request_parser<boost::beast::http::string_body>;

  // `header_bytes` bounds the header, the extensions of all chunks together, and the trailers.
  explicit RequestReader(std::uint32_t header_bytes);
  RequestReader(const RequestReader&) = delete;
  RequestReader& operator=(const RequestReader&) = delete;

  // Consumes `input` up to the end of the header or, once that has been read, of the request. Returns
  // `need_more` if it ends before that.
  [[nodiscard]] boost::beast::error_code take(boost::beast::flat_buffer& input);

  [[nodiscard]] Parser& parser() { return parser_; }

 private:
  [[nodiscard]] boost::beast::error_code skip_empty_lines(boost::beast::flat_buffer& input);

  std::size_t limit_;
  std::size_t header_bytes_ = 0;
  std::size_t extension_bytes_ = 0;
  std::function<void(std::uint64_t, boost::beast::string_view, boost::beast::error_code&)> on_chunk_;
  Parser parser_;
};

}  // namespace tidegate::http
