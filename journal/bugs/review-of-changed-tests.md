# A review of the tests that were changed

A model that wrote none of the code made this review. It read every change from e175e0c4 to f8090099 in an existing test, script, simulator or checker rule. For each it asked whether the old test was wrong, and whether the new one is as strict. A verdict rests on reading alone unless it says what was run. No seed or CI step was changed.

## Not as strict

- **`banking.TestAfterARestoreABankDepositsNothingUntilItIsGivenALimit` and `service.TestABanksLimitOutlastsItsTokens` (fc2d24e4).** Every test bank got a limit, so format 5's banks with none, and its redrawn banks, went untested. Ran: two planted bugs passed. Mended in aa3ddd2a and f8090099, where each now fails a test.
- **The random restores (7798f627).** Their operator restored again whenever the new alarm said so, which would have hidden a false halt. Mended in 08585917, which requires an old leader and a later write to the vault. Ran: of 35 runs, two restored again, both with an old leader about. Those two pass with the new requirement.
- **`replica.TestOnlyAVotersRoomCountsTowardsAMajority` (82f9d39d).** Its waiting or rejoining replica was no voter in the log, though a wiped one can be. Ran: the package passed with a planted bug that counts such a replica's room. Mended after the review, as it asked: it is a voter in every role but learner.

## As strict, since the old test pinned a bug or a rule that was changed on purpose

- **`sim.TestAColdStartWaitsOnlySecondsForAVaultThatHangs` (8652f03d)** pinned the timeout that let old disks serve. Its successors require silence under five faults of the vault, and service once the vault answers or is given up.
- **The tests of old disks and forks (8652f03d)** now vouch without the vault. They keep their assertions, including those that show that the case was reached.
- **`outposts.txtar`, `TestAMoveStrandsNoPaymentInFlightAndNoOutpost` and `TestANetworkThatAnyReleaseStoppedStarts`** relied on a vault being dropped, or data adopted, in silence. They now give the operator's word, and the first and last also require the refusal without it.
- **`vault.txtar` and `shops.txtar`** pinned exit 0 for a freeze that the vault lacked, and exit 1 for a failed cancellation. Both now want 3, as does `TestNewRequestsWaitUntilEveryOutpostIsUpgraded`. The freeze must still be in force.
- **The checker's rule for frozen accounts (85e7e73f)** has a new excuse, but only for a plain payment to the account that the closing names, which is promised. `TestOnlyForwardingPassesAFreeze` pins its edges, and the rule for unfreezes got stricter. The trial's own replay only learns of renames.
- **`bank.txtar`, `service.TestWrites` and the simulator's banks (fc2d24e4)** follow the new rules for limits and senders. Another operator must still get another token.
- **`open_sheet.txtar` (56989682)** pinned opened rows being called refused. Changed rows must still be refused.
- **The sheets' tests of columns, readings and cuts (2c2abebc).** No case went from refused to paid. Three inputs were edited: `dormant`, a column `note`, and `1.250.00`. Ran: the old three are all refused. Twelve harmless columns and that last input are newly refused, which is the fix's cost.
- **`payrun.TestAChangedPayerIsFoundWithNoRecord` (0404b384), the model of JSON amounts (c9f63199) and `TestUnknownLossesNeverReadAsNone`** ask for more than before.
- **`camt.TestEntriesFitTheStandardAndLoseNothing` (c239014f)** pinned a guessed value date. A new test has nine cases of it.
- **`TestEveryRoleAgainstEveryChangeOfAnAccount` (4a7a1ab5)** gave its settlement to a test of its own, with fewer roles. The tests of access still bar the others from any withdrawal.
- **Three marked tests,** of a lost rotation, the fourth release's vouch and a cut that mends a sheet, became ordinary tests with their fixes.

## Changes to timing and set-up

