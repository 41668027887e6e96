// Backups with usage, and their parts.
#include "base/check.h"
#include "consensus/snapshots/backup_file.h"
#include "input.h"
#include "telemetry/billing/recovery/usage_backup.h"

// The input is tried as a file, as a cursor, and as a part whose checksum is right.
void tidegate::fuzz(std::string_view input) {
  std::ignore = consensus::check_backup(consensus::BackupReader(input));
  std::ignore = consensus::open_usage(input);
  std::ignore = telemetry::PartReader::after(input);

  wire::UsagePart part;
  if (!part.ParseFromArray(input.data(), static_cast<int>(input.size()))) return;
  check(consensus::open_usage(consensus::seal_usage(part)).ok(), "a sealed part opens");
  constexpr telemetry::Second kNow = 3000;
  telemetry::Database database(":memory:");
  telemetry::UsageBook book(database);
  book.note_founding(kNow / 2);
  book.mark_whole();
  for (int time = 0; time < 2; ++time) {
    auto writer = telemetry::PartWriter::of(part);
    if (!writer.ok()) return;
    for (bool is_complete = false; !is_complete;) is_complete = writer->step(book, {}, kNow).value_or(true);
  }
  telemetry::PartReader reader = telemetry::PartReader::after("").value();
  for (bool is_complete = false; !is_complete;) is_complete = reader.step(book, {}, {.horizon = kNow}, kNow);
}
