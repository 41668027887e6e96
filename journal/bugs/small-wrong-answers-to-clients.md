# Small wrong answers to clients

An independent tester found these, with a gateway, scripts, a data plane and events on a server's network.

## A `DELETE` or a cordon ignored its body

`DELETE /v1/groups/v` with `{"dry_run":true}` deleted the group, and a cordon with `{"cordoned":false}` cordoned. These routes never looked at the body. They now answer 400 to any but `{}` and `null`, which some clients send for want of one. Test: `LostWords.AWriteThatTakesNoBodyRefusesOne`.

## A token that ended in CR LF dropped `--if-version`

The value went into its header unchecked and ended the headers, so a group at another version was deleted. `--idempotency-key` did the same. The client now refuses any header value with a line end, and the commands strip white space round `TIDEGATE_TOKEN`, as they do in a token file. Test: `LostWords.ALineEndInAValueDropsNoCondition`.

## A server that had lost its `data` address stayed ready

It forwarded nothing, with `/readyz` at 200. The probe of the route could not bind, and that was taken for a lack of descriptors. `EADDRNOTAVAIL` now counts as no route. Test: `test_a_server_that_has_lost_its_data_address_is_not_ready`.

## A link-local next hop was lost when its interface was created again

The interface's index was resolved once. The watch of the next hops now looks up its name at each check, and the forwarding threads read the index from there. Test: `test_a_link_local_next_hop_returns_with_an_interface_of_its_name`.

A relay's own link-local `data`, `control` or `health` address needed a restart then. It now stops in order and starts again within its process, once the addresses are back: `test_so_does_a_link_local_data_address`. That costs a lease's start.
To tie each socket anew would have left the peers' addresses with the old index. An allocator, an attached server or a library with such an address still needs a restart.

## After a large import, a group's version was one from before the switch

An import was saved at 532, and a group that it changed read as 267, the step that staged it. So `rollout 267 --wait` called a server done that still had the old cap.

The switch's version is not known while groups are staged, and groups are shared and never written. So the plan of the switch, which is made off the event loop, copies each changed group with that version, and the switch swaps the arrays. Earlier releases' logs replay as they did. Test: `Importing.GivesWhatItChangesTheVersionOfTheSwitch`.

**Cost.** Other writes wait for that plan. With 349,000 groups of five members, all changed, on four cores of a busy machine, the slowest write round the switch took 234, 262 and 338 ms, against 59, 60 and 49 ms before (three runs each, in turn). An allocator briefly holds the changed groups a third time, without their index.

## A saved change exited with 141 at a closed pipe

`tidegate group set ... | true` died of SIGPIPE, where the manual gives 4. A command now ignores that signal once it reports a saved change. Its later remarks on standard error no longer throw, which would have made the code 1, "nothing changed", under `2>&1`. Commands that only read still end quietly by the signal. Test: `LostWords.AChangeThatIsSavedBeforeAClosedPipeExitsAsSaved`.

## A data plane that changed its directory lost its files

After `tidegate_open("region.json", ...)` the library kept relative paths to the key and the disk. It now makes the file's path absolute first. Test: `LibraryHost.MayChangeItsDirectoryAfterOpeningARelativePath`.

## A large import on another replica ends the one in progress

The earlier gets 409 and changes nothing, which is true, and lets a client take over from a replica that died in mid-import. The table of limits named only the 429 of the same replica, and now gives both.
