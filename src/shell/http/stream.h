#pragma once

// Private to this component: it pulls in Asio and Beast.

#include <boost/asio/ssl.hpp>
#include <memory>
#include <optional>
#include <utility>

#include "http/channel.h"

namespace tidegate::http {

// A TCP connection, under TLS if given a context. One type for both halves the code that Beast generates.
class Stream {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): Asio's name.
  using executor_type = beast::tcp_stream::executor_type;

  Stream(asio::ip::tcp::socket socket, std::shared_ptr<asio::ssl::context> context)
      : tcp_(std::move(socket)), context_(std::move(context)) {
    if (context_) tls_.emplace(tcp_, *context_);
  }

  [[nodiscard]] beast::tcp_stream& tcp() { return tcp_; }
  [[nodiscard]] beast::tcp_stream& next_layer() { return tcp_; }  // Asio's name.
  [[nodiscard]] asio::ssl::stream<beast::tcp_stream&>* tls() { return tls_ ? &*tls_ : nullptr; }
  [[nodiscard]] executor_type get_executor() { return tcp_.get_executor(); }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Handler>(handler));
    tcp_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) return tls_->async_write_some(buffers, std::forward<Handler>(handler));
    tcp_.async_write_some(buffers, std::forward<Handler>(handler));
  }

 private:
  beast::tcp_stream tcp_;
  std::shared_ptr<asio::ssl::context> context_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
};

}  // namespace tidegate::http
