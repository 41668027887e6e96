#pragma once

#include "admin/node_link.h"
#include "http/router.h"

namespace tidegate::admin {

void add_group_routes(http::Router& router, const NodeLink& link);  // One group at a time, and lists.

// Import, export, backup and restore.
void add_bulk_routes(http::Router& router, const NodeLink& link, CountQuotas count_quotas,
                     UsageBackups* usage_backups);

// Adding and removing nodes.
void add_fleet_routes(http::Router& router, const NodeLink& link, RemovalCheck check_removal);

// These work without a majority.
void add_status_routes(http::Router& router, const NodeLink& link, HostProblems host_problems,
                       HostProblems host_notes);

void add_event_routes(http::Router& router, const NodeLink& link);
void add_limits_routes(http::Router& router, const NodeLink& link);
void add_upgrade_routes(http::Router& router, const NodeLink& link);
void add_outage_policy_routes(http::Router& router, const NodeLink& link);

}  // namespace tidegate::admin
