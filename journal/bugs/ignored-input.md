# Two inputs were taken and ignored

**How it showed.** An independent tester found that `group set --shadow=false` exited with 0 and left the group in shadow, and that an import with a stale `If-Match` overwrote its groups.

**Cause.** CLI11 skips a flag's callback when the value is false. Only writes to one group read the conditional headers.

**Fix.** `--shadow=false` means `--no-shadow`, and the reverse. Every other write refuses `If-Match` and `If-None-Match` with 400.

**Tests.** `Slips.AFlagThatIsGivenAsFalse*` and `Slips.AWriteThatCannotHonourACondition*`.

**Cost.** A client that sends those headers with an import, a restore or a change of the fleet must drop them.
