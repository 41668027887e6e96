#include "telemetry/rates/sweep.h"

#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "telemetry/explain/backlog.h"
#include "telemetry/explain/other_ends.h"

namespace tidegate::telemetry {
namespace {

// The most records that one round asks of all servers together. Each takes about ten bytes on the wire.
constexpr std::size_t kLinesPerRound = std::size_t{128} * 1024;
constexpr std::size_t kMostLinesPerAnswer = 4096;
constexpr std::size_t kLinesPerRead = 512;

constexpr Key kEnd = KeyRange{}.last;

std::vector<Line> lines_in(const std::string& packed) {
  return packed.empty() ? std::vector<Line>{} : unpack(packed).value_or(std::vector<Line>{});
}

bool is_doubtful(const CapSum& sum, bool whole) {
  return sum.line.all_dropped() > 0 && needs_seconds_around(sum.pooled(whole));
}

class Sweep : public std::enable_shared_from_this<Sweep> {
 public:
  Sweep(Gatherer& gatherer, SweepOrder order, Swept done)
      : gatherer_(gatherer),
        order_(std::move(order)),
        done_(std::move(done)),
        limit_(std::min(kLinesPerRound / (order_.servers.size() + 1), kMostLinesPerAnswer)),
        seeks_keys_(order_.only_losing),
        rates_{.second = order_.second} {
    for (const NodeId server : order_.servers) next_keys_[server] = key_of(1, Direction::kIngress);
  }

  // One that only adds up the caps with these sorted `keys`.
  using Summed =
      std::function<void(Instant now, CapSums sums, const std::vector<NodeId>& missing, std::size_t lines)>;
  Sweep(Gatherer& gatherer, SweepOrder order, std::vector<Key> keys, Summed done)
      : Sweep(gatherer, std::move(order), Swept{}) {
    summed_ = std::move(done);
    wanted_ = std::move(keys);
    turn_to_wanted();
  }

  void go_on(Instant now) {
    if (seeks_keys_ && frontier() == kEnd) turn_to_wanted();
    close_sums_below(frontier());
    if (frontier() == kEnd) return finish(now);
    Inquiry inquiry{.optional = std::exchange(order_.silent, {})};
    for (const auto& [server, key] : next_keys_) {
      if (key != kEnd) *inquiry.questions[server].mutable_rates() = question_from(key);
    }
    gatherer_.ask(now, std::move(inquiry), [self = shared_from_this()](Instant at, const Answers& answers) {
      self->take(answers);
      self->go_on(at);
    });
  }

 private:
  void finish(Instant now) {
    if (summed_) return summed_(now, std::move(kept_), rates_.missing, lines_);
    std::ranges::sort(rates_.missing);
    order_.silent.insert(rates_.missing.begin(), rates_.missing.end());
    judge_sums(now, gatherer_, order_, std::move(kept_), rates_.missing.empty(),
               std::bind_front(&Sweep::conclude, shared_from_this()));
  }

  // Whether a cap is full goes by its own second alone.
  void conclude(Instant now, const CapSums& judged, bool is_early, std::size_t lines) {
    for (const auto& [key, sum] : judged) {
      CapRate& rate = *std::ranges::lower_bound(rates_.caps, key, {}, &CapRate::key);
      const bool was_full = rate.full;
      rate = close(key, sum);
      rate.full = was_full;
    }
    rates_.is_early = is_early;
    blame_other_ends();
    take_digest();
    done_(now, std::move(rates_), lines_ + lines);
  }

  CapRate close(Key key, const CapSum& sum) {
    const Traffic traffic = sum.traffic();
    if (traffic.dropped_below_cap() > 0 || faulty_.contains(key)) faulty_[key] = traffic;
    if (sum.line.refused_elsewhere > 0) refused_[key] = sum;
    return rate_of(key, sum, traffic);
  }

  // Every server has sent its lines below this key.
  [[nodiscard]] Key frontier() const {
    Key lowest = kEnd;
    for (const auto& [server, key] : next_keys_) lowest = std::min(lowest, key);
    return lowest;
  }

