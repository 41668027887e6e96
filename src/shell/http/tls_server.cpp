// The half of the server that needs OpenSSL.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "http/server.h"
#include "http/session.h"
#include "http/stream.h"
#include "http/watched_file.h"

namespace tidegate::http {
namespace {

class TlsChannel final : public ChannelOver<Stream> {
 public:
  using ChannelOver::ChannelOver;

  asio::awaitable<void> shake_hands() override {
    co_await stream().tls()->async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
  }
};

class Certificate {
 public:
  explicit Certificate(const ServerOptions& options)
      : files_(options.tls_certificate_file, options.tls_key_file) {}

  [[nodiscard]] const std::shared_ptr<asio::ssl::context>& context() const { return tls_; }

  // A failure is returned once, and tried again at every call.
  absl::Status reload() {
    return files_.follow([this] { return load(files_.path(), files_.companion()); })
        .value_or(absl::OkStatus());
  }

 private:
  absl::Status load(const std::string& certificate, const std::string& key) {
    auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    try {
      context->use_certificate_chain_file(certificate);
      context->use_private_key_file(key, asio::ssl::context::pem);
    } catch (const boost::system::system_error& error) {
      return absl::InvalidArgumentError(fmt::format("cannot use the TLS certificate {} with the key {}: {}",
                                                    certificate, key, error.code().message()));
    }
    // OpenSSL has compared the two only if they are of one kind.
    if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
      ERR_clear_error();
      return absl::InvalidArgumentError(
          fmt::format("{} is not the key of the TLS certificate {}", key, certificate));
    }
    tls_ = std::move(context);
    return absl::OkStatus();
  }

  WatchedFile files_;
  std::shared_ptr<asio::ssl::context> tls_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Server>> Server::start(ServerOptions options, Router router) {
  if (options.tls_certificate_file.empty() != options.tls_key_file.empty()) {
    return absl::InvalidArgumentError("TLS needs both a certificate and its key");
  }
  if (options.tls_key_file.empty()) return start_plain(std::move(options), std::move(router));
  const auto certificate = std::make_shared<Certificate>(options);
  TIDEGATE_TRY(certificate->reload());
  return start_server(std::move(options), std::move(router), "https://",
                      [certificate](asio::ip::tcp::socket socket) {
                        if (const absl::Status loaded = certificate->reload(); !loaded.ok()) {
                          spdlog::warn("keeping the old TLS certificate: {}", std::string(loaded.message()));
                        }
                        return std::make_unique<TlsChannel>(std::move(socket), certificate->context());
                      });
}

}  // namespace tidegate::http
