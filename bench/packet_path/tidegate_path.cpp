#include "packet/address_table.h"
#include "policed_path.h"

namespace tidegate::bench {
namespace {

class TidegatePath final : public PolicedPath {
 public:
  explicit TidegatePath(const Traffic& traffic) : PolicedPath(traffic) {
    for (const auto& [member, group] : traffic.members) table_.insert(member, group);
  }

  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) override {
    table_.classify(packets, charges);
  }

 private:
  AddressTable table_;
};

}  // namespace

std::unique_ptr<Path> tidegate_path(const Traffic& traffic) {
  return std::make_unique<TidegatePath>(traffic);
}

}  // namespace tidegate::bench
