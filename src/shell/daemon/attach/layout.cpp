#include "daemon/attach/layout.h"

namespace tidegate::attach {
namespace {

DeviceSet reach(DeviceSet found, const std::multimap<int, int>& steps) {
  for (std::vector<int> left(found.begin(), found.end()); !left.empty();) {
    auto [step, end] = steps.equal_range(left.back());
    for (left.pop_back(); step != end; ++step) {
      if (found.insert(step->second).second) left.push_back(step->second);
    }
  }
  return found;
}

}  // namespace

Layout::Layout(const std::vector<Device>& devices) {
  for (const Device& device : devices) devices_[device.index] = device;
  const auto lay = [this](int upper, int lower) {
    lowers_.emplace(upper, lower);
    uppers_.emplace(lower, upper);
  };
  // All ports of Open vSwitch have one master, whichever of its bridges they are in.
  DeviceSet switches;
  for (const Device& device : devices) {
    if (device.lower != 0 && device.is({"dsa", "ipvlan", "ipvtap", "macsec", "macvlan", "macvtap", "vlan"}))
      lay(device.index, device.lower);
    if ((*this)[device.master].is({"bond", "bridge", "openvswitch", "team"}))
      lay(device.master, device.index);
    if ((*this)[device.master].kind == "openvswitch") switches.insert(device.master);
  }
  for (const Device& device : devices) {
    if (device.kind != "openvswitch" || switches.contains(device.index)) continue;
    for (const int master : switches) lay(device.index, master);
  }
}

const Device& Layout::operator[](int index) const {
  static const Device none{.kind = "none"};
  const auto found = devices_.find(index);
  return found == devices_.end() ? none : found->second;
}

DeviceSet Layout::stack_of(int index) const { return reach({index}, lowers_); }

DeviceSet Layout::lowers_of(int index) const {
  DeviceSet lowers;
  for (auto [step, end] = lowers_.equal_range(index); step != end; ++step) lowers.insert(step->second);
  return lowers;
}

DeviceSet Layout::stack_of(const DeviceSet& indexes) const { return reach(indexes, lowers_); }

DeviceSet Layout::all_on(const DeviceSet& indexes) const { return reach(indexes, uppers_); }

int Layout::bridge_of(int index) const {
  while ((*this)[index].is({"ipvlan", "macvlan", "vlan"})) index = (*this)[index].lower;
  return (*this)[index].kind == "bridge" ? index : 0;
}

}  // namespace tidegate::attach
