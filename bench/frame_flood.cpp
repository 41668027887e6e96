// Sends the frames of a file to a device, round and round, for scripts/bench-attached. Each is preceded there
// by its length, in two bytes. It prints how many it has sent, and its CPU time in nanoseconds.
//
// Usage: frame_flood DEVICE FILE SECONDS PACKETS_A_SECOND
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <chrono>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::size_t kBatch = 32;

std::vector<std::string> read_frames(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::vector<std::string> frames;
  for (std::uint16_t length = 0; file.read(reinterpret_cast<char*>(&length), sizeof length);)
    file.read(frames.emplace_back(length, '\0').data(), length);
  return frames;
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): bad arguments may end it.
  const std::vector<std::string> arguments(argv, argv + argc);
  std::vector<std::string> frames = read_frames(arguments.at(2));
  std::vector<iovec> parts(frames.size());
  std::vector<mmsghdr> messages(frames.size());
  for (std::size_t i = 0; i < frames.size(); ++i) {
    parts[i] = {frames[i].data(), frames[i].size()};
    messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  const int outlet = socket(AF_PACKET, SOCK_RAW, 0);
  const sockaddr_ll device{.sll_family = AF_PACKET,
                           .sll_ifindex = static_cast<int>(if_nametoindex(arguments.at(1).c_str()))};
  if (frames.size() <= kBatch || bind(outlet, reinterpret_cast<const sockaddr*>(&device), sizeof device) != 0)
    return 1;

  using Seconds = std::chrono::duration<double>;
  const auto start = std::chrono::steady_clock::now();
  const auto end = start + Seconds(std::stod(arguments.at(3)));
  const Seconds gap(1 / std::stod(arguments.at(4)));
  std::size_t sent = 0;
  while (std::chrono::steady_clock::now() < end) {
    sent += std::max(0, sendmmsg(outlet, &messages[sent % (frames.size() - kBatch)], kBatch, 0));
    std::this_thread::sleep_until(start + sent * gap);
  }
  std::cout << sent << ' ' << std::clock() * (1'000'000'000 / CLOCKS_PER_SEC) << '\n';
}
