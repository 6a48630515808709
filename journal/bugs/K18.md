# Dates are early after a long power cut in the dark

This is a limit, and no rule can fix it. A tester, a model, [found it](reboot-dates-payments-early.md).

## Why no fix exists

Take two runs of a dark outpost whose machines all lose power at noon.

| Run | The power returns | The machines then show |
|---|---|---|
| A | At 15:00 | 15:00 |
| B | At once, and their clocks come back in local time | 15:00 |

The disks, the wall clocks, the uptimes and the silent links are the same in both. So any program gives the next payment the same date in both, and that is at least 90 minutes wrong in one.
Refusing the payment would stop a dark outpost for the rest of a conjunction, or until an operator acts. So the date is a lower bound, and is marked `date_in_doubt`.

## The attempt

We let a clock that has lapsed follow its machines by any distance. Run A then had the right date. In run B the date was three hours ahead, with no mark.
That is the worse mistake: dated payments are released early, and every other outpost's clock follows once the link is back. The change was dropped.

`sim.TestLimitPaymentsAreDatedEarlyAfterAPowerCutInTheDark` is run A, and `sim.TestMachinesThatComeBackFastDateNoPaymentAhead` is run B.

## What was fixed

camt.053 gave such a date as `ValDt`, with no mark. It is now left out. `camt.TestACreditHasAValueDateOnlyIfThatIsKnown` failed before. `BookgDt` keeps the date, since that decides which statement has the entry.
