# Two more commands misreported what had happened

**Found by** the fixer of bills (a model), while extending the test that fails each step of every writing command.

| how it showed | cause | fix |
| --- | --- | --- |
| `token add` exited with 1, though the file had the token | The sync of the folder failed after the rename | It reads the file back, and exits with 4 |
| By reading, `foreign-usage adopt` said that nothing had changed if the answer to its first attempt was lost | The repeat found nothing to decide | It says just that |

**Test.** `test_a_token_with_too_few_descriptors` in `exit_codes`. Lost requests, answers and outputs of `fleet add`, `remove` and `replace`, `upgrade finish` and `foreign-usage` showed no wrong exit code.
