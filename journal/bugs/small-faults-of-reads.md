# Small faults that testers saw once

Testers, all models, noted these with no script. Each test here failed before its fix.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| An unfreeze was accepted for a closed account that was never frozen | Format 6 let every unfreeze outlive a closing | It gets `account_closed` again, unless the account is frozen | `managing.TestABankUndoesNothingThatAnOperatorHasSet` |
| In production, a clerk's fast clock could pay a file before its date | Only an emulated network was asked for the time | Every network is. The clerk's clock still counts if no outpost answers in 2 s | `cli.TestAClerksFastClockMakesNoDateCome` |
| A pain.001 with a UTF-8 byte-order mark that declares ISO-8859-1 was paid with a garbled memo | It was decoded twice | The mark decides, as it did for UTF-16 | `sheet.TestEveryFormOfPain001GivesTheSamePayments` |
| `T24:00:00` was refused as an execution time | Go's parser has no hour 24 | It is the next day's start | The same |
| `outpost add` panicked while its sponsor was restored | It took the sponsor's roster to have the newcomer | It says to run it again. The race itself was not repeated | `cli.TestAnAddEndsWithAnErrorIfTheSponsorHasForgottenIt` |
| A wait ended with a false `no_majority` as its follower's disk filled | Only a new call is passed to the leader | It gets `disk_full`, and its retry is passed on | `service.TestAWaitSaysThatItsReplicasDiskHasFilled` |
| The TypeScript client ignored `signal` during `Locate` | Calls share that request, so it has no signal | A call stops waiting for it | `a signal ends a call that waits for the list of replicas` |
| The Go client took a proxy's 408 to mean that the call had no effect | It assumed that a proxy times out only before it passes a request on | The outcome is `unknown`, as in the other clients | `client.TestAProxysRefusalIsNotInDoubt/408` |

**Cost.** A file with dates makes one more call in production.

## Left as they are

| Lead | Why |
|---|---|
| With leads, a credit was spendable before its stamp | The bound is the payee's own stamps. The manual now says so |
| A dry run passed `+3d` under a misspelled heading | Fixed earlier. `sheet.TestAColumnThatSpeaksAgainstPayingStopsTheSheet` now has those cases |
| camt.053 with no `--until` ends a moment after its entries were read | Its closing balance is marked as expected, and other outposts' entries can be missing from it anyway |
| A statement closes without a credit that has cleared ahead | That is the sum of its entries, and it names the sum that has cleared |
| A restore moves a credit's `ValDt` | The restored outpost knows no earlier time that is sure |
| `Cdtr/Nm` must match even if it was transliterated | It refuses the row and pays nothing wrongly. A way round it would be a feature |
| A capture's key is the payer's or the payee's, by the token | The schema says so |
| A hub's memory and CPU use rose over 33 mission hours of faults | In one run of 66 hours at 900x, its memory levelled off near 120 MiB, and its CPU use had no trend |
| camt.053 failed as `late_credit` at a replica of the fourth release, and `keys export` made a folder that such replicas refuse | Only the fifth release can run beside this one |
| An outpost that was wiped in its network's first seconds was moved from the opening balances | Its vault was still empty, which is [the known loss](K7.md) |

`replica add` writes the admin folder's network file before the outpost can refuse the change. By the code, that record lets a second run go on with the addition, as the error advises. It was not run.

## Not reproduced

These may be real. Three others were reproduced: [a slow tail of openings](tail-of-openings-is-slow.md), [a slow undoing of lost settings](lost-settings-slow-restore.md) and [feeds' rescans](feed-rescans-dated-payments.md).

| Lead | What is known |
|---|---|
| Bank tokens that are issued many at a time need retries | One call's draft can replace another's. At one real replica, 160 tokens issued 16 at a time took 4.7 s, and none needed a retry. Calls at several replicas were not tried |
| In one recorded storm, a renamed account had no name at another outpost | [A blanked memo](rename-loses-name-elsewhere.md) has the same effect, and is fixed. That storm was not run again, so it is only inferred that it had this cause |
| A feed with `unreleased` that started in a blackout called a released payment both spendable and unreleased | It didn't in one run on real processes, since [such a feed gives releases](feed-since-misses-releases.md) |
