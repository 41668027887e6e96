#include "daemon/moves.h"

#include <fmt/core.h>

#include <atomic>
#include <mutex>
#include <sstream>

#include "net/background.h"
#include "net/fd.h"

namespace tidegate {
namespace {

// Each further line has a node, the roster's address for it, and its own.
constexpr std::string_view kFirstLine = "tidegate moves 1";

}  // namespace

struct Moves::Writer {
  std::filesystem::path path;
  std::mutex mutex;
  std::atomic<std::uint64_t> newest = 0;
};

Moves::Moves(std::filesystem::path path) : writer_(std::make_shared<Writer>()) {
  writer_->path = std::move(path);
  std::istringstream text(read_small_file(writer_->path).value_or(""));
  if (std::string line; !std::getline(text, line) || line != kFirstLine) return;
  for (std::string name, listed, own; text >> name >> listed >> own;) {
    const std::optional<NodeId> node = parse_node_id(name);
    const absl::StatusOr<Endpoint> from = Endpoint::parse(listed);
    const absl::StatusOr<Endpoint> to = Endpoint::parse(own);
    if (node && from.ok() && to.ok()) recalled_[*node] = {*from, *to};
  }
}

std::optional<Endpoint> Moves::follow(NodeId node, const Endpoint& in_roster) {
  Move& move = present_[node];
  if (move.from == in_roster) return std::nullopt;
  const auto last = recalled_.find(node);
  move =
      last != recalled_.end() && last->second.from == in_roster ? last->second : Move{in_roster, in_roster};
  return move.to == in_roster ? std::nullopt : std::optional(move.to);
}

void Moves::note(NodeId node, const Endpoint& address) {
  has_news_ |= std::exchange(present_[node].to, address) != address;
}

void Moves::save() {
  if (!std::exchange(has_news_, false)) return;
  std::string text = fmt::format("{}\n", kFirstLine);
  for (const auto& [id, move] : present_) {
    if (move.from != move.to)
      text += fmt::format("{} {} {}\n", to_string(id), move.from.to_string(), move.to.to_string());
  }
  try_in_background([writer = writer_, serial = ++writer_->newest, text = std::move(text)] {
    const std::scoped_lock lock(writer->mutex);
    if (serial == writer->newest) write_private_file(writer->path, text).IgnoreError();
  });
}

}  // namespace tidegate
