#include "http/session.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>

#include "http/request_reader.h"
#include "net/crowd.h"

namespace tidegate::http {
namespace {

using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using Parser = RequestReader::Parser;
using Standing = Places::Standing;

constexpr std::chrono::seconds kLinger{2};
constexpr std::chrono::milliseconds kHangUpCheck{20};
constexpr std::chrono::milliseconds kIdleHangUpCheck{1000};  // For a call that only waits.

// A request that its handler has yet to answer. Touched only on its connection's thread.
struct Waiter {
  asio::steady_timer timeout;
  std::optional<Response> response;
};

Reply reply_to(std::shared_ptr<Door> door, std::weak_ptr<Waiter> weak) {
  return [door = std::move(door), weak = std::move(weak)](Response response) {
    const std::lock_guard lock(door->mutex);
    const auto waiter = door->open ? weak.lock() : nullptr;
    if (!waiter) return;
    asio::post(waiter->timeout.get_executor(), [waiter, response = std::move(response)]() mutable {
      if (!waiter->response) waiter->response = std::move(response);
      waiter->timeout.cancel();
    });
  };
}

Response failure(std::string_view what, const std::exception& error) {
  spdlog::error("{} failed: {}", what, error.what());
  return error_response(absl::InternalError("the call failed inside the server, whose log has the cause"));
}

void run_handler(const Route& route, Request request, const Reply& reply) {
  try {
    route.handler(std::move(request), reply);
  } catch (const std::exception& error) {
    reply(failure(route.method + " " + route.pattern, error));
  }
}

Response rendered(Response response) {
  try {
    response.body = std::exchange(response.render, nullptr)();
    return response;
  } catch (const std::exception& error) {
    return failure("writing an answer", error);
  }
}

Response unreadable(beast::error_code error, const ServerLimits& limits) {
  if (error == beast::http::error::header_limit) {
    return error_response(
        431, absl::OutOfRangeError(fmt::format(
                 "headers, chunk extensions and trailers may each take {} bytes", limits.header_bytes)));
  }
  return error_response(absl::InvalidArgumentError("malformed HTTP: " + error.message()));
}

// HEAD is answered as GET is, without the body.
bool is_head(const Parser& parser) { return parser.get().method() == beast::http::verb::head; }

// One connection. Its coroutines throw when it breaks or times out, which ends it.
class Session {
 public:
  Session(Shared& shared, std::unique_ptr<Channel> channel) : shared_(shared), channel_(std::move(channel)) {}

  awaitable<void> serve(std::unique_ptr<Places::Place> place) {
    place_ = std::move(place);
    co_await shake_hands(shared_.limits.idle);
    for (bool more = true; more;) more = co_await serve_request();
    co_await linger();
  }

  awaitable<void> turn_away([[maybe_unused]] Budget::Share refusal) {
    co_await shake_hands(kLinger);
    Response response = error_response(absl::ResourceExhaustedError(
        fmt::format("a replica takes {} connections at once", shared_.limits.connections)));
    co_await write(std::move(response), /*keep_alive=*/false);
    co_await linger();
  }

  void close() { channel_->tcp().close(); }

 private:
  awaitable<void> shake_hands(std::chrono::milliseconds timeout) {
    channel_->tcp().socket().set_option(tcp::no_delay(true));
    channel_->tcp().expires_after(timeout);
    co_await channel_->shake_hands();
  }

  // Returns whether the connection can carry another request.
  awaitable<bool> serve_request() {
    RequestReader reader(shared_.limits.header_bytes);
    const Parser& parser = reader.parser();
    known_ = false;
    channel_->tcp().expires_after(shared_.limits.idle);
    const beast::error_code error = co_await read(reader);
    if (error == beast::http::error::end_of_stream || error == beast::error::timeout) co_return false;

    Response response;
    if (error) {
      response = unreadable(error, shared_.limits);
    } else {
      response = co_await answer(reader);
    }
    // Only a read may be refused this late: the answer to a write must tell what happened.
    absl::StatusOr<Budget::Share> memory;
    if (parser.get().method() == beast::http::verb::get && response.body.size() > kBodyBufferBytes) {
      memory = shared_.gatekeeper.take_memory(response.body.size());
      if (!memory.ok()) response = error_response(memory.status());
    }
    if (!error)
      give_key_back(std::string(parser.get()["idempotency-key"]), parser.get()["prefer"] == kKeyInBody,
                    response);
    const bool keep_alive = !error && parser.is_done() && parser.keep_alive();
    co_await write(std::move(response), keep_alive, /*with_body=*/!is_head(parser));
    become(known_ ? Standing::kIdle : Standing::kStranger);
    co_return keep_alive;
  }

