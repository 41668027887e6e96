#pragma once

// Private to this component: it pulls in Asio and Beast, but not OpenSSL, so that a program with only a plain
// server does not link that.

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <string_view>
#include <utility>

#include "absl/strings/ascii.h"
#include "http/message.h"

namespace tidegate::http {

namespace asio = boost::asio;
namespace beast = boost::beast;

// Completes with an error code instead of throwing it.
inline constexpr asio::as_tuple_t<asio::use_awaitable_t<>> kWithError;

// A server's end of one connection.
class Channel {
 public:
  using Answer = beast::http::response<beast::http::string_body>;

  virtual ~Channel() = default;

  [[nodiscard]] virtual beast::tcp_stream& tcp() = 0;
  virtual asio::awaitable<void> shake_hands() { co_return; }
  virtual asio::awaitable<beast::error_code> read_some(beast::flat_buffer& buffer) = 0;
  virtual asio::awaitable<void> write(std::string_view text) = 0;
  virtual asio::awaitable<void> write(Answer& answer) = 0;
};

template <typename Transport>
class ChannelOver : public Channel {
 public:
  template <typename... Arguments>
  explicit ChannelOver(asio::ip::tcp::socket socket, Arguments... arguments)
      : stream_(std::move(socket), std::move(arguments)...) {}

  [[nodiscard]] beast::tcp_stream& tcp() final { return beast::get_lowest_layer(stream_); }

  asio::awaitable<beast::error_code> read_some(beast::flat_buffer& buffer) final {
    const auto room = buffer.prepare(beast::read_size(buffer, buffer.max_size()));
    const auto [error, bytes] = co_await receive(room);
    buffer.commit(bytes);
    co_return error;
  }
  asio::awaitable<void> write(std::string_view text) final {
    co_await asio::async_write(stream_, asio::buffer(text), asio::use_awaitable);
  }
  asio::awaitable<void> write(Answer& answer) final {
    co_await beast::http::async_write(stream_, answer, asio::use_awaitable);
  }

 protected:
  [[nodiscard]] Transport& stream() { return stream_; }

 private:
  auto receive(asio::mutable_buffer room) {
    return asio::async_initiate<decltype(kWithError), void(beast::error_code, std::size_t)>(
        [this, room](auto handler) { stream_.async_read_some(room, std::move(handler)); }, kWithError);
  }

  Transport stream_;
};

// Beast reads no more than its buffer has room for, which starts at 512 bytes.
inline constexpr std::size_t kBodyBufferBytes = std::size_t{64} * 1024;

[[nodiscard]] inline Fields headers_of(const beast::http::fields& fields) {
  Fields headers;
  for (const auto& field : fields) {
    headers.emplace(absl::AsciiStrToLower(std::string(field.name_string())), std::string(field.value()));
  }
  return headers;
}

}  // namespace tidegate::http
