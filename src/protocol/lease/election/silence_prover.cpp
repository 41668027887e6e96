#include "lease/election/silence_prover.h"

#include <algorithm>

namespace tidegate::lease {

void SilenceProver::reset(const Quorum& quorum) {
  quorum_ = quorum;
  quiets_.clear();
}

void SilenceProver::add(std::size_t seat, std::uint16_t server, Quiet quiet, Duration longest) {
  const std::size_t seats = quorum_.members().size();
  quiets_.resize(std::max(quiets_.size(), (server + 1U) * seats));
  Quiet& known = quiets_[server * seats + seat];
  if (quiet.from > quiet.to) return;
  if (quiet.from <= known.to && known.from <= quiet.to) {
    known = {std::max(std::min(known.from, quiet.from), quiet.to - longest), std::max(known.to, quiet.to)};
  } else if (quiet.to > known.to) {
    known = quiet;
  }
}

std::optional<Silence> SilenceProver::proof(std::uint16_t server) const {
  std::optional<Silence> newest;
  for (std::size_t seat = 0; seat < quorum_.members().size(); ++seat) {
    const Instant end = quiet(seat, server).to;
    if (newest && end <= newest->proved_at) continue;
    const Instant ended_by = due(server, end);
    if (ended_by <= end) newest = {server, ended_by, end};
  }
  return newest;
}

Instant SilenceProver::due(std::uint16_t server, Instant since) const {
  const Instant start = quorum_.earliest([&](std::size_t seat) {
    const Quiet& reported = quiet(seat, server);
    return reported.to >= since ? reported.from : kNever;
  });
  return start + at_least(span_);
}

}  // namespace tidegate::lease
