# Does today's ledger replay format 5 as the release did?

After [one regression](bugs/upgrade-halts-after-freeze-of-limited-account.md) halted an upgrade, a model looked for others. It found [one more](bugs/early-restore-replays-to-another-digest.md).

**Method.** A scratch copy of release e175e0c4 had today's ledger linked in beside its own. Whenever a test opened a ledger, the other opened a copy of the same genesis or snapshot, and then got the same commands.
After each command we compared the digest, each row's outcome, reason, number and replay mark, and the text of any refusal. The harness is not in the repo. With the first regression put back, 20 random seeds showed it 53 times.

| Logs written by | From | Commands compared |
|---|---|---|
| The release | Its tests of the ledger, replica and service; its simulator's scenarios, and its random tests on 4 seeds; its stored replicas of formats 1 to 5; 300 seeds of a generator | 4.7 million, nearly all in format 5, and 6,500 openings of a snapshot |
| Today's code, held to format 5 | 300 more seeds of the generator, and the first few of the simulator's random tests, until time ran out | 1.1 million, and 4,700 openings of a snapshot |

The generator mixed every kind of request, from operators and banks, with atomic batches, reused keys, tokens, credit on arrival, leads, plans, restores, restarts and changes of day.
The simulator added advices, contact plans, vaults, joins, retirements and restores that lose entries. The model also read the changes to the ledger, apart from its queries, and found no other that format 6 doesn't gate.

**Differences that are no bugs.** Three of the release's tests damage a ledger's memory or add a part of their own.
Held to format 5, today's code writes a restore with a field that the release can't read. The real program always writes a restore in format 6.

**Not covered.** Reads, and the parts of a receipt that no state depends on. A ledger after a test's hook had changed it. The simulator's many-seed and full-size runs.
The release's ledger on logs that today's code wrote with joins or retirements.
