#include "lab/harness_loss.h"

#include <map>

#include "audit/spans.h"

namespace tidegate::lab {
namespace {

using audit::PacketRecord;
using audit::Span;

// Overflows of one server's packets that follow each other closely.
struct Spell {
  Span sent;
  std::uint64_t packets = 0;
  std::vector<std::vector<PacketRecord*>> runs = {{}};

  void see(PacketRecord& packet) {
    if (packet.received_us == PacketRecord::kNotReceived) {
      runs.back().push_back(&packet);
    } else if (packet.received() && !runs.back().empty()) {
      runs.emplace_back();
    }
  }

  void mark() {
    std::ranges::stable_sort(runs, std::greater{}, [](const auto& run) { return run.size(); });
    for (const auto& run : runs) {
      for (PacketRecord* packet : run) {
        if (packets == 0) return;
        packet->received_us = PacketRecord::kLostByHarness;
        --packets;
      }
    }
  }
};

}  // namespace

void mark_overflows(const Evidence& evidence, std::span<PacketRecord> packets) {
  std::map<std::int32_t, std::vector<Spell>> by_server;
  for (const Overflow& overflow : evidence.overflows) {
    const Span sent{overflow.from - Overflow::kCounterLag, overflow.until};
    if (!overflow.at_sink) continue;
    std::vector<Spell>& spells = by_server[overflow.server];
    if (spells.empty() || spells.back().sent.until < sent.from) spells.push_back({sent});
    spells.back().sent.until = sent.until;
    spells.back().packets += overflow.packets;
  }
  if (by_server.empty()) return;
  for (PacketRecord& packet : packets) {
    auto found = by_server.find(packet.server);
    if (found == by_server.end()) found = by_server.find(Overflow::kAnyServer);
    if (packet.bytes == 0 || found == by_server.end()) continue;
    const Duration sent = micros(packet.sent_us);
    const auto spell =
        std::ranges::upper_bound(found->second, sent, {}, [](const Spell& s) { return s.sent.until; });
    if (spell != found->second.end() && spell->sent.contains(sent)) spell->see(packet);
  }
  for (auto& [server, spells] : by_server) std::ranges::for_each(spells, &Spell::mark);
}

}  // namespace tidegate::lab
