#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "lab/run_clock.h"
#include "net/endpoint.h"
#include "net/fd.h"

namespace tidegate::lab {

// The TCP connection between the lab and a tap. It is silent during the traffic, so it outlasts partitions.
//
//   tap: {format, servers}
//   lab: {duration_ms, seed, data_ports}, then the text of traffic.csv
//   tap: {}, once it is ready
//   lab: {start_unix_ns}
//   tap: its Evidence, then its packets, with their times on the lab's clock
//
// In place of any JSON message, either side may send {error} and hang up.
class TapLink {
 public:
  static constexpr int kFormat = 1;

  explicit TapLink(Fd socket) : socket_(std::move(socket)) {}

  // Keeps trying, as the lab may not have started.
  [[nodiscard]] static absl::StatusOr<TapLink> connect(const Endpoint& lab, Duration patience);
  [[nodiscard]] static absl::StatusOr<TapLink> accept(const Fd& listener, Duration patience);

  [[nodiscard]] absl::Status send_bytes(std::string_view bytes);
  [[nodiscard]] absl::Status send(const nlohmann::json& message);
  void send_error(const absl::Status& error);

  // They fail if the other side is silent for `patience`.
  [[nodiscard]] absl::StatusOr<std::string> receive_bytes(Duration patience);
  [[nodiscard]] absl::StatusOr<nlohmann::json> receive(Duration patience);

 private:
  absl::Status write_all(std::string_view bytes);
  absl::StatusOr<std::string> read_exactly(std::size_t size, Duration patience);

  Fd socket_;
};

}  // namespace tidegate::lab
