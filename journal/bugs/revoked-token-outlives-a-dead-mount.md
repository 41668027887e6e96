# A revoked token worked on after its mount had hung

**Found by** the tester of the latest fixes (a model).

**How it showed.** The mount of the token file hung, and was taken away with `umount -l`. A token that was then removed from the file still worked, and nothing said so.

**Cause.** [Files are looked at in the background](stuck-key-file-stops-nodes.md), one look at a time, and that look never ended. That fix brought the bug. The key file and the certificate were alike.

**Fix.** A look that hangs is left behind, and a new thread looks again: after 4 s, whenever the hang has doubled its age, and at once when the mounts change, up to 32 times. The log and `token list` name the file.

**Test.** `test_a_token_is_revoked_after_the_dead_mount_*` and `test_nodes_go_on_while_the_opening_*` in `tests/network`.

**Cost.** A stuck thread for each look that is left: about 15 for a hang of a day, or up to 47 if mounts keep changing. Each new look holds up the API for a second. A hang that ends with no change of mounts, as by a new symbolic link, is noticed within its own length.
