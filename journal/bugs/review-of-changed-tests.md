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
  That second excuse was too wide, and 2e92f92c narrowed it to payments from another outpost. The checker still doesn't add such a refund to those of the remade payment, so it does not fully check that no restore lets refunds pass their payment. Names have a rule since 3325b5c6. Rotations and changes of replicas still have none.
- **What CI races and skips.** No promise lost a check. Neither the simulator's package nor the link's starts a goroutine, and the other packages are raced. CI runs the slow tests and 300 seeds. `TestRandomRestoresOfAtomicBatches` has skipped three seeds in four since it was written (816500f7), and the power-cut test came with its script (ddc5bf44). So neither was eased, but CI never tests a real power cut.

## After the review

Another model read the change to `TestPaymentsThatAPeerHeldBehindAGapComeOutAsASheet` (000cfdf2), which it had not written. The old test pinned a memo's added apostrophe, and the new one also checks the memo that is paid.
`TestRunbookAddAndRemoveReplicas` got the same wait as `TestRunbookChangeKeys`. Only its author has read that change.
