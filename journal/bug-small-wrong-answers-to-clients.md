# Small wrong answers to clients

An independent tester found these, with a gateway, scripts, a data plane and events on a server's network.

## A `DELETE` or a cordon ignored its body

`DELETE /v1/groups/v` with `{"dry_run":true}` deleted the group, and a cordon with `{"cordoned":false}` cordoned. These routes never looked at the body. They now answer 400 to any but `{}` and `null`, which some clients send for want of one. Test: `LostWords.AWriteThatTakesNoBodyRefusesOne`.

## A token that ended in CR LF dropped `--if-version`

The value went into its header unchecked and ended the headers, so a group at another version was deleted. `--idempotency-key` did the same. The client now refuses any header value with a line end, and the commands strip white space round `TIDEGATE_TOKEN`, as they do in a token file. Test: `LostWords.ALineEndInAValueDropsNoCondition`.

## A saved change exited with 141 at a closed pipe

`tidegate group set ... | true` died of SIGPIPE, where the manual gives 4. A command now ignores that signal once it reports a saved change. Its later remarks on standard error no longer throw, which would have made the code 1, "nothing changed", under `2>&1`. Commands that only read still end quietly by the signal. Test: `LostWords.AChangeThatIsSavedBeforeAClosedPipeExitsAsSaved`.

## A data plane that changed its directory lost its files

After `tidegate_open("region.json", ...)` the library kept relative paths to the key and the disk. It now makes the file's path absolute first. Test: `LibraryHost.MayChangeItsDirectoryAfterOpeningARelativePath`.

## A large import on another replica ends the one in progress

The earlier gets 409 and changes nothing, which is true, and lets a client take over from a replica that died in mid-import. The table of limits named only the 429 of the same replica, and now gives both.
