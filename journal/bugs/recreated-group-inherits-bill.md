# A group that was created again during an import inherited the old one's bill

**How it showed.** An independent tester deleted a group and created it again while an import that named it was staged. The new group had the old serial and its 1,000,000 bytes, also if the import was called off or had died. 0.2.0 did too.

**Cause.** The staged group had copied the serial, kept it when the live one was deleted, and gave it to the new one.

**Fix.** A new live group gets a new serial. A table's staged group follows the live one, and gets a new serial when that is deleted. A backup's keeps its own, as a restore brings the old group back.
A stage says which it is from. Those in earlier logs do not, and replay as they were.

**Test.** `Identity.AGroupThatIsDeletedWhileAnImportIsStaged*`.
