#include <fmt/format.h>

#include <condition_variable>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "absl/time/time.h"
#include "admin/calls.h"
#include "admin/event_json.h"
#include "admin/routes.h"
#include "base/excerpt.h"
#include "base/status.h"
#include "config/state/machine.h"
#include "net/clock.h"
#include "node/allocator_node.h"

namespace tidegate::admin {
namespace {

constexpr std::chrono::seconds kLongestWait{60};
constexpr Duration kLookInterval = 20ms;

constexpr EventPosition kEndOfTime{UINT64_MAX, UINT64_MAX};

struct Reader {
  EventFilter filter;
  EventPosition after;
  std::size_t limit = 0;
  Instant waits_until = kLongAgo;
  std::stop_token abandoned;
  http::Reply reply;
};

// One copy of the log, for all the readers that are answered at once.
class Pages {
 public:
  explicit Pages(const AllocatorNode& node)
      : region_(node.replica().region()),
        has_leader_(node.replica().leader().has_value()),
        log_(std::make_shared<const EventLog>(node.config().events().share())) {}

  [[nodiscard]] bool has_leader() const { return has_leader_; }

  // If there is none, the reader moves on past the events that are not for it.
  [[nodiscard]] bool has_news_for(Reader& reader) const {
    if (reader.after < log_->forgotten() || !log_->after(reader.after, 1, reader.filter).empty()) return true;
    reader.after = std::max(reader.after, log_->newest());
    return false;
  }

  void answer(const Reader& reader) const {
    if (reader.after < log_->forgotten()) {
      return reader.reply(http::error_response(http::expired_error(
          "after: events that followed this cursor are no longer kept; leave it out to start from the oldest "
          "that is, and read the groups anew")));
    }
    const auto render = [pages = *this, filter = reader.filter, after = reader.after, limit = reader.limit] {
      std::vector<const EventLog::Entry*> found = pages.log_->after(after, limit + 1, filter);
      const bool more = found.size() > limit;
      if (more) found.pop_back();
      return pages.page_of(found, more ? found.back()->position : std::max(after, pages.log_->newest()));
    };
    const std::size_t passed = log_->count_after(reader.after);
    reader.reply(
        deferred_json(render, reader.filter.group.empty() ? std::min(reader.limit, passed) : passed));
  }

  void answer_with_last(const Reader& reader, EventPosition before) const {
    const auto render = [pages = *this, filter = reader.filter, before, limit = reader.limit] {
      const std::vector<const EventLog::Entry*> found = pages.log_->before(before, limit, filter);
      const EventPosition reached = found.empty() ? pages.log_->forgotten() : found.back()->position;
      return pages.page_of(found, before == kEndOfTime ? pages.log_->newest() : reached);
    };
    reader.reply(deferred_json(render, reader.filter.group.empty() ? reader.limit : EventLog::kMostEvents));
  }

 private:
  [[nodiscard]] Json page_of(std::span<const EventLog::Entry* const> entries, EventPosition next) const {
    Json page{
        {"next", format_cursor({region_, next})}, {"more", next < log_->newest()}, {"events", Json::array()}};
    Json& events = page["events"];
    for (const EventLog::Entry* entry : entries)
      events.push_back(event_json({region_, entry->position}, entry->event()));
    return page;
  }

  consensus::RegionId region_;
  bool has_leader_;
  std::shared_ptr<const EventLog> log_;
};

// Readers that wait for an event. They hold no thread: one looks at the log for all of them.
class WaitingRoom {
 public:
  void add(Reader reader) {
    const std::scoped_lock lock(mutex_);
    if (count_ >= most_) {
      return reader.reply(http::error_response(absl::ResourceExhaustedError(
          fmt::format("{} readers wait for events on this replica; try another", most_))));
    }
    newcomers_.push_back(std::move(reader));
    ++count_;
    changed_.notify_one();
  }

  // The search for one group's events is too long for the node's thread.
  void serve(const NodeLink& link, const std::stop_token& stop) {
    std::vector<Reader> readers;
    while (take_newcomers(readers, stop)) {
      const auto pages =
          link.await<Pages>([](Instant, AllocatorNode& node, const auto& finish) { finish(Pages(node)); });
      if (!pages.ok()) return;
      std::vector<Reader> waiting;
      for (Reader& reader : readers) {
        if (pages->has_news_for(reader) || reader.abandoned.stop_requested()) {
          pages->answer(reader);
        } else if (local_now() < reader.waits_until && pages->has_leader()) {
          waiting.push_back(std::move(reader));
        } else {  // A replica that is cut off must not say that nothing has happened.
          link.read_events(reader.reply,
                           [reader](Instant, AllocatorNode& node) { Pages(node).answer(reader); });
        }
      }
      readers = std::move(waiting);
      std::this_thread::sleep_for(kLookInterval);
    }
  }

