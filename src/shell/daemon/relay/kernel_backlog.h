#pragma once

#include <cstddef>

#include "daemon/relay/data_writer.h"
#include "datapath/backlog_debt.h"
#include "node/worker.h"

namespace tidegate {

// Accounts for one thread's packets that wait in the kernel. They are billed only when they have left, and
// their caps make room for them.
class KernelBacklog {
 public:
  KernelBacklog(DataWriter& writer, Worker& worker) : writer_(writer), worker_(worker) {}

  // Books the packets that have left or been dropped since the last call. Call it before each batch is sent,
  // and when idle.
  void settle(Instant now);

  // Of a batch that has passed the policer, drops what would let a backlog break a cap. Returns how many.
  std::size_t drop_excess(PacketBatch& batch);

  // Call it after each DataWriter::send() of policed packets.
  void add_unconfirmed();

 private:
  void follow_table(Instant now);
  void count_as_joined(const DepartureWatch::Payer& payer, std::int64_t sign);

  DataWriter& writer_;
  Worker& worker_;
  BacklogDebt debt_;
  std::vector<Charge> charges_;
  std::uint32_t table_version_ = 0;   // By which the waiting packets were last classified,
  Instant classified_at_ = kLongAgo;  // and when.
};

}  // namespace tidegate
