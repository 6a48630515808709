# A new credit missed its limit in the large runs

**Found by** the model that ran the conjunction on separate machines. A new credit's p99 was 225 s beyond light time, against 180, and 880 s at [the harder size](../harder-size.md). The cause [was only inferred](../plain-blocks.md#a-new-credits-wait). A model traced it.

## The cause

A scratch build logged each of Earth's rounds, and each advice as it left and as it reached Mars. The run was `bench conjunction --seed 1 --payments 40000000 --link-rate 0.5 --rate 200 --replicas 1 --dark-rate 500000`, on a busy host.
It verified, and missed in the same way: the median was 34 s, and the p99 258. Times are mission seconds beyond light time.

| | Median | While Earth made the blackout's entries final |
|---|---|---|
| An advice's age as its round begins | 6 | Up to 82 |
| Between rounds | 10 | Up to 75 |
| Its age as it leaves Earth | 13 | Up to 160 |
| As Mars hears it | 22 | Up to 175 |

All the late advices left in those 14 minutes, and none was lost or slow on the link. A step then makes 870,000 entries final, which took up to 0.6 wall seconds, and an advice needs several steps.
The emulation multiplies that by 60. At real speed the same 160 s would be under 3. This narrow link also sent an advice only every 80 s, where the reference link takes 40.

**So the miss belongs to the emulation, and it is not fixed.** Shorter steps would trade the catch-up's speed for it. `sim.TestKnownIssueLongStepsInACatchUpDelayANewCredit` is expected to fail. It gives every outpost's steps the measured 0.6 s in simulated time, so it does not depend on the machine, and would not notice quicker steps either.
A credit then takes 191 s beyond light time, against 63 with quick steps. With long steps everywhere but at the payee's outpost it takes 158. The run on separate machines was not repeated.

## A second cause, which is fixed

It was found by reading the code. A round that had more than a step's worth of entries to sum left them to the finalizer, even if the finalizer was two weeks of entries behind the draft.
Each later round then had still more, so no credit cleared until all was final. The traced run never came near that. The harder size would after a hold-up of under 3 wall seconds, and it had such hold-ups, but no trace shows that this was its 880 s.

From format 6, a round waits only if those entries also outnumber the ones that the finalizer must get through first. `advising.TestALateRoundDoesNotWaitForAFinalizerThatIsFarBehind` failed without that. Such a round reads its entries once more.
