#include <algorithm>
#include <optional>
#include <string>

#include "base/check.h"
#include "http/request_reader.h"
#include "input.h"

namespace {

namespace beast = boost::beast;

constexpr std::uint32_t kHeaderBytes = 160;
constexpr std::size_t kBodyBytes = 200;

// All that was read of a request, if it is accepted.
std::optional<std::string> read_in_pieces(std::string_view input, std::size_t piece) {
  tidegate::http::RequestReader reader(kHeaderBytes);
  auto& parser = reader.parser();
  beast::flat_buffer buffer;
  while (!parser.is_done()) {
    const bool in_header = !parser.is_header_done();
    const beast::error_code error = reader.take(buffer);
    if (!error && in_header) {
      if (parser.content_length().value_or(0) > kBodyBytes) return std::nullopt;
      parser.body_limit(kBodyBytes);
    }
    if (!error) continue;
    if (error != beast::http::error::need_more || input.empty()) return std::nullopt;
    tidegate::check(buffer.size() < kHeaderBytes, "no more waits than the limit");
    const std::size_t size = std::min(piece, input.size());
    buffer.commit(boost::asio::buffer_copy(buffer.prepare(size), boost::asio::buffer(input)));
    input.remove_prefix(size);
  }
  std::string read = std::string(parser.get().target()) + '\n';
  for (const auto& field : parser.get())
    read += std::string(field.name_string()) + std::string(field.value());
  tidegate::check(read.size() <= 2 * std::size_t{kHeaderBytes}, "headers and trailers keep their limit");
  tidegate::check(parser.get().body().size() <= kBodyBytes, "a body keeps its limit");
  return read + '\n' + parser.get().body() + std::to_string(input.size() + buffer.size());
}

}  // namespace

void tidegate::fuzz(std::string_view input) {
  const std::optional<std::string> whole = read_in_pieces(input, input.size());
  for (const std::size_t piece : {1, 2, 3, 4, 7, 50})
    check(read_in_pieces(input, piece) == whole, "a request means the same however it is split");
}