- **`TestAMoveStrandsNoPaymentInFlightAndNoOutpost` (1f3a7487)** waits for Mars to send before the kill. Ran once: that took 0.4 s of a flight of 4 s, so the case is reached. Nothing asserts that it is.
- **`newFork` (6c1c692b)** waits for reports in flight, which would rightly halt the old disk. It still requires two payments under one id.
- **`TestAnOperatorSetsAShare` (1f4ecf0a)** was wrong to ignore what a token earns meanwhile. The burst is held as tightly, and the default rate is still checked in the list.
- **`spendWagesBehindABacklog` (1f4ecf0a)** checks the amounts at once, and now waits for `cleared_through` to go. The old test was wrong, since an advice can reach past the last entry.
- **`TestRunbookChangeKeys` (4a7a1ab5)** waits for its restore to end, as the manual says to. That drops an accidental limit of 10 s on the restore. The ended tokens are still tried before the wait.
- **The console's `click` (8529b84a)** no longer presses again after a miss, and fails on a covered button. It presses from a script in place of the mouse, so a moving button shows only in the tests that tap or measure.
- **The tests of upgrades (86b4f3cc)** all keep their runs on the fourth release, and three also run on the fifth. But the two tests of advices and the case of `TestCappedCatchUp` that name the previous release ran only the fourth. They were given the fifth after the review.

The other changes add cases, or follow a new signature or a sheet's last line end.

## Three earlier easings

These were only read.

- **`stays-spendable` (02ef9fa6).** The old rule was wrong: an advice makes a credit spendable before its entry arrives, so `not_found` does not show that `spendable_by` is early. The excuse is the benchmark's alone, and the simulator never uses it.
  But nothing replaced the check there, though a balance could, and the large run was not repeated. The rule compares with the committed clock, so neither version sees the open bug in `TestKnownIssueSpendableByIsEarlyByOneCommit`.
- **Covers and refunds after restores (f3a3ffc1, aff7e878).** Both old rules were wrong. A spent credit behind a gap is lost with the gap's holders, and must be covered; the new rule still needs a second lost outpost. A refund can outlive every closing that names its payment's incarnation.
  That second excuse was too wide, and 2e92f92c narrowed it to payments from another outpost. The checker still doesn't add such a refund to those of the remade payment, so it does not fully check that no restore lets refunds pass their payment. Names have a rule since 3325b5c6. Rotations and changes of replicas had none. [K67](K67.md) and [K68](K68.md) have since filled these gaps.
- **What CI races and skips.** No promise lost a check. Neither the simulator's package nor the link's starts a goroutine, and the other packages are raced. CI runs the slow tests and 300 seeds. `TestRandomRestoresOfAtomicBatches` has skipped three seeds in four since it was written (816500f7), and the power-cut test came with its script (ddc5bf44). So neither was eased, but CI never tests a real power cut.

## After the review

Another model read the change to `TestPaymentsThatAPeerHeldBehindAGapComeOutAsASheet` (000cfdf2), which it had not written. The old test pinned a memo's added apostrophe, and the new one also checks the memo that is paid.
`TestRunbookAddAndRemoveReplicas` got the same wait as `TestRunbookChangeKeys`.

## A second review

Another model read every line that was removed or altered from 9b13d523 to cc59583b in a test, a script, the simulator or the checker. It had written none of those that it judges here, and judged by reading alone. No seed was dropped.

### Not as strict

- **`link.TestFullFlap/narrow/forward/lit=60,dark=30` (df6b3d36)** passed at 1.288 times its floor, against a limit of 1.3. Since the fix of [K45](K45.md) it takes 1.309, and is marked as a known miss that may reach 1.326. The old test was not wrong, so this is a small regression in time that is still open.

### Looser, with a reason

- **`link.TestNeitherLaneStarves…` and `TestTrafficThatOutrunsALink…`** ask for 0.6 of the link in order, where they asked for 0.9 and 0.8. The old figures were possible only by [starving new entries](K63.md), which the design forbids. Both lanes together must still carry as much as before.
- **The checker's `clock_in_doubt` (b1c3036d)** no longer counts as a key's answer. The old rule was wrong, since that outcome is `unavailable`. A new rule fails it for a key that was settled.
- **The checker lets a closed account be frozen,** as format 6 does. Such an entry still needs a request behind it.
- **`link.TestTheFirstReportsOfASlowLinkWriteOffNoShards`** excuses a group whose entries the far end has reported. Its shards are needless, so the old test was wrong.