 private:
  // Waits until there is some reader. Returns false if it was stopped.
  bool take_newcomers(std::vector<Reader>& readers, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    count_ = readers.size() + newcomers_.size();
    changed_.wait(lock, stop, [this] { return count_ > 0; });
    std::ranges::move(newcomers_, std::back_inserter(readers));
    newcomers_.clear();
    return !stop.stop_requested();
  }

  std::size_t most_ = http::most_connections({}) / 2;  // The other half is left to other calls.
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Reader> newcomers_;
  std::size_t count_ = 0;
};

absl::StatusOr<Duration> wait_parameter(const http::Request& request) {
  const std::string text = http::find(request.query, "wait").value_or("0");
  absl::Duration wait;
  if ((absl::ParseDuration(text, &wait) || absl::ParseDuration(text + "s", &wait)) &&
      wait >= absl::ZeroDuration() && wait <= absl::FromChrono(kLongestWait))
    return absl::ToChronoNanoseconds(wait);
  return absl::InvalidArgumentError(fmt::format("wait: {} is not a length from 0s to {}s, such as 30s",
                                                excerpt(text), kLongestWait.count()));
}

absl::StatusOr<std::optional<EventCursor>> cursor_parameter(const http::Request& request, const char* name) {
  const std::string text = http::find(request.query, name).value_or("");
  if (text.empty()) return std::nullopt;
  const absl::StatusOr<EventCursor> cursor = parse_event_cursor(text);
  if (!cursor.ok()) return in_context(name, cursor.status());
  return *cursor;
}

// This replica's own newest events, which it can show without a majority. A cursor for "from now on" needs
// one, as the replica may lag.
absl::Status get_last(const NodeLink& link, const http::Request& request, Reader reader) {
  if (request.query.contains("after") || request.query.contains("wait") || request.query.contains("limit"))
    return absl::InvalidArgumentError("last: give it without after, wait and limit");
  TIDEGATE_ASSIGN(reader.limit, http::parse_number("last", request.query.at("last")));
  if (reader.limit > http::kMaxPage)
    return absl::InvalidArgumentError(fmt::format("last: must be from 0 to {}", http::kMaxPage));
  TIDEGATE_ASSIGN(const auto before, cursor_parameter(request, "before"));
  const auto answer = [reader, before](Instant, AllocatorNode& node) {
    if (node.replica().region() == consensus::kUnknownRegion)
      return reader.reply(http::error_response(absl::UnavailableError("this replica is catching up")));
    if (before && before->region != node.replica().region())
      return reader.reply(
          http::error_response(http::expired_error("before: this cursor is not of this region's log")));
    Pages(node).answer_with_last(reader, before ? before->position : kEndOfTime);
  };
  reader.limit == 0 ? link.read_events(reader.reply, answer) : link.peek(answer);
  return absl::OkStatus();
}

absl::Status get_events(const std::shared_ptr<WaitingRoom>& room, const NodeLink& link,
                        const http::Request& request, const http::Reply& reply) {
  Reader reader{.filter = {.serial = request.only_serial}, .abandoned = request.abandoned, .reply = reply};
  if (const std::optional<std::string> group = http::find(request.query, "group")) {
    if (const auto refusal = check_name(*group))
      return absl::InvalidArgumentError("group: " + refusal->message);
    reader.filter.group = *group;
  }
  if (request.query.contains("last")) return get_last(link, request, std::move(reader));
  if (request.query.contains("before")) return absl::InvalidArgumentError("before: give it with last");
  TIDEGATE_ASSIGN(const auto cursor, cursor_parameter(request, "after"));
  TIDEGATE_ASSIGN(reader.limit, http::page_size(request));
  TIDEGATE_ASSIGN(const Duration wait, wait_parameter(request));
  if (wait > 0s) reader.waits_until = local_now() + wait;
  link.read_events(reply, [room, cursor, reader](Instant now, AllocatorNode& node) mutable {
    const EventLog& log = node.config().events();
    if (cursor && (cursor->region != node.replica().region() || cursor->position > log.newest())) {
      return reader.reply(http::error_response(http::expired_error(
          "after: this cursor is not of this region's log; leave it out, and read the groups anew")));
    }
    reader.after = cursor ? cursor->position : log.forgotten();
    const bool has_news = reader.filter.group.empty() && reader.after < log.newest();
    if (has_news || now >= reader.waits_until) return Pages(node).answer(reader);
    room->add(std::move(reader));
  });
  return absl::OkStatus();
}

}  // namespace

void add_event_routes(http::Router& router, const NodeLink& link) {
  const auto room = std::make_shared<WaitingRoom>();
  // It ends with the route.
  const auto watcher =
      std::make_shared<std::jthread>([room, link](const std::stop_token& stop) { room->serve(link, stop); });
  const Action action = [room, watcher](const NodeLink& to, const http::Request& request,
                                        const http::Reply& reply) {
    return get_events(room, to, request, reply);
  };
  router.add({.method = "GET",
              .pattern = "/v1/events",
              .handler = handler(link, action, {"after", "wait", "limit", "last", "before", "group"}),
              .timeout = kLongestWait + 2 * http::Route{}.timeout});
}

}  // namespace tidegate::admin
