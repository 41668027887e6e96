# A key file with a byte order mark cut its node off

**Found by** the tester of tools and upgrades (a model). Release 0.4.0 has it.

**How it showed.** The first step of a key's rotation was saved by an editor that adds the mark. The node logged `loaded 2 cluster key(s)`, and forwarded nothing a second later. A long comment on the first line became the signing key. A token file with the mark was refused with a message that did not name it.

**Cause.** The mark was hashed as a part of the first line.

**Fix.** Such a key file is refused with that reason, so a running node keeps its keys. A token file may have UTF-8's mark, and one in UTF-16 is refused as such.

**Test.** `Keyring.TakesNoByteOrderMark*` and `TokenFile.MayBeginWith*`.

**Cost.** A region in which every key file has the mark needs [a step](../../CHANGELOG.md) before its upgrade. To skip the mark would have changed that region's key without a word, in the middle of the upgrade.

The tester of the latest fixes (a model) followed the first message, which said only to save the file as ASCII, and so changed the key in such a region. The message now has both steps.
