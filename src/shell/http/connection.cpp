#include "http/connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <regex>
#include <stdexcept>

#include "http/stream.h"

namespace tidegate::http {
namespace {

using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using Deadline = std::chrono::steady_clock::time_point;

constexpr std::uint64_t kMaxAnswerBytes = std::uint64_t{2} << 30;

// A machine that is off must not use up the time that a long call is given.
constexpr std::chrono::seconds kConnectTimeout{3};

constexpr std::chrono::milliseconds kAbandonCheck{100};

struct Origin {
  std::string url;
  std::string authority;
  std::string host;
  std::string port;
};

// RFC 6066 lets a client announce a name, but not an address.
void expect_host(SSL* tls, const std::string& host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host.c_str()) == 1) return;
  SSL_set_tlsext_host_name(tls, host.c_str());
  if (SSL_set1_host(tls, host.c_str()) != 1) throw std::invalid_argument("no certificate can name this host");
}

class BeastConnection final : public Connection {
 public:
  BeastConnection(Origin origin, std::shared_ptr<asio::ssl::context> tls, bool allow_plain_http)
      : origin_(std::move(origin)), tls_(std::move(tls)), allow_plain_http_(allow_plain_http) {}

  absl::StatusOr<Response> send(const Request& request, std::chrono::milliseconds timeout) override {
    // Beast writes a value as it is, so a line end would cut off the headers after it.
    for (const auto& [name, value] : request.headers) {
      if (value.find_first_of("\r\n") != std::string::npos)
        return absl::InvalidArgumentError(fmt::format("{}: the value must not hold a line end", name));
    }
    absl::StatusOr<Response> result;
    sent_ = false;
    asio::co_spawn(io_, exchange(request, std::chrono::steady_clock::now() + timeout),
                   [&](const std::exception_ptr& thrown, absl::StatusOr<Response> answer) {
                     result = thrown ? failure(thrown) : std::move(answer);
                   });
    io_.restart();
    while (!io_.stopped()) {
      if (request.abandoned.stop_requested() && stream_) stream_->tcp().close();
      io_.run_for(kAbandonCheck);
    }
    if (!result.ok()) stream_.reset();
    return result;
  }

 private:
  awaitable<absl::StatusOr<Response>> exchange(const Request& request, Deadline deadline) {
    if (stream_ && !is_quiet()) stream_.reset();
    if (!stream_) {
      const absl::Status connected = co_await connect(deadline);
      if (!connected.ok()) co_return connected;
    }
    stream_->tcp().expires_at(deadline);
    const auto message = message_of(request);
    sent_ = true;
    co_await beast::http::async_write(*stream_, message, use_awaitable);

    beast::http::response_parser<beast::http::string_body> parser;
    parser.body_limit(kMaxAnswerBytes);
    co_await beast::http::async_read(*stream_, buffer_, parser, use_awaitable);
    if (!parser.keep_alive()) stream_.reset();
    Response response;
    response.status = static_cast<int>(parser.get().result_int());
    response.headers = headers_of(parser.get());
    response.content_type = find(response.headers, "content-type").value_or("");
    response.body = std::move(parser.get().body());
    co_return response;
  }

  awaitable<absl::Status> connect(Deadline deadline) {
    const auto addresses = tcp::resolver(io_).resolve(origin_.host, origin_.port);
    const bool local = std::ranges::all_of(
        addresses, [](const auto& entry) { return entry.endpoint().address().is_loopback(); });
    if (!tls_ && !local && !allow_plain_http_) {
      co_return absl::InvalidArgumentError(
          fmt::format("{}: plain HTTP would expose the token to the network; use https", origin_.url));
    }
    buffer_.clear();
    buffer_.reserve(kBodyBufferBytes);
    stream_ = std::make_unique<Stream>(tcp::socket(io_), tls_);
    stream_->tcp().expires_at(std::min(deadline, std::chrono::steady_clock::now() + kConnectTimeout));
    co_await stream_->tcp().async_connect(addresses, use_awaitable);
    stream_->tcp().socket().set_option(tcp::no_delay(true));
    if (auto* tls = stream_->tls()) {
      expect_host(tls->native_handle(), origin_.host);
      co_await tls->async_handshake(asio::ssl::stream_base::client, use_awaitable);
    }
    co_return absl::OkStatus();
  }