  void become(Standing standing) {
    if (!place_->become(standing)) throw beast::system_error(asio::error::operation_aborted);
  }

  // Reads the header or, after that, the body.
  awaitable<beast::error_code> read(RequestReader& reader) {
    for (;;) {
      beast::error_code error = reader.take(buffer_);
      if (error != beast::http::error::need_more) co_return error;
      error = co_await channel_->read_some(buffer_);
      if (error == asio::error::eof) {
        co_return reader.parser().got_some() ? beast::http::error::partial_message
                                             : beast::http::error::end_of_stream;
      }
      if (error) co_return error;
    }
  }

  awaitable<Response> answer(RequestReader& reader) {
    Parser& parser = reader.parser();
    Request request;
    request.method = is_head(parser) ? "GET" : std::string(parser.get().method_string());
    request.headers = headers_of(parser.get());
    if (const absl::Status parsed = parse_target(parser.get().target(), request); !parsed.ok()) {
      co_return error_response(parsed);
    }
    Admission admission = shared_.gatekeeper.admit(
        request, parser.chunked() ? std::nullopt : std::optional(parser.content_length().value_or(0)));
    if (admission.route == nullptr) co_return std::move(admission.refusal);
    known_ = admission.route->access != Access::kPublic;
    become(known_ ? Standing::kCall : Standing::kStrangerCall);

    if (!parser.is_done()) {
      const beast::error_code error = co_await read_body(reader, admission.route->max_body);
      if (error == beast::http::error::body_limit) co_return error_response(body_too_large(*admission.route));
      if (error) co_return unreadable(error, shared_.limits);
      const absl::Status still_allowed = shared_.gatekeeper.authorize(*admission.route, request);
      if (!still_allowed.ok()) co_return error_response(still_allowed);
      request.body = std::move(parser.get().body());
    }
    co_return co_await call(*admission.route, std::move(request));
  }

  awaitable<beast::error_code> read_body(RequestReader& reader, std::size_t limit) {
    Parser& parser = reader.parser();
    channel_->tcp().expires_after(shared_.limits.transfer);
    if (beast::iequals(parser.get()[beast::http::field::expect], "100-continue")) {
      constexpr std::string_view kGoOn = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await channel_->write(kGoOn);
    }
    parser.body_limit(limit);
    buffer_.reserve(std::min(parser.content_length().value_or(kBodyBufferBytes), kBodyBufferBytes));
    co_return co_await read(reader);
  }

  awaitable<Response> call(const Route& route, Request request) {
    const auto deadline = std::chrono::steady_clock::now() + route.timeout;
    std::stop_source abandon;
    request.abandoned = abandon.get_token();
    asio::thread_pool* threads = request.body.size() > kBodyBufferBytes ? shared_.body_threads : nullptr;
    auto waiter = start(route.slow ? shared_.slow_threads : threads,
                        [&route, request = std::move(request)](const Reply& reply) mutable {
                          run_handler(route, std::move(request), reply);
                        });
    Response response = co_await wait(route, std::move(waiter), deadline, abandon);
    if (!response.render) co_return response;
    threads = response.render_is_long ? shared_.body_threads : nullptr;
    if (threads == nullptr) co_return rendered(std::move(response));
    waiter = start(threads, [response = std::move(response)](const Reply& reply) mutable {
      reply(rendered(std::move(response)));
    });
    co_return co_await wait(route, std::move(waiter), deadline, abandon);
  }

