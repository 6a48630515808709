# Credit on arrival

A model wrote this.

## The problem

A payment from earth-2 reached earth-1 in 1.3 s, and could be spent after 24 minutes. With Ceres dark it waited for the whole blackout. The order needs neither wait:
a later debit sorts after the credit, whatever the other outposts do. The danger lies in restores, where [an earlier trial](advices.md#the-options) forked twice.

## The design

| Question | Options | Chosen |
|---|---|---|
| Where the sums live | A field in every account, or a table of the accounts that have such credits | The table. A row is the excess over the final credits, so it falls to zero by itself and can be dropped |
| How a credit that becomes final leaves the sum | Have the finalizer sum by stream, or keep each cursor ahead of the final history | The cursor. The finalizer's own sums then say what to subtract. Holding finality back to the cursor would be simpler still, but would cost it a step |
| What a closing is told | The counts that debits relied on, or all that have cleared | All. It costs a payment nothing, and Spin finds both safe |
| Whose later credits a rehearsal counts | Everyone's, only between an outpost's two choices, or any outpost's that has ever chosen | The last. The first would let an outpost that chose nothing spend money that isn't final. By reading, the second needs a stamp that nobody may know |
| How a restored outpost finds what it has spent | Raise each negative balance to zero, or sum its arrived credits again before it serves | Sum again. By reading, the first would cover a last disk's debit although its credit was kept |

A reopened outpost can't wait for finality to reach its covers, which may be days away under a promise. It waits until each cut stream has passed its floor.

At first an account could spend only the greater of its advised and its arrived credits. [They now add up](credits-add-up.md).

## The wait

`bench steady --credit on-arrival --duration 15s` at 7d04feec, on 32 quiet cores, in turns. All six runs verified. The target was 6.3 s at p99.

| From earth-2 to earth-1, mission seconds | p50 | p99 |
|---|---|---|
| Every link lit | 4.47, 4.44, 4.58 | 5.72, 5.35, 5.63 |
| `--dark ceres` | 4.47, 4.50, 4.42 | 5.69, 5.64, 5.71 |

## The cost

`go test ./internal/ledger -run xx -bench CatchUp -entries 20000000 -credit on-arrival` is one replica with no link to wait for. These are medians of six, on the same machine.

| The first version | Before the change | Off | On |
|---|---|---|---|
| A backlog arrives: million entries a second; processor ns for each | 9.7; 313 | 10.4; 299 | 9.4; 321 |
| A held backlog becomes final | 24.3; 166 | 24.9; 153 | 19.3; 242 |
| `ack_p50_ms` of `bench steady --outposts 3 --duration 8s`, each run | 4.9, 4.6, 4.2 | 7.3, 4.4, 4.1 | 5.0, 4.0, 6.5 |

I had guessed a nanosecond or two for walking each decoded entry. It was about 7% in all, over the 5% allowed. The intake already sums what it sees,
so the second version takes those sums, and walks only the entries that were seen and don't clear, or clear and were seen earlier.
In profiles on a busy machine, that took the package from 4.7% of the catch-up's processor time to 1.7%.

The second row is the slow way, in which every entry is decoded once more. It is taken when credits wait on disk and then all come due, as at the end of a planned conjunction. That missed the 5%.

Those credits became final about as fast as they were read again. So the third version reads nothing while the final history has more than a step's work and no cursor is ahead of it. The cursors then move with the final history.
The benchmark also got the case that Earth meets after a conjunction: the backlog has cleared on arrival, and the last stream comes.

| The third version: processor ns for each entry, median and range of six | Off | On |
|---|---|---|
| A backlog arrives | 432 (358 to 440) | 422 (398 to 438) |
| A held backlog becomes final | 169 (156 to 197) | 178 (156 to 184) |
| The last stream arrives | 192 (181 to 214) | 196 (174 to 213) |

These were taken in turns with 10 million entries, **on three cores of a very busy machine**. The held backlog's extra processor time fell from 58% to about 5%, and it ran at 10.0 million entries a second off and 11.2 on.
The noise is larger than the 5% allowed, and [a quieter machine](limits-kept.md#a-conjunction) did not confirm the first row: an arriving backlog cost 4.8 to 19% more.

Entries are still read twice if they come due while another stream's cursor is ahead, or before they can be final. The end of a planned conjunction can do both, and its cost was not measured again.

## The checks

The model and the checker came before the ledger. Spin finds no fault in nine scenarios of 0.2 to 47 million states. In one of them two rival ballots ran out of memory at 110 million states, with no fault, so it runs with one.
Eight rules are left out in turn, and each breaks a property. I expected a credit behind a gap to stall a closing. In the model it costs a cover after a single loss.

The simulator loses each outpost and each pair at eight moments, under six conditions. All 288 cases pass. Of 300 random runs, 31 made covers, and **one failed**:

A spender with a lead spent a credit that was then lost. Another credit was stamped earlier, dated later, and already final at a survivor. The rehearsal counted it, so the cover was one unit short
by date. Final credits had been exempt from [the rule of dates](room-for-covers.md), since whoever spends by finality has seen them all. On arrival that is untrue. The rehearsal now takes such credits back, and counts them from their dates.

Of 240 more runs with restores, one failed. The money was right, but a survivor's answer named only its advice's time, and the cover that stood in for that advice lay a minute later. Answers now name the later time.

Each planted bug met the scripted tests, 36 of the 288 cases, and two storms.

| Bug | A scripted test fails | The checker, or a fork alarm, in the others |
|---|---|---|
| The own watermark is ignored | Yes | A fork |
| The stream's watermark is ignored, so part of a batch clears | Yes | |
| Entries behind a gap clear | No | `linearizable` |
| They are left in the intake's sums | No. One was added | A fork |
| Credits clear during a closing | Yes | A fork |
| A closing takes them for an advice | Yes | `loss` |
| It leaves out a credit that was paid after its payer's promise | Yes | |
| It counts only final credits for a lost spender, or for a survivor | Yes | The closing stops |
| It leaves no room for covers | Yes | |
| A restored outpost serves before it has summed | Yes | |
| It serves before the covers have arrived | Only once the payer had a kept entry under its promise | |
| A withdrawal takes back spent money | Yes | `linearizable` |
| A credit counts again once it is final | Yes | `conservation`, `linearizable`, `spendable` |
| Finality overtakes a cursor | Yes | |
| Advised and arrived credits are added | No | A fork |
| A restore keeps its backup's sums | No | Nothing. The next step withdraws them anyway |

## Storms on real processes

Another model ran these with a recorder of every call, whose checker was written from the manual. They had leads, plans, backlogs, switches under load, and restores of one outpost
and of several just after credits were spent. No money was lost or counted twice, and no history forked. Four answers were untrue:

| What a user was told | Found by | Now |
|---|---|---|
| After a switch to `final`, a statement's `advised_minor` was the money spent on arrival, with no advice | A storm | It is only the advised part |
| One statement called an advised 100 and an arrived 300 spendable, and a payment of 400 was refused | Reading, and then a test | While an advice is ahead of some stream's arrivals, only the advised credits are called spendable |
| `spendable_by` was a credit's arrival, although an advice had hidden it ten minutes later | The same | Arrivals are not recorded meanwhile |
| `expected_spendable_at` was the arrival too | Reading | It is the advice's estimate |

Naming the arrived credits when they are the greater would be exact. But a payer's `cleared_at_payee` goes by the advice, so that would have moved the untruth to the payer.
The chosen rule can call a credit `incoming` that is already available.

The cause was the missing union. In a storm with one stream far behind, an account had been told of 1,895 in spendable credits, at different moments, and had 1,620.
[The union](credits-add-up.md) has since replaced the last three rules.

## The checker on real processes

The API's answers don't say what has arrived, so the checker allowed such an outpost every credit that sorted before a debit. Counts in every answer would cost each payment bytes, and would be the ledger's own claim.
A status already says what the outpost held when its own stream had some length, so each debit is now bounded by the first status that includes it. That is at most half a wall second late.
`spendable_by` is tested against the last acceptance time that the outpost had committed when it still called the credit incoming. Nothing tests how late it is.
