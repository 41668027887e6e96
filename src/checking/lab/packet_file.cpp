// packets.zst: a header, then blocks of records, each a length and a checksummed Zstandard frame. Within a
// block, times are differences and the records' bytes are sorted by position, which is what makes them
// compress.

#include <zstd.h>

#include <bit>
#include <cstring>
#include <fstream>

#include "base/status.h"
#include "lab/archive.h"
#include "net/fd.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

using audit::PacketRecord;

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kBlockRecords = 65'000;  // At a power of two, the planes would share cache sets.
constexpr std::string_view kFileName = "packets.zst";

struct Header {
  std::array<char, 8> magic = {'t', 'g', 'p', 'a',
                               'c', 'k', '0', '1'};  // The digits are the format's version.
  std::uint64_t records = 0;
};

// The two values that mean "not received" become 0 and 1, and so do not depend on the sending time.
template <typename Record>
std::uint32_t pack_arrival(const Record& packet) {
  return packet.received() ? std::max(packet.received_us, packet.sent_us) - packet.sent_us + 2
                           : ~packet.received_us;
}
std::uint32_t unpack_arrival(std::uint32_t packed, std::uint32_t sent_us) {
  return packed < 2 ? ~packed : sent_us + packed - 2;
}

template <typename Record>
void pack(std::span<const Record> block, std::vector<char>& planes) {
  planes.resize(block.size_bytes());
  std::uint32_t last_sent = 0;
  for (std::size_t i = 0; i < block.size(); ++i) {
    Record record = block[i];
    record.received_us = pack_arrival(record);
    record.sent_us -= std::exchange(last_sent, record.sent_us);
    const auto bytes = std::bit_cast<std::array<char, sizeof(Record)>>(record);
    for (std::size_t b = 0; b < sizeof(Record); ++b) planes[b * block.size() + i] = bytes[b];
  }
}

template <typename Record>
void unpack(std::span<const char> planes, std::vector<Record>& packets) {
  const std::size_t count = planes.size() / sizeof(Record);
  std::uint32_t last_sent = 0;
  for (std::size_t i = 0; i < count; ++i) {
    std::array<char, sizeof(Record)> bytes{};
    for (std::size_t b = 0; b < sizeof(Record); ++b) bytes[b] = planes[b * count + i];
    auto record = std::bit_cast<Record>(bytes);
    record.sent_us = last_sent += record.sent_us;
    record.received_us = unpack_arrival(record.received_us, record.sent_us);
    packets.push_back(record);
  }
}

bool fits(const scenario::Scenario& scenario, const audit::PacketCount& packet) {
  return packet.bytes == 0 ||
         (packet.packets > 0 && packet.row < scenario.rows.size() && packet.server < scenario.servers);
}

template <typename Value>
char* bytes_of(Value& value) {
  return reinterpret_cast<char*>(&value);
}

template <typename Record>
absl::Status write_records(std::span<const Record> packets, std::ostream& stream) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  Header header{.records = packets.size()};
  stream.write(bytes_of(header), sizeof header);
  std::vector<char> planes;
  std::vector<char> frame(ZSTD_compressBound(kBlockRecords * sizeof(Record)));
  for (std::size_t first = 0; first < packets.size() && stream; first += kBlockRecords) {
    pack(packets.subspan(first, std::min(kBlockRecords, packets.size() - first)), planes);
    std::uint64_t size =
        ZSTD_compress2(context.get(), frame.data(), frame.size(), planes.data(), planes.size());
    if (ZSTD_isError(size) != 0) return absl::InternalError(ZSTD_getErrorName(size));
    stream.write(bytes_of(size), sizeof size).write(frame.data(), static_cast<std::streamsize>(size));
  }
  return stream.flush() ? absl::OkStatus() : errno_status("cannot write the packets");
}

template <typename Record>
absl::StatusOr<std::vector<Record>> read_records(const scenario::Scenario& scenario, std::istream& stream,
                                                 std::uint64_t stream_bytes) {
  Header header;
  if (!stream.read(bytes_of(header), sizeof header) || header.magic != Header{}.magic ||
      header.records > PacketRecord::kLostByHarness) {
    return scenario::invalid("this version of tidegate did not write it");
  }
  std::vector<Record> packets;
  packets.reserve(std::min<std::uint64_t>(header.records, stream_bytes));
  std::vector<char> planes(kBlockRecords * sizeof(Record));
  std::vector<char> frame(ZSTD_compressBound(planes.size()));
  for (std::uint64_t size = 0; stream.read(bytes_of(size), sizeof size);) {
    if (size > frame.size() || !stream.read(frame.data(), static_cast<std::streamsize>(size))) break;
    const std::size_t unpacked = ZSTD_decompress(planes.data(), planes.size(), frame.data(), size);
    if (ZSTD_isError(unpacked) != 0) break;
    unpack(std::span(planes).first(unpacked), packets);
  }
  if (packets.size() != header.records) return scenario::invalid("it is cut short or damaged");
  if (!std::ranges::all_of(
          packets, [&](const Record& packet) { return fits(scenario, audit::PacketCount::of(packet)); })) {
    return scenario::invalid("it names a row or server that the scenario lacks");
  }
  return packets;
}

}  // namespace

absl::Status write_packets(std::span<const PacketRecord> packets, std::ostream& stream) {
  return write_records(packets, stream);
}

absl::Status write_counts(std::span<const audit::PacketCount> counts, std::ostream& stream) {
  return write_records(counts, stream);
}

absl::StatusOr<std::vector<PacketRecord>> read_packets(const scenario::Scenario& scenario,
                                                       std::istream& stream, std::uint64_t stream_bytes) {
  return read_records<PacketRecord>(scenario, stream, stream_bytes);
}

absl::StatusOr<std::vector<audit::PacketCount>> read_counts(const scenario::Scenario& scenario,
                                                            std::istream& stream,
                                                            std::uint64_t stream_bytes) {
  return read_records<audit::PacketCount>(scenario, stream, stream_bytes);
}

absl::Status write_packets(std::span<const PacketRecord> packets, const std::filesystem::path& folder) {
  std::ofstream file(folder / kFileName, std::ios::binary);
  const absl::Status written = write_packets(packets, file);
  return written.ok() ? written : in_context((folder / kFileName).string(), written);
}

absl::StatusOr<std::vector<PacketRecord>> read_packets(const scenario::Scenario& scenario,
                                                       const std::filesystem::path& folder) {
  const std::string path = folder / kFileName;
  std::ifstream file(path, std::ios::binary);
  if (!file) return errno_status(path);
  auto packets = read_packets(scenario, file, std::filesystem::file_size(path));
  if (!packets.ok()) return in_context(path, packets.status());
  return packets;
}

}  // namespace tidegate::lab
