#include "monitor/quota_api.h"

#include <nlohmann/json.hpp>

#include "client/group_json.h"
#include "monitor/words.h"

namespace tidegate::monitor {

std::string quota_json(const QuotaReport& report) {
  const GroupPlan& plan = report.group->plan;
  return to_text({{"group", report.group->name},
                  {"from", format_time(report.month.from)},
                  {"until", format_time(report.month.until)},
                  {"quota", plan.quota},
                  {"top_up", report.extra},
                  {"quota_direction", to_string(plan.quota_direction)},
                  {"quota_pool", plan.quota_pool.empty() ? Json() : Json(plan.quota_pool)},
                  {"over_quota", cap_json(plan.over_quota)},
                  {"ingress_bytes", report.bytes[0]},
                  {"egress_bytes", report.bytes[1]},
                  {"used_bytes", report.use.used},
                  {"allowed_bytes", report.use.allowance},
                  {"quota_reached", quota_use(plan, *report.group->passing.month).is_over()}});
}

}  // namespace tidegate::monitor
