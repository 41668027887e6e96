#include "daemon/attach/sibling_watch.h"

#include <bpf/bpf.h>

#include <map>

namespace tidegate::attach {

std::set<int> SiblingWatch::look(const std::vector<Exit>& exits) {
  std::map<int, std::vector<std::uint64_t>> by_lower;
  for (const Exit& exit : exits) {
    if (exit.siblings_on != 0) by_lower[exit.siblings_on].push_back(exit.device);
  }
  std::set<Sibling> present;
  for (const auto& [lower, devices] : by_lower) {
    for (const std::uint64_t address : added_addresses_of(lower).value_or(std::vector<std::uint64_t>{})) {
      for (const std::uint64_t device : devices) present.insert({device, address});
    }
  }
  std::erase_if(known_, [&](const Sibling& sibling) {
    return !present.contains(sibling) && bpf_map_delete_elem(map_.get(), &sibling) == 0;
  });
  std::set<int> surprised;
  for (const Sibling& sibling : present) {
    if (known_.contains(sibling)) continue;
    surprised.insert(static_cast<int>(sibling.device));
    const char nothing = 0;
    if (bpf_map_update_elem(map_.get(), &sibling, &nothing, BPF_ANY) == 0) known_.insert(sibling);
  }
  return surprised;
}

}  // namespace tidegate::attach
