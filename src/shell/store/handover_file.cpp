#include "store/handover_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <cstring>
#include <ctime>

#include "net/clock.h"
#include "store/shared_file.h"

namespace tidegate::store {
namespace {

namespace fs = std::filesystem;

// A handover is of use for a second. One that nobody took is removed by any later stop.
constexpr auto kAbandonedAfter = 1min;

// It comes before the handover's bytes.
struct Header {
  Duration written_at;  // By CLOCK_BOOTTIME.
  std::uint64_t checksum;
};

SharedFile file_of(const fs::path& directory) {
  std::error_code ignored;
  const std::string path = fs::absolute(directory, ignored).lexically_normal();
  return SharedFile(fmt::format("handover-{:016x}", XXH3_64bits(path.data(), path.size())));
}

Duration boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return to_duration(time);
}

void remove_abandoned() {
  std::error_code error;
  for (fs::directory_iterator file("/dev/shm", error); file != fs::directory_iterator();
       file.increment(error)) {
    if (!file->path().filename().string().starts_with("tidegate-handover-")) continue;
    const fs::file_time_type written = file->last_write_time(error);
    if (!error && written + kAbandonedAfter < fs::file_time_type::clock::now())
      fs::remove(file->path(), error);
  }
}

}  // namespace

void leave_handover(const fs::path& directory, const std::string& bytes) {
  const Header header{boot_time(), XXH3_64bits(bytes.data(), bytes.size())};
  file_of(directory).write(std::string(reinterpret_cast<const char*>(&header), sizeof header) + bytes);
  remove_abandoned();
}

std::optional<TakenHandover> take_handover(const fs::path& directory) {
  const SharedFile file = file_of(directory);
  const std::optional<std::string> contents = file.read();
  Header header{};
  if (!file.remove() || !contents || contents->size() < sizeof header) return std::nullopt;
  std::memcpy(&header, contents->data(), sizeof header);
  TakenHandover handover{contents->substr(sizeof header), boot_time() - header.written_at};
  if (handover.age < 0s || header.checksum != XXH3_64bits(handover.bytes.data(), handover.bytes.size()))
    return std::nullopt;
  return handover;
}

}  // namespace tidegate::store
