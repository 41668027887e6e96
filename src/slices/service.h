#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/region.h"
#include "lease/standing.h"
#include "slices/crew.h"
#include "slices/stats.h"
#include "wire/outbox.h"

namespace tidegate {

class Owner;

// A replica's side of the slices. It is the owner while it has a mandate, and passes messages on otherwise.
class SliceService {
 public:
  SliceService(NodeId self, Outbox& outbox);
  ~SliceService();
  SliceService(const SliceService&) = delete;
  SliceService& operator=(const SliceService&) = delete;

  // For the owners that start from now on. It must outlive this.
  void set_crew(Crew& crew) { crew_ = &crew; }

  // Returns false if the owner could not follow a change of roster. Only a new ballot then brings another.
  [[nodiscard]] bool set_region(Instant now, const Region& region);
  void set_limits(Instant now, GroupId group, const GroupLimits& limits);
  void set_mandate(Instant now, const Mandate& mandate);

  void receive(Instant now, NodeId from, const wire::SliceMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Whether this replica is the owner, and knows enough of what the servers hold to hand out shares.
  [[nodiscard]] bool allocating() const;
  [[nodiscard]] SliceServiceStats stats() const;

  // Appends the shares that a cap was short of since the last call, because a silent server held them.
  void collect_stranded(std::vector<Stranded>& stranded);

 private:
  NodeId self_;
  Outbox& outbox_;
  Crew lone_crew_;
  Crew* crew_ = &lone_crew_;
  Region region_;
  std::vector<GroupLimits> limits_;  // By GroupId.
  Ballot last_ballot_ = 0;
  Instant mandate_until_ = kLongAgo;
  SliceServiceStats stats_;
  std::unique_ptr<Owner> owner_;
};

}  // namespace tidegate
