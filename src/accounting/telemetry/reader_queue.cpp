#include "telemetry/reader_queue.h"

#include <algorithm>
#include <utility>

#include "telemetry/explain/server_log.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kTimePerSecondAsked = 500us;  // For servers that are short of CPU.

}  // namespace

bool is_for_reader(const wire::Question& question) {
  return question.has_detail() || question.has_holder() || question.has_busiest() || question.has_rates() ||
         question.statements().preview();
}

Duration patience_for(const wire::Question& question) {
  const std::uint64_t seconds = static_cast<std::uint64_t>(question.detail().until()) -
                                static_cast<std::uint64_t>(question.detail().from());
  return Inquiry{}.timeout +
         kTimePerSecondAsked * static_cast<Second>(std::min<std::uint64_t>(seconds, kMaxDetailSpan));
}

void ReaderQueue::add(Instant now, NodeId from, const wire::TelemetryMessage& message, Work work) {
  const auto is_same = [&](const Entry& entry) { return entry.from == from && entry.call == message.call(); };
  if (const auto known = std::ranges::find_if(answered_, is_same); known != answered_.end())
    return send_answer(outbox_, from, known->call, known->answer);
  for (const std::list<Entry>* const waiting : {&brief_, &details_, &begun_}) {
    if (std::ranges::any_of(*waiting, is_same)) return;
  }
  Entry entry{from, message.call(), now + patience_for(message.question()), std::move(work)};
  message.question().has_detail() ? details_.push_front(std::move(entry))
                                  : brief_.push_back(std::move(entry));
}

bool ReaderQueue::serve(Instant now) {
  for (std::list<Entry>* const entries : {&brief_, &details_, &begun_, &answered_})
    std::erase_if(*entries, [now](const Entry& entry) { return entry.deadline <= now; });
  if (brief_.empty() && begun_.empty() && !details_.empty())
    begun_.splice(begun_.end(), details_, details_.begin());
  std::list<Entry>& source = brief_.empty() ? begun_ : brief_;
  if (source.empty()) return false;

  std::list<Entry> taken;
  taken.splice(taken.end(), source, source.begin());
  Entry& entry = taken.front();
  if (std::optional<wire::Answer> answer = entry.work(now)) {
    entry.work = nullptr;
    entry.answer = *std::move(answer);
    send_answer(outbox_, entry.from, entry.call, entry.answer);
    answered_.splice(answered_.end(), taken);
  } else {
    source.splice(source.begin(), taken);
  }
  return true;
}

}  // namespace tidegate::telemetry
