# An attached macvtap policed nothing

**Found by** the tester of routers (a model).

**How it showed.** A server was attached to a guest's macvtap, and was ready. All 200 packets of the blocked guest passed, with no bill and no gap.

**Cause.** What a guest sends comes in at a TAP, but goes out of a macvtap. So the programs looked up the wrong end.

**Fix.** A server does not start with a macvtap or an ipvtap on its list, and is not ready if an attached device becomes one.

**Test.** `AttachedDevices.MayBeMacvlansButNotTheirTaps`. In the tester's steps the server now ends with that reason.

**Cost.** Such a guest needs a TAP.

**Not built.** The programs could swap sides there. But a held packet could not be put back on its way to the guest, and the barrier sees none of that traffic, so a dead server would pass it.
