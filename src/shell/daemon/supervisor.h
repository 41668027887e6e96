#pragma once

#include "daemon/gauges.h"
#include "net/faults.h"

namespace tidegate {

// A node's tie to the loopback cluster that started it. Only the checking program has an implementation.
class Supervisor {
 public:
  virtual ~Supervisor() = default;

  [[nodiscard]] virtual const Faults& faults() const = 0;
  virtual void publish(const Gauges& gauges) = 0;
};

}  // namespace tidegate
