// When a cap's packets come in lumps too large to be paced.

#include "audit/account.h"

namespace tidegate::audit {
namespace {

// A train of mixed packets is taken at its mean length.
double lump_bytes(const scenario::Row& row) {
  return std::max<double>(row.largest_bytes(), row.burst * row.mean_bytes());
}

// From the sending of the change that begins it to the acknowledgement of the one that ends it.
Span span_of(const Tenures& tenures, std::size_t i) {
  return {tenures[i].made_by == nullptr ? -kForever : tenures[i].made_by->sent,
          i + 1 < tenures.size() ? tenures[i + 1].made_by->acknowledged : kForever};
}

}  // namespace

Spans find_lumps(const Run& run, const Account& account, double seconds_of_cap) {
  Spans lumps;
  for (const std::uint32_t index : account.rows) {
    const scenario::Row& row = run.scenario.rows[index];
    if (row.rate.bits_per_second == 0) continue;
    const Tenures& tenures = run.contract.tenures(index, account.direction);
    for (const Setting& setting : account.settings) {
      if (!exceeds(lump_bytes(row), seconds_of_cap * account.cap(setting))) continue;
      for (std::size_t i = 0; i < tenures.size(); ++i) {
        const Span span = span_of(tenures, i).within(setting.latest).within({row.start, row.end});
        if (tenures[i].pays(account.group) && !span.empty())
          lumps.add({span.from, span.until + kLumpsLinger});
      }
    }
  }
  return lumps;
}

}  // namespace tidegate::audit
