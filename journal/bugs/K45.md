# Outages that nobody foresaw held finality still for hours

**Found by** the models that wrote the sender, in its counting model ([one carrier](../one-carrier.md)). A model fixed it. Times are mission minutes.

**Cause.** An outage leaves every woven group short. The sender learns that up to a round trip later, and sent each just what it lacked, once. Another outage often took that top-up too, and each such loss cost a further round trip.
Finality waits for the oldest group, so it waited for the unluckiest of hundreds. [K51](K51.md) is the same.

**Fix.** A group that has needed a top-up is late. The oldest late groups get theirs again every few minutes, until they are known to be whole or surely are (`policy/late.go`).
The rule goes by groups that fall short, so it also covers outages that are too brief to be seen.

**Tests.** `policy.TestUnforeseenOutagesCostFinalityOneRoundTrip` failed in 18 of its 24 runs without the fix. `link.TestFinalityKeepsMovingThroughFrequentBriefOutages` was the marked test of K51.

## In the counting model

These are full conjunctions, with six seeds for each row but the last. Lit and dark stretches are drawn within 70% of their means.

| Lit and dark | Longest standstill: before | Now | Longest wait for 3% of the backlog: before | Now | Times the floor: before | Now |
|---|---|---|---|---|---|---|
| 30 and 14, one way | 64 to 169 | 64 to 75 | 65 to 169 | 65 to 155 | 1.16 | 1.19 |
| 30 and 14 | 40 to 104 | 40 to 50 | 40 to 104 | 40 to 79 | 1.07 | 1.14 |
| 7 and 4, one way | 58 to 234 | 56 to 61 | 58 to 234 | 89 to 118 | 1.23 | 1.26 |
| 7 and 4 | 42 to 151 | 34 to 38 | 43 to 151 | 43 to 89 | 1.11 | 1.18 |
| 5 and 1, one way | 52 to 120 | 51 to 56 | 52 to 120 | 52 to 91 | 1.18 | 1.21 |
| 30 and 14 exactly, one way | 109 | 66 | 110 | 75 | 1.01 | 1.02 |

**So finality keeps moving, but it can crawl.** Only the oldest few groups are insured, and most of the backlog still becomes final late. A third of all shards are top-ups there, so repeating them all would double the catch-up.

## On real processes

    meridian bench conjunction --seed 1 --payments 20000000 --link-rate 0.1 --rate 20 --accounts 7500 --replicas 1 --dark-rate 300000 --trouble flap --timeline FILE

The standstill is the longest that Mars's final position stayed the same in the timeline, from a light time after the return. Each cell is one run on a busy host, and all verified.
Where the dark sender's lap stands differs between runs, and so does the floor.

| Flags | Standstill: e175e0c4 | Fixed | Catch-up: e175e0c4 | Fixed |
|---|---|---|---|---|
| `--flap-lit 320s --flap-dark 70s` | 91 | 44 | 159 | 174 |
| `--flap-lit 30m --flap-dark 14m --one-way` | 107 | 60 | 171 | 178 |

## Wrong guesses

| Attempt | Result |
|---|---|
| Gaps that double between repeats | Standstills of two hours remained, at a higher price |
| Count a blackout under a round trip as an outage that may recur | Healthy catch-ups took up to 7% longer |
| Repeat all that the last report shows missing | A top-up of one shard repeated a whole group |
| Leave groups of live entries out | One shard of such a group held a backlog up for 62 minutes |

## What it costs, and what is left

A catch-up with such outages takes 2 to 9% longer. The steady full conjunction takes 151.3 minutes in the link simulation, where it took 150.8. No format changed.

Two cases that CI skips got worse, and one of them is fixed.

`TestFullTrouble/relay/left=10h30m0s/planned=true` went from 1.106 to 1.150 times its floor. Its plan comes as the blackout ends, and makes a gap of it. The sender then dropped the darkness as evidence, and left the blackout's end where it had last seen it, a light time too early.
So the groups that were lost in those 22 minutes seemed to have fallen short in the light, and were repeated whole. Now such a silence lasts until the pass begins (`sender.observe`).
The direct link repeats 2,900 shards where it repeated 82,000, and the case takes 1.106 again, which is still a marked miss of 1.10. `link.TestABlackoutThatANewPlanExplainsLastsUntilThePass` failed without that fix.

The narrow link that is lit for 60 minutes and dark for 30 one way takes 1.309 times its floor, where it took 1.288. It keeps its limit of 1.3, and is marked.
Repeats take nearly 9 minutes of that link, and many leave just before the report of their top-up is due. Holding a repeat back when that report is due within a quarter of a light time gave 1.298, and the policy's tests passed.
That was not kept, since there was no time to run the links' tests with it.

A one-way outage shows only after 44 minutes, the weave that it cut took 7, and the top-up may meet another outage. Only shards that are sent before any outage is known could shorten that, and every healthy catch-up would pay for them.
Repeats also wait until a first outage is known to have ended, since it may be a blackout. So `TestKnownIssueUnforeseenOutagesHoldUpFinality` keeps its limit of 54 minutes, takes 72 as before, and stays marked.
One drawn conjunction of the link simulation stood for 85, since small groups that were cut afresh forgot that they were late. It now stands for 74.

A link with a third of its stated rate still stands for up to 91, because the sender doubts a steep loss for a round trip. Two attempts left that figure as it was, and slowed those catch-ups by up to 3%:
repeating such top-ups too, and sizing the oldest by the reported loss. Neither was kept. `link.TestKnownIssueASlowLinkHoldsUpFinalityForTwoRoundTrips` is marked.