  // A kept connection with something to read has been closed by the server.
  bool is_quiet() {
    pollfd socket{stream_->tcp().socket().native_handle(), POLLIN, 0};
    return ::poll(&socket, 1, 0) == 0;
  }

  [[nodiscard]] beast::http::request<beast::http::span_body<const char>> message_of(
      const Request& request) const {
    beast::http::request<beast::http::span_body<const char>> message;
    message.method_string(request.method);
    message.target(target_of(request));
    message.set(beast::http::field::host, origin_.authority);
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.body() = {request.body.data(), request.body.size()};
    message.prepare_payload();
    return message;
  }

  [[nodiscard]] absl::Status failure(const std::exception_ptr& thrown) const {
    try {
      std::rethrow_exception(thrown);
    } catch (const boost::system::system_error& error) {
      const bool late =
          error.code() == beast::error::timeout || error.code() == asio::error::operation_aborted;
      const std::string cause = late ? "no answer in time" : error.code().message();
      const std::string message = fmt::format("{}: {}", origin_.url, cause);
      if (sent_) return absl::DeadlineExceededError(message);
      // Trying again mends a broken connection, but not a certificate.
      if (error.code().category() != asio::error::get_ssl_category()) return absl::UnavailableError(message);
      const auto verdict = SSL_get_verify_result(stream_->tls()->native_handle());
      if (verdict == X509_V_OK) return absl::UnauthenticatedError(message);
      return absl::UnauthenticatedError(fmt::format("{}: its certificate is not trusted: {}", origin_.url,
                                                    X509_verify_cert_error_string(verdict)));
    } catch (const std::exception& error) {
      return absl::InvalidArgumentError(fmt::format("{}: {}", origin_.url, error.what()));
    }
  }

  Origin origin_;
  std::shared_ptr<asio::ssl::context> tls_;
  bool allow_plain_http_;
  bool sent_ = false;  // Whether the server may have the present request.
  asio::io_context io_{1};
  std::unique_ptr<Stream> stream_;
  beast::flat_buffer buffer_;
};

absl::StatusOr<std::shared_ptr<asio::ssl::context>> client_tls(const std::string& ca_file) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->set_verify_mode(asio::ssl::verify_peer);
  try {
    ca_file.empty() ? context->set_default_verify_paths() : context->load_verify_file(ca_file);
  } catch (const boost::system::system_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("cannot read certificates from '{}': {}", ca_file, error.code().message()));
  }
  return context;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Connection>> Connection::create(std::string_view url,
                                                               const ConnectionOptions& options) {
  static const std::regex url_form(R"(http(s?)://((?:\[([0-9a-fA-F:.]+)\]|([\w.-]+))(?::(\d{1,5}))?)/?)");
  const std::string text(url);
  std::smatch parts;
  if (text.size() > 512 || !std::regex_match(text, parts, url_form)) {
    return absl::InvalidArgumentError(fmt::format("'{}' is no endpoint: write https://HOST:PORT", url));
  }
  const bool secure = parts[1] == "s";
  const std::string usual_port = secure ? "443" : "80";
  Origin origin{text, parts[2], parts[3].str() + parts[4].str(), parts[5].matched ? parts[5] : usual_port};
  auto tls = secure ? client_tls(options.ca_file) : nullptr;
  if (!tls.ok()) return tls.status();
  return std::make_unique<BeastConnection>(std::move(origin), *std::move(tls), options.allow_plain_http);
}

}  // namespace tidegate::http