  awaitable<Response> wait(const Route& route, std::shared_ptr<Waiter> waiter,
                           std::chrono::steady_clock::time_point deadline, std::stop_source abandon) {
    for (auto now = std::chrono::steady_clock::now(); now < deadline;
         now = std::chrono::steady_clock::now()) {
      waiter->timeout.expires_at(std::min(deadline, now + (route.slow ? kHangUpCheck : kIdleHangUpCheck)));
      co_await waiter->timeout.async_wait(kWithError);
      if (waiter->response) co_return *std::move(waiter->response);
      if (has_hung_up()) abandon.request_stop();
    }
    abandon.request_stop();
    co_return error_response(absl::DeadlineExceededError(
        fmt::format("no result within {} ms{}", route.timeout.count(),
                    route.method == "GET" ? "" : "; a change may or may not have been saved")));
  }

  bool has_hung_up() {
    pollfd socket{channel_->tcp().socket().native_handle(), POLLRDHUP, 0};
    return ::poll(&socket, 1, 0) > 0;
  }

  // Runs `work` with a Reply: here, or on `threads` unless the call has ended by its turn.
  std::shared_ptr<Waiter> start(asio::thread_pool* threads, auto work) {
    auto waiter = std::make_shared<Waiter>(asio::steady_timer(channel_->tcp().get_executor()));
    Reply reply = reply_to(shared_.door, waiter);
    if (threads == nullptr) {
      work(reply);
    } else {
      asio::post(*threads, [wanted = std::weak_ptr(waiter), work = std::move(work), reply]() mutable {
        try {
          if (!wanted.expired()) work(reply);
        } catch (const std::exception& error) {
          spdlog::error("a call gets no answer: {}", error.what());
        }
      });
    }
    return waiter;
  }

  awaitable<void> write(Response response, bool keep_alive, bool with_body = true) {
    Channel::Answer message;
    message.result(static_cast<unsigned>(response.status));
    message.keep_alive(keep_alive);
    message.set(beast::http::field::content_type, response.content_type);
    message.set(beast::http::field::cache_control, "no-store");
    message.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) message.set(name, value);
    message.body() = std::move(response.body);
    message.prepare_payload();
    if (!with_body) message.body().clear();
    channel_->tcp().expires_after(shared_.limits.transfer);
    co_await channel_->write(message);
  }

  // Closing with unread input would reset the connection, and the peer could lose the answer that says why.
  awaitable<void> linger() {
    channel_->tcp().socket().shutdown(tcp::socket::shutdown_send);
    channel_->tcp().expires_after(kLinger);
    buffer_.clear();
    for (;;) co_await channel_->tcp().async_read_some(buffer_.prepare(buffer_.max_size()), use_awaitable);
  }

  Shared& shared_;
  std::unique_ptr<Places::Place> place_;
  bool known_ = false;  // Whether the present call has been admitted with a token.
  std::unique_ptr<Channel> channel_;
  beast::flat_buffer buffer_{kBodyBufferBytes};
};

awaitable<void> run_session([[maybe_unused]] std::shared_ptr<Session> session, awaitable<void> work) {
  co_await std::move(work);
}

}  // namespace

void start_session(Shared& shared, std::unique_ptr<Channel> channel) {
  const auto executor = channel->tcp().get_executor();
  const Address host = peer_of(channel->tcp().socket().native_handle());
  const auto session = std::make_shared<Session>(shared, std::move(channel));
  const auto close = [executor, weak = std::weak_ptr(session)] {
    asio::post(executor, [weak] {
      if (const auto open = weak.lock()) open->close();
    });
  };
  if (std::unique_ptr<Places::Place> place = shared.places.take(host, close)) {
    asio::co_spawn(executor, run_session(session, session->serve(std::move(place))), asio::detached);
  } else if (Budget::Share refusal = shared.refusals.take(1)) {
    asio::co_spawn(executor, run_session(session, session->turn_away(std::move(refusal))), asio::detached);
  }
}

}  // namespace tidegate::http
