// The half of the server that needs OpenSSL.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "http/certificate.h"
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

using Certificate = std::shared_ptr<asio::ssl::context>;

absl::StatusOr<Certificate> load_certificate(const std::string& certificate, const std::string& key) {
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
  return context;
}

CertificateLife::Time time_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return CertificateLife::Time(std::chrono::seconds(timegm(&parts)));
}

CertificateLife life_of(const X509* certificate) {
  return {time_of(X509_get0_notBefore(certificate)), time_of(X509_get0_notAfter(certificate))};
}

}  // namespace

absl::StatusOr<CertificateLife> CertificateLife::load(const std::string& certificate_file,
                                                      const std::string& key_file) {
  TIDEGATE_ASSIGN(const Certificate context, load_certificate(certificate_file, key_file));
  CertificateLife first = life_of(SSL_CTX_get0_certificate(context->native_handle()));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context->native_handle(), static_cast<void*>(&chain));
  for (int i = 0; i < sk_X509_num(chain); ++i)
    first = std::ranges::min(first, life_of(sk_X509_value(chain, i)), {}, &CertificateLife::until);
  return first;
}

absl::StatusOr<std::unique_ptr<Server>> Server::start(ServerOptions options, Router router) {
  if (options.tls_certificate_file.empty() != options.tls_key_file.empty()) {
    return absl::InvalidArgumentError("TLS needs both a certificate and its key");
  }
  if (options.tls_key_file.empty()) return start_plain(std::move(options), std::move(router));
  const auto certificate = std::make_shared<WatchedFile<Certificate>>(
      std::bind_front(load_certificate, options.tls_certificate_file, options.tls_key_file),
      options.tls_certificate_file, options.tls_key_file);
  TIDEGATE_TRY(certificate->status());
  return start_server(
      std::move(options), std::move(router), "https://", [certificate](asio::ip::tcp::socket socket) {
        if (certificate->follow() && !certificate->status().ok())
          spdlog::warn("keeping the old TLS certificate: {}", message_of(certificate->status()));
        return std::make_unique<TlsChannel>(std::move(socket), certificate->contents());
      });
}

}  // namespace tidegate::http
