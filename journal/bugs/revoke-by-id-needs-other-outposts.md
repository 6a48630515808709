# A token could not be revoked by its id while another outpost was out of reach

**Found by** a tester, a model, who followed the runbook at Mars with Earth's API out of reach. `token list` and `token revoke ID` exited with 3, and the token went on working.

**Cause.** They asked the outposts in turn, and stopped at the first error. So did `lead show`.

**Fix.** All are asked at once. `token revoke` goes on as soon as one has the token. `token list` shows what it got, and still exits with 3, since the list is not whole. `lead show` goes by the others' news.
`conjunction cancel` with no outpost still needs them all, since it must know that there is only one plan.

**Test.** `cli.TestScripts/out_of_reach` failed before. The script holds.

**Cost.** None.
