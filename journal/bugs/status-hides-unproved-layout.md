# `status` was healthy while a router's layout put a gap in every bill

**Found by** the developer who added those gaps (a model).

**Cause.** Only the router's own log named a device whose packets it cannot follow.

**Fix.** From level 2, its heartbeats say so until 10 s after members last used that device, and `status` names the server. It stays ready.

**Test.** `Bills.test_status_names_a_router_whose_members_use_an_unproved_device`.
