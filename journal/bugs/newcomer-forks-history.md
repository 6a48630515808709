# A newcomer made a different history final, if long memos surrounded an earlier join

**Found by** a tester, which was a model. Vesta joined and paid. Earth then made 5,000 payments with memos of 94 characters, and Juno joined. Juno made 5,005 entries final without Vesta's,
all four outposts raised `fork`, and finality stopped. No fault was needed.

**Cause.** To bound a step's memory, the store blanked every memo but an opening's in any piece that averaged over 72 bytes of memo. That was sound when it was written.
Later kinds put their content in the memo: a change of the roster, a rename, a lifted limit, and a withdrawal that settles a cover. `roster.EventOf` ignored its parser's failure, and `Roster.Note` dropped the empty event.
So an outpost's state depended on how the links had cut each stream. Digests showed nothing, since an outpost's replicas all get the same pieces.

The same cause gave [join-missed-for-ever](join-missed-for-ever.md), [restore-after-join-never-ends](restore-after-join-never-ends.md), [retire-never-ends](retire-never-ends.md),
[restore-from-peers-zeroes-limit](restore-from-peers-zeroes-limit.md) and [rename-loses-name-elsewhere](rename-loses-name-elsewhere.md).

**Fix.** From format 6 on, only a payment can lose its memo, so a future kind is safe unasked. Links, relays and restores all take entries in through the one `Store.Offer`.
A step is [bounded by the bytes that it keeps](long-names-backlog-memory.md). A piece with a roster entry or a choice of credit that can't be read is treated like one of an unknown kind:
the stream stops before it, and `upgrade_needed` is raised. `EventOf` returns its error, which stops the replica if such an entry gets in some other way.

Format 5 still blanks, and still passes over what it blanked. Its logs hold requests, not answers, so a replay that knew more would turn old refusals into payments.

**Tests.** `ledger.TestStateDoesNotDependOnHowStreamsWereCut` makes a history with every kind of entry, a join, a leave and the longest names and memos. It feeds that to new ledgers in random pieces and orders,
their own streams included, and compares rosters, names, limits, holds, balances, unsettled covers and hashes. It failed with the old rule, and with each of renames, limits and withdrawals blanked alone.
In `streamstore`: `TestWhichLongMemosAnOfferReports` and `TestAStreamStopsAtAMemoThatCannotBeRead`.
With the longest names and memos, beside the old cases: `sim.TestRandomFaultsWithLongTexts`, `sim.TestRandomRestoresWithLongTexts`, `trial.TestStormWithLongTexts` and `cli.TestRestoreStormWithLongTexts`.

**Cost.** It needs format 6, so an outpost has the bug until its last replica is upgraded. [The damage is then repaired](lost-memos-repair.md).
