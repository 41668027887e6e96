# `token add` and `token remove` erased comments

**Found by** the tester of clients and tools (a model).

**How it showed.** Notes in the token file were gone after either command. 0.4.0 does so too.

**Cause.** The file was written anew from its parsed tokens.

**Fix.** Comments and blank lines keep their places.

**Test.** `Slips.CommandsKeepTheCommentsOfATokenFile`.

**Cost.** None.