  [[nodiscard]] Key wanted_from(Key key) const {
    const auto found = std::ranges::lower_bound(wanted_, key);
    return found == wanted_.end() ? kEnd : *found;
  }

  // The keys that one question names.
  [[nodiscard]] std::span<const Key> batch_from(Key key) const {
    const std::span<const Key> rest(std::ranges::lower_bound(wanted_, key), wanted_.end());
    return rest.first(std::min(rest.size(), limit_));
  }

  // With `only_losing`, a first pass finds the caps that lost packets somewhere. This starts the second,
  // which asks every server about those, since whether a cap had room depends on all its traffic.
  void turn_to_wanted() {
    seeks_keys_ = false;
    std::ranges::sort(wanted_);
    wanted_.erase(std::ranges::unique(wanted_).begin(), wanted_.end());
    for (auto& [server, key] : next_keys_) key = wanted_from(0);
  }

  wire::Question::Rates question_from(Key key) {
    wire::Question::Rates question;
    question.set_second(order_.second);
    question.set_first_key(key);
    question.set_limit(limit_);
    question.set_only_losing(seeks_keys_);
    if (seeks_keys_) return question;
    for (Key previous = 0; const Key one : batch_from(key))
      question.add_key_steps(one - std::exchange(previous, one));
    lines_ += question.key_steps_size();
    return question;
  }

  [[nodiscard]] const wire::Answer::Rates* left_by(NodeId server) const {
    if (order_.left == nullptr) return nullptr;
    const auto found = order_.left->find({order_.second, server});
    return found == order_.left->end() ? nullptr : &found->second;
  }

  void take(const Answers& answers) {
    for (auto entry = next_keys_.begin(); entry != next_keys_.end();) {
      auto& [server, key] = *entry;
      const auto heard = answers.find(server);
      if (heard != answers.end() && heard->second.answer.rates().recorded()) {
        key = take(heard->second.answer.rates(), key);
      } else if (heard == answers.end() && left_by(server) != nullptr) {  // Its next process knows better.
        take(*left_by(server), std::exchange(key, kEnd));
      } else if (key != kEnd) {
        rates_.missing.push_back(server);
        if (heard != answers.end() && heard->second.answer.rates().passed()) rates_.passed.insert(server);
        entry = next_keys_.erase(entry);
        continue;
      }
      ++entry;
    }
  }

  // Returns the key from which to ask that server next.
  Key take(const wire::Answer::Rates& answer, Key asked) {
    const auto is_asked = [&](const Line& line) {
      return line.key >= asked &&
             (seeks_keys_ || wanted_.empty() || std::ranges::binary_search(wanted_, line.key));
    };
    for (const Line& line : lines_in(answer.lines())) {
      if (!is_asked(line)) continue;
      ++lines_;
      seeks_keys_ ? wanted_.push_back(line.key) : sums_[line.key].add(line, answer.socket_loss());
    }
    for (const Line& ceiling : lines_in(answer.ceilings())) {
      if (const auto sum = sums_.find(ceiling.key); sum != sums_.end() && is_asked(ceiling))
        sum->second.ceilings.push_back(ceiling);
    }
    if (answer.next_key() > asked) return std::min<Key>(answer.next_key(), kEnd);
    if (seeks_keys_ || batch_from(asked).empty()) return kEnd;
    return wanted_from(batch_from(asked).back() + 1);
  }

  void close_sums_below(Key end) {
    const std::size_t closed = rates_.caps.size();
    absl::erase_if(sums_, [&](const auto& entry) {
      const auto& [key, sum] = entry;
      if (key >= end) return false;
      rates_.caps.push_back(close(key, sum));
      if (summed_ || is_doubtful(sum, rates_.missing.empty())) kept_[key] = sum;
      return true;
    });
    std::ranges::sort(std::span(rates_.caps).subspan(closed), {}, &CapRate::key);
  }

