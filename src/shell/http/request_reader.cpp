#include "http/request_reader.h"

#include <limits>
#include <string_view>

namespace tidegate::http {

namespace beast = boost::beast;
using Error = beast::http::error;

// At least this much is left of any body in chunks. Given less, Beast can fail an assertion of its own.
constexpr std::size_t kLastChunkBytes = 5;

RequestReader::RequestReader(std::uint32_t header_bytes)
    : limit_(header_bytes),
      on_chunk_([this](std::uint64_t /*size*/, beast::string_view extensions, beast::error_code& error) {
        extension_bytes_ += extensions.size();
        if (extension_bytes_ > limit_) error = Error::header_limit;
      }) {
  parser_.header_limit(header_bytes);
  parser_.body_limit(std::numeric_limits<std::uint64_t>::max());  // Until the route is known.
  parser_.on_chunk_header(on_chunk_);
}

// RFC 9112, section 2.2: some clients end a body with a line break. These count towards the header's limit.
beast::error_code RequestReader::skip_empty_lines(beast::flat_buffer& input) {
  constexpr std::string_view kEmptyLine = "\r\n";
  while (header_bytes_ < limit_) {
    const std::string_view text(static_cast<const char*>(input.cdata().data()), input.size());
    if (text.empty() || text == "\r") return Error::need_more;
    if (!text.starts_with(kEmptyLine)) return {};
    input.consume(kEmptyLine.size());
    header_bytes_ += kEmptyLine.size();
  }
  return Error::header_limit;
}

// The parser never sees more than is allowed. It consumes a chunk's first line, or the trailers, only whole.
beast::error_code RequestReader::take(beast::flat_buffer& input) {
  if (!parser_.got_some()) {
    if (const beast::error_code error = skip_empty_lines(input)) return error;
  }
  const bool in_header = !parser_.is_header_done();
  while (!(in_header ? parser_.is_header_done() : parser_.is_done())) {
    if (input.size() < (!in_header && parser_.chunked() ? kLastChunkBytes : 1)) return Error::need_more;
    const std::size_t room = in_header ? limit_ - header_bytes_ : limit_;
    const bool fills_room = input.size() >= room;
    beast::error_code error;
    const std::size_t used = parser_.put(boost::asio::buffer(input.cdata(), room), error);
    input.consume(used);
    if (in_header) header_bytes_ += used;
    if (error == Error::need_more && fills_room) return Error::header_limit;
    if (error) return error;
  }
  return {};
}

}  // namespace tidegate::http
