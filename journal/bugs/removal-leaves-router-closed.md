# Removing the package left a router closed

**Found by** the tester of the operator's tools (a model).

**How it showed.** With another `data_dir`, the removal detached nothing and said nothing.

**Cause.** `prerm` looked for servers only under `/var/lib/tidegate`, and hid failures. `detach` refused without a region file that listed
the server.

**Fix.** `detach` goes by the devices alone. It reads the region file only to book the last second of a crashed server, and `--id` is
optional. `prerm` runs it once and shows its errors.

**Tests.** `test_removing_the_package_opens_the_router_without_any_region_file`.

**Cost.** `detach` for a relay now says that nothing is attached and exits with 0, where it refused.
