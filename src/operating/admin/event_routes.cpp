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

struct Reader {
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
        log_(std::make_shared<const EventLog>(node.config().events().share())) {}

  void answer(const Reader& reader) const {
    if (reader.after < log_->forgotten()) {
      return reader.reply(http::error_response(http::expired_error(
          "after: events that followed this cursor are no longer kept; leave it out to start from the oldest "
          "that is, and read the groups anew")));
    }
    const auto render = [log = log_, region = region_, after = reader.after, limit = reader.limit] {
      EventCursor cursor{region, after};
      Json events = Json::array();
      for (const EventLog::Entry* entry : log->after(after, limit)) {
        cursor.position = entry->position;
        events.push_back(event_json(cursor, entry->event()));
      }
      Json page{{"next", format_cursor(cursor)}, {"more", cursor.position < log->newest()}};
      page["events"] = std::move(events);
      return page;
    };
    reader.reply(deferred_json(render, std::min(reader.limit, log_->count_after(reader.after))));
  }

 private:
  consensus::RegionId region_;
  std::shared_ptr<const EventLog> log_;
};

// Readers that wait for an event. They hold no thread: one looks at the log for all of them.
class WaitingRoom {
 public:
  // Call this and look() on the thread of the node.
  void add(Reader reader) {
    const std::scoped_lock lock(mutex_);
    if (readers_.size() >= most_) {
      return reader.reply(http::error_response(absl::ResourceExhaustedError(
          fmt::format("{} readers wait for events on this replica; try another", most_))));
    }
    readers_.push_back(std::move(reader));
    changed_.notify_one();
  }

  void look(const NodeLink& link, Instant now, const AllocatorNode& node) {
    const std::scoped_lock lock(mutex_);
    std::optional<Pages> pages;
    std::erase_if(readers_, [&](const Reader& reader) {
      if (reader.after < node.config().events().newest() || reader.abandoned.stop_requested()) {
        if (!pages) pages.emplace(node);
        pages->answer(reader);
        return true;
      }
      if (now < reader.waits_until && node.replica().leader()) return false;
      // A replica that is cut off must not say that nothing has happened.
      link.read_events(reader.reply,
                       [reader](Instant, AllocatorNode& current) { Pages(current).answer(reader); });
      return true;
    });
    is_looking_ = false;
    changed_.notify_one();
  }

  // Returns false if it was stopped before a look was needed.
  bool await_need_to_look(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    is_looking_ = changed_.wait(lock, stop, [this] { return !is_looking_ && !readers_.empty(); });
    return is_looking_ && !stop.stop_requested();
  }

 private:
  std::size_t most_ = http::most_connections({}) / 2;  // The other half is left to other calls.
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Reader> readers_;
  bool is_looking_ = false;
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

// This replica's own newest events, which it can show without a majority. A cursor for "from now on" needs
// one, as the replica may lag.
absl::Status get_last(const NodeLink& link, const http::Request& request, const http::Reply& reply) {
  if (request.query.size() > 1)
    return absl::InvalidArgumentError("last: give it without after, wait and limit");
  TIDEGATE_ASSIGN(const std::size_t count, http::parse_number("last", request.query.at("last")));
  if (count > http::kMaxPage)
    return absl::InvalidArgumentError(fmt::format("last: must be from 0 to {}", http::kMaxPage));
  const auto answer = [count, reply](Instant, AllocatorNode& node) {
    if (node.replica().region() == consensus::kUnknownRegion)
      return reply(http::error_response(absl::UnavailableError("this replica is catching up")));
    Pages(node).answer({.after = node.config().events().before_last(count), .limit = count, .reply = reply});
  };
  count == 0 ? link.read_events(reply, answer) : link.peek(answer);
  return absl::OkStatus();
}

absl::Status get_events(const std::shared_ptr<WaitingRoom>& room, const NodeLink& link,
                        const http::Request& request, const http::Reply& reply) {
  if (request.query.contains("last")) return get_last(link, request, reply);
  std::optional<EventCursor> cursor;
  if (const std::string text = http::find(request.query, "after").value_or(""); !text.empty()) {
    TIDEGATE_ASSIGN(cursor, parse_event_cursor(text));
  }
  TIDEGATE_ASSIGN(const std::size_t limit, http::page_size(request));
  TIDEGATE_ASSIGN(const Duration wait, wait_parameter(request));
  Reader reader{.limit = limit, .abandoned = request.abandoned, .reply = reply};
  if (wait > 0s) reader.waits_until = local_now() + wait;
  link.read_events(reply, [room, cursor, reader](Instant now, AllocatorNode& node) mutable {
    const EventLog& log = node.config().events();
    if (cursor && (cursor->region != node.replica().region() || cursor->position > log.newest())) {
      return reader.reply(http::error_response(http::expired_error(
          "after: this cursor is not of this region's log; leave it out, and read the groups anew")));
    }
    reader.after = cursor ? cursor->position : log.forgotten();
    if (reader.after < log.newest() || now >= reader.waits_until) return Pages(node).answer(reader);
    room->add(std::move(reader));
  });
  return absl::OkStatus();
}

}  // namespace

void add_event_routes(http::Router& router, const NodeLink& link) {
  const auto room = std::make_shared<WaitingRoom>();
  // It ends with the route.
  const auto watcher = std::make_shared<std::jthread>([room, link](const std::stop_token& stop) {
    while (room->await_need_to_look(stop)) {
      std::this_thread::sleep_for(kLookInterval);
      link.peek([room, link](Instant now, AllocatorNode& node) { room->look(link, now, node); });
    }
  });
  const Action action = [room, watcher](const NodeLink& to, const http::Request& request,
                                        const http::Reply& reply) {
    return get_events(room, to, request, reply);
  };
  router.add({.method = "GET",
              .pattern = "/v1/events",
              .handler = handler(link, action, {"after", "wait", "limit", "last"}),
              .timeout = kLongestWait + 2 * http::Route{}.timeout});
}

}  // namespace tidegate::admin