### As strict, or stricter

- **Three tests of choosing `final`** pinned [K17](K17.md). They keep exact amounts, a restore still tests the withdrawal, and the checker has lost its excuse.
- **`query.TestAStatementEndsAtARestore`** replaces a test that pinned a statement of two histories. The model of `managing` follows the new rules for closed accounts.
- **`cli.TestAFullFollowerLeavesNoChangeOfSizeHalfDone`** wants a refusal where its marked test wanted success. That one was wrong: a change waits for every replica that stays.
- **`raftgroup.TestAMoveAside…`** now requires both copies. **`sheet.TestOtherColumnsAreIgnored`** moved `28-Feb-27` from paid to refused, which is the fix's cost.
- **`cli.TestRestoreRevivesNoRevokedToken`** can no longer issue a token with the admin folder's label, and checks that refusal. Only the replay of format 2 spared that label.
- **The link's and the simulator's limits** of [K63](K63.md), [K64](K64.md) and [K66](K66.md) were put back or tightened. The ring keeps its limit. `TestFullTrouble/drawn` has more marked cases, but against lower limits, and none may take longer than before.
- **The simulator's model of reads** now wants waiting dated payments among the incoming ones, and still compares exactly.
- **The marked tests that were removed** each have an ordinary successor that asks for as much. `query.TestFeedsAwayFromHomeShareOutTheReleasesAroundAStart` keeps its old case, and also wants a later feed to give an overdue credit that no earlier feed gave as final.

The rest follow a new type, signature or wording, or move set-up into a helper.

### Three earlier changes

- **`awaitCalm` in `TestRunbookAddAndRemoveReplicas`.** The old test was wrong to pay during a restore, which turns payments away. It loses an accidental limit of 10 s, and gains a check of the history's length.
- **payrun's `setClock`** waits for what the first payment was meant to ensure. No assertion changed.
- **payrun's `ownCalls.PayDatedBatch`** tells a run of its attempts as the command does. Only that run is told, so another's payment still reads as replayed.

### The recorder's looser rules

A tester changed these in its own checker, which is not in the repository.

| It now allows | Verdict |
|---|---|
| A leaver's early release to stay hidden until its date | Right, and a new rule requires it |
| `not_spendable` for a refund of a credit that came ahead of a backlog | It follows the manual, but that promise is weaker than the fifth release's. It is the stated price of [fixing a loss](refund-outlives-lost-payment.md). The excuse is too wide, since it asks for no sign of a backlog |
| `clock_in_doubt` for a batch's row | Right. It needs a wait, an unanswered key and a sign of doubt |
| A remade capture to be dated after its hold's expiry | Right, since the other choice is to lose an acknowledged capture. It needs a request before the expiry, and a last disk |
| An unfreeze of a closed account that is not frozen | It names a bug, and still fails a strict run. That bug is fixed, so the excuse should go |
| A feed to sleep through a pending release | Narrower than before. [That bug](wait-sleeps-through-pending-release.md) is fixed too, so the excuse should go |

## Five later changes

A model that had not written the change read each of these.

| Test | Verdict |
|---|---|
| `cli.TestOnlyThePayersHomeMakesADateCome` | Stricter than the test of a clerk's fast clock, whose case it keeps |
| `front.TestAConnectionKeepsNothingOfABurstOfCalls` | As strict. It runs on one processor, with the same bursts and limit |
| `cli.TestACreditIsSpentOnArrivalWhileAThirdOutpostIsDark` | As strict. It had pinned [K17](K17.md), and its values are still exact |
| The floods' reading of the heap | Stricter |
| The crowds' scrape of the metrics | It compares the same figures, but now tolerates a scrape that is cut |

## A third review

A model that wrote none of them read every change from 15d19ad6 to 81afa184 in an existing test, script, helper or checker. No seed or CI step was changed.

### Not as strict

