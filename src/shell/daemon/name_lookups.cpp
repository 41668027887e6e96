#include "daemon/name_lookups.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "base/status.h"

namespace tidegate {
namespace {

constexpr std::size_t kSharedThreads = 4;  // For the names that are not urgent.

// A thread pauses after each failure, twice as long as after the one before.
constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 2s;

struct Question {
  std::size_t index;
  std::string name;
  absl::Status last_failure;
};

}  // namespace

// getaddrinfo() cannot be interrupted, so the threads are detached. Each ends once it finds this gone.
struct NameLookups::Shared {
  void add(Answer answer) {
    const std::scoped_lock lock(mutex);
    answers.push_back(std::move(answer));
    has_answers = true;
  }

  static void resolve_all(const std::weak_ptr<Shared>& owner, std::deque<Question> questions) {
    for (Duration pause = kFirstPause; !questions.empty() && !owner.expired(); questions.pop_front()) {
      const Question& question = questions.front();
      const absl::StatusOr<Endpoint> address = Endpoint::resolve(question.name);
      const bool is_news = address.ok() || address.status() != question.last_failure;
      if (const auto shared = owner.lock(); shared && is_news) shared->add({question.index, address});
      if (address.ok()) {
        pause = kFirstPause;
      } else {
        questions.push_back({question.index, question.name, address.status()});
        std::this_thread::sleep_for(pause);
        pause = std::min(2 * pause, kLongestPause);
      }
    }
  }

  std::mutex mutex;
  std::vector<Answer> answers;
  std::atomic<bool> has_answers = false;  // Spares the node's loop the lock.
};

NameLookups::NameLookups(const std::vector<std::string>& names, std::size_t urgent)
    : shared_(std::make_shared<Shared>()) {
  std::vector<std::deque<Question>> by_thread(urgent + kSharedThreads);
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (const absl::StatusOr<Endpoint> numeric = Endpoint::parse(names[i]); numeric.ok()) {
      shared_->add({i, numeric});
    } else {
      by_thread[i < urgent ? i : urgent + i % kSharedThreads].push_back({i, names[i], absl::OkStatus()});
    }
  }
  for (std::deque<Question>& questions : by_thread) {
    if (!questions.empty())
      std::thread(Shared::resolve_all, std::weak_ptr(shared_), std::move(questions)).detach();
  }
}

std::vector<NameLookups::Answer> NameLookups::take() {
  if (!shared_->has_answers) return {};
  const std::scoped_lock lock(shared_->mutex);
  shared_->has_answers = false;
  return std::exchange(shared_->answers, {});
}

std::optional<std::vector<std::string>> wait_for_resolver(std::vector<std::string> names,
                                                          const std::function<bool()>& wait) {
  NameLookups lookups(names, /*urgent=*/0);
  std::set<std::size_t> settled;
  do {
    for (const auto& [index, address] : lookups.take()) {
      if (absl::IsUnavailable(address.status())) {
        spdlog::warn("waiting for the resolver: {}", message_of(address.status()));
        continue;
      }
      settled.insert(index);
      if (address.ok()) names[index] = address->to_string();
    }
    if (settled.size() == names.size()) return names;
  } while (wait());
  return std::nullopt;
}

}  // namespace tidegate
