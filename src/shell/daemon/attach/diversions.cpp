#include "daemon/attach/diversions.h"

#include <linux/rtnetlink.h>
#include <linux/tc_act/tc_mirred.h>

#include "net/netlink.h"

namespace tidegate::attach {

Diversions list_diversions() {
  using netlink::attribute, netlink::find_attribute;
  Diversions found;
  std::set<int> redirected_to;
  const auto take = [&](std::string_view entry) {
    const std::string_view table =
        find_attribute(entry.substr(std::min(entry.size(), sizeof(tcamsg))), TCA_ROOT_TAB);
    for (std::uint16_t number = 0; number <= TCA_ACT_MAX_PRIO; ++number) {
      const auto action = netlink::value_of<tc_mirred>(
          find_attribute(find_attribute(find_attribute(table, number), TCA_ACT_OPTIONS), TCA_MIRRED_PARMS));
      if (action.eaction == TCA_EGRESS_MIRROR) found.monitors.insert(static_cast<int>(action.ifindex));
      if (action.eaction == TCA_EGRESS_REDIR) redirected_to.insert(static_cast<int>(action.ifindex));
    }
  };
  const std::string kind = attribute(TCA_ACT_KIND, std::string("mirred\0\0", 8));
  netlink::dump(RTM_GETACTION, netlink::bytes_of(tcamsg{}) + attribute(TCA_ROOT_TAB, attribute(1, kind)),
                take)
      .IgnoreError();
  for (const int device : redirected_to) found.monitors.erase(device);
  found.has_redirects = !redirected_to.empty();
  return found;
}

}  // namespace tidegate::attach
