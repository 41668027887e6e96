# `token remove` could leave the token in force

**Found by** the tester of the operator's tools (a model).

**How it showed.** The token file was root's, and the allocator read it through an access list, or because all could. After `sudo tidegate token remove`, the token still wrote, `status --check` passed, and the allocator's next start failed. 0.4.0 has the bug.

**Cause.** The new file kept only its owner and its group's right to read. The allocator could not read it, and so kept its last tokens.

**Fix.** A file that is replaced keeps its access list. The token commands also leave others their right to read. `status` names the allocator that answers it, if that cannot read its token file.

**Test.** `PrivateFile.CanKeepAllItsReaders` and `test_status_names_a_token_file_*`.

**Cost.** A token file that all may read stays so. Only `token list` asks every allocator.