- **Five simulator tests of credit on arrival (ab0dac3e)** now start in format 5, since their set-up relied on [a bug](spendable-before-stamp.md). Two no longer ran the clearer in format 6, and none lost a credit that format 6 had spent.
  Mended: `arrival_silence_test.go` has each case in format 6, behind a silent outpost. Ran, with three planted bugs:
  - Clearing during a closing fails both versions of its test.
  - Serving before the credits are summed fails only two tests that start in format 5, whose restored outpost does run format 6. The new ones pass, since their closing ends the silence. So both sets must stay.
  - Dropping `rereadTo`'s lead over the final history fails neither test of a choice during a backlog. Whether the old test caught that was not tried. `arriving.TestClearingKeepsAheadOfAStepThatMakesFurtherEntriesFinal`, added later, does.
- **`advising.TestASnapshotMakesNoCopyOfTheTotals` (1be5c8b3)** is stricter about live memory, but dropped the limit on what a snapshot allocates. Mended: `TestASnapshotOfTheTotalsLeavesLittleGarbage` has the old limit. Ran: a planted buffer fails both.

### Looser, with a reason

- **`cli.TestABackupHasAllThatWasCommittedOrSaysHowOldItIs` (33a10b62)** may take five rounds. The old test was wrong, since a full replica must take entries while its peers seem down. The new one would excuse a needless resumption now and then, but `sim.TestMinorityOfFullDisksCostsNothing` allows none. Every round checks its backups.

### As strict, or stricter

- **The advised account's memory test (1be5c8b3)** keeps its 76 bytes, and counts the advice too. Twice the accounts halve the weight of the fixed share, and the budget lends nothing, so it shows the least that an account needs. It makes its own store, so it doesn't check that the ledger hands one over.
- **The marked test of an edit from before a move (bc523b2e)** wanted the edit used, and its successor wants it refused. Either ends the silent override.
- **The marked tests of a lost row's name and wait (7185f93a)** now send the mask that `backup compare` writes. Tests of the command line check that it does.
- **The other marked tests that were fixed** have successors that ask for as much. That of a lead in a restore of every outpost is marked again, since its fix was undone.
- **The audit of the roster (1220cca3)** knows a second step that means no join. A status gives it only for a vacant slot.

The rest add cases or checks, or follow a new signature, flag or mask.

### Tests that had not been seen to fail

| Test | It fails without |
|---|---|
| `payrun.TestAKeySentByHandIsFoundBeyondAnyHole` | The walk's jump to the deciding key |
| `keying.TestARetryWithAPayeeNameReplaysItsRowInTheSheet` | The mask on the fingerprint |
| `vault.TestABucketTakesUpARenewedSessionToken` | Reading the file of keys again |
| `folder.TestAnEditThatAMoveWouldOverrideIsRefused` | The check as the network file is loaded |
| `cli.TestARepeatResetsNoLimitAfterTheFifthReleasesRestore` | The former senders. It now also requires exit code 1 |
| The advised account's two tests of memory | Eviction: 87 bytes at the author, and 114 or 115 at the receiver |

## A fourth review

Two models read the changes to existing tests from a0275522 to 45431f48, each those that it had not written. They read the diffs, and ran nothing. All are as strict, except for these:

- **Three lines of the scripts `open_sheet` and `shops` (84ae9856)** also take the wording for a resent request, even if no answer was lost. The old lines were wrong, since Earth can have an election.
  Mended: `cli.TestACommandDoesNotCallItsOwnPaymentAnEarlierOne` now requires each plain wording at an outpost of one replica.
- **The scripted tests of `payrun` (d8f0ebea)** have one replica, so they no longer meet elections by chance. Three new tests lose answers on purpose, and the random tests keep three replicas.
- **`client.TestOutcomeCoversEveryAttempt`** no longer covers a client that isn't pinned.
- **`service.TestTheBooksDateACreditAsItsStatementDoes`** no longer compares in the moment before the ledger has the release time.
- **The marked test of [seed 27010910](seed-27010910.md)** is now a script of the same loss. The seed itself still fails, and no test runs it.