  void blame_other_ends() {
    for (const auto& [key, sum] : refused_) {
      const auto theirs = faulty_.find(key_of(sum.line.other_group, direction_in(key ^ 1U)));
      if (theirs == faulty_.end()) continue;
      Traffic traffic = sum.traffic();
      share_causes(sum.line.refused_elsewhere, theirs->second, sum.line.shadow ? kUnlimited : sum.line.cap,
                   traffic);
      *std::ranges::lower_bound(rates_.caps, key, {}, &CapRate::key) = rate_of(key, sum, traffic);
    }
  }

  void take_digest() {
    for (const CapRate& cap : rates_.caps) {
      const std::array<std::uint64_t, 7> figures = {
          cap.key,     cap.cap.bits_per_second, cap.offered,       cap.forwarded,
          cap.dropped, cap.dropped_below_cap,   cap.full ? 1U : 0U};
      rates_.digest = XXH3_64bits_withSeed(figures.data(), sizeof figures, rates_.digest);
    }
  }

  Gatherer& gatherer_;
  SweepOrder order_;
  Swept done_;
  Summed summed_;
  std::size_t limit_;
  bool seeks_keys_;                  // The first pass of `only_losing` is under way.
  std::vector<Key> wanted_;          // The caps that it has found.
  std::map<NodeId, Key> next_keys_;  // Of the servers that have answered every round.
  absl::flat_hash_map<Key, CapSum> sums_;
  absl::flat_hash_map<Key, Traffic> faulty_;  // Closed sums with drops that are the provider's fault,
  CapSums refused_;                           // and those with drops at the packets' other end.
  CapSums kept_;                              // For `summed_`, or else those that need judging.
  Rates rates_;
  std::size_t lines_ = 0;
};

// Sweeps the seconds around one in turn, as each takes up to a whole round's records.
struct Judging : std::enable_shared_from_this<Judging> {
  Judging(Gatherer& asker, SweepOrder middle, CapSums judged, bool whole, std::vector<Key> doubtful,
          Judged then)
      : gatherer(asker),
        order(std::move(middle)),
        sums(std::move(judged)),
        has_all_servers(whole),
        keys(std::move(doubtful)),
        done(std::move(then)) {}

  void go_on(Instant now) {
    if (around.size() == kSecondsAround) around.push_back(sums);
    if (around.size() > 2 * kSecondsAround) return finish(now);
    const SweepOrder next{.second = order.second - kSecondsAround + std::ssize(around),
                          .servers = order.servers,
                          .silent = order.silent,
                          .left = order.left};
    std::make_shared<Sweep>(gatherer, next, keys, std::bind_front(&Judging::take, shared_from_this()))
        ->go_on(now);
  }

  void take(Instant now, CapSums second, const std::vector<NodeId>& missing, std::size_t cost) {
    lines += cost;
    has_all_servers = has_all_servers && missing.empty();
    around.push_back(std::move(second));
    go_on(now);
  }

  void finish(Instant now) {
    for (const Key key : keys) {
      Around<CapSecond> seconds;
      Around<const CapSecond*> records{};
      for (std::size_t index = 0; index < seconds.size(); ++index) {
        seconds[index] = around[index][key].pooled(has_all_servers);
        records[index] = &seconds[index];
      }
      CapSecond judged = seconds[kSecondsAround];
      judge_second(records, judged);
      sums.at(key).take_labels(judged);
    }
    done(now, std::move(sums), /*is_early=*/false, lines);
  }

