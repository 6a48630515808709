# A paid row with a changed payer could pay again without the run's folder

**Found by** a model that tested sheets. It stood as a known issue, with [an argument](n15-changed-payer.md#why-no-fix-can-be-whole) that no fix can be whole. Another model tried to break that argument.

**How it showed.** A paid row got another payer, and was run again on another machine: with a holder's token, at an outpost that can't ask the first, or with another payee too.

**Cause.** Only the run's folder knows those rows' earlier payers.

**What was wrong in the argument.** It says that a missing record can't stop a run, since every first run lacks one. But a first run has no paid rows. A paid row that the folder lacks proves that the folder is not the run's.

**Fix.** Such a run now stops as `record_missing` for a new row whose payer has had no part in it. A payer has had a part if a row of it has a used key, is in the folder, or has been reserved by an interrupted command.
A stopped run no longer adds to the folder, which would have let the next attempt through.

**Test.** `payrun.TestARunThatBeganElsewhereTakesNoNewPayer` failed without the fix.

**Cost.** Adding a payer to a run from another machine needs the folder, or `--allow-duplicate-ref`. So does finishing an interrupted run there after its reservations have ended, for payers that it never reached.

## What is left

The row still pays again if its sheet has no paid row, or its new payer already pays other rows. There the argument stands: the command is the very input of another business's first run, or of a row that was added.

Two more refusals were weighed, and not built.

| Refuse | Why not |
|---|---|
| Every run with no folder, unless a flag calls it new | The flag would be in every script, so the wrong payment would stay |
| A row if any payer at another outpost has lately paid the same payee, amount and memo | It can't see into the dark or past a holder's own account. It would stop every sheet of subscriptions, and the override turns the exact check off too |

`payrun.TestLimitAChangedPayerLooksLikeAnotherBusiness` shows what is left.