  Gatherer& gatherer;
  SweepOrder order;
  CapSums sums;
  bool has_all_servers;
  std::vector<Key> keys;
  Judged done;
  std::vector<CapSums> around;
  std::size_t lines = 0;
};

}  // namespace

void judge_sums(Instant now, Gatherer& gatherer, const SweepOrder& order, CapSums sums, bool whole,
                Judged done) {
  std::vector<Key> keys;
  for (const auto& [key, sum] : sums) {
    if (serial_of(key) != 0 && is_doubtful(sum, whole)) keys.push_back(key);
  }
  if (keys.empty() || order.second + kSecondsAround >= order.horizon) {
    for (const Key key : keys) {
      CapSecond second = sums.at(key).pooled(whole);
      judge_early(second);
      sums.at(key).take_labels(second);
    }
    return done(now, std::move(sums), /*is_early=*/!keys.empty(), 0);
  }
  std::make_shared<Judging>(gatherer, order, std::move(sums), whole, std::move(keys), std::move(done))
      ->go_on(now);
}

void sweep(Instant now, Gatherer& gatherer, SweepOrder order, Swept done) {
  std::make_shared<Sweep>(gatherer, std::move(order), std::move(done))->go_on(now);
}

wire::Answer answer_rates(const wire::Question::Rates& question, ServerLog& log, std::size_t servers) {
  wire::Answer whole;
  wire::Answer::Rates& answer = *whole.mutable_rates();
  const Second second = question.second();
  const Span held = log.seconds_from(second);
  answer.set_passed(held.until > second + 1);
  // A process on a disk that has been lost may have run in the log's first second.
  if (!held.contains(second) || log.seconds_from(0).from == second) return whole;
  // If the server forwarded on while its samples were held up, the late one took part of the next second too.
  // If it stood still, its drops are known well enough, but not in which second it forwarded.
  const bool is_listing = !question.only_losing() && question.key_steps().empty();
  const auto is_blurred = [&](const wire::Spell& spell) {
    return spell.averaged() && spell.from() <= second &&
           (spell.stalled() ? is_listing && second < spell.until() : second <= spell.until());
  };
  if (std::ranges::any_of(log.spells({second - 1, second + 1}), is_blurred)) return whole;
  const std::vector<wire::Spell> spells = log.spells(log.with_whole_stalls({second, second + 1}));
  const std::optional<double> socket_loss = socket_loss_in(second, spells);
  if (!socket_loss) return whole;
  answer.clear_passed();
  answer.set_recorded(true);
  answer.set_socket_loss(*socket_loss);

  std::vector<Key> named(question.key_steps().size());
  std::inclusive_scan(question.key_steps().begin(), question.key_steps().end(), named.begin());
  std::ranges::sort(named);
  const auto is_wanted = [&](const Line& line) {
    if (question.only_losing())
      return line.all_dropped() + line.refused_elsewhere + line.marked > 0 || *socket_loss >= kNotableLoss ||
             may_be_held_at_cap(line, servers);
    return named.empty() || std::ranges::binary_search(named, line.key);
  };
  const std::size_t limit = std::clamp<std::size_t>(question.limit(), 1, kMostLinesPerAnswer);
  std::vector<Line> lines;
  std::vector<Line> ceilings;
  for (Key key = question.first_key(); key < kEnd;) {
    if (!named.empty()) {
      if (key > named.back()) break;
      key = *std::ranges::lower_bound(named, key);
    }
    if (key >= kEnd) break;
    if (lines.size() + ceilings.size() >= limit) {
      answer.set_next_key(key);
      break;
    }
    const KeyRange keys = log.keys_of_next(std::min(limit, kLinesPerRead), second, key);
    for (const Line& line :
         without_backlogs(second, spells, [&](Second at) { return log.lines(at, keys); })) {
      if (is_wanted(line)) lines.push_back(question.only_losing() ? Line{.key = line.key} : line);
    }
    if (!question.only_losing()) {
      std::ranges::copy_if(
          without_backlogs(second, spells, [&](Second at) { return log.ceilings(at, keys); }),
          std::back_inserter(ceilings), is_wanted);
    }
    key = keys.last + 1;
  }
  if (!lines.empty()) answer.set_lines(pack(lines));
  if (!ceilings.empty()) answer.set_ceilings(pack(ceilings));
  return whole;
}

// The watch on caps is up to twice kSecondsAround behind, and judges by as many again.
void add_last_seconds(Second until, ServerLog& log, wire::Answer::Statements& list) {
  wire::Question::Rates question;
  question.set_first_key(key_of(1, Direction::kIngress));
  question.set_limit(kMostLinesPerAnswer / 4);
  for (Second second = until - 4 * kSecondsAround; second < until; ++second) {
    question.set_second(second);
    const wire::Answer::Rates rates = answer_rates(question, log, /*servers=*/0).rates();
    if (rates.recorded() && rates.next_key() == 0) (*list.mutable_last_seconds())[second] = rates;
  }
}

}  // namespace tidegate::telemetry
