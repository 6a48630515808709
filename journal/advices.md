# Spending ahead of the backlog

## The problem

After two dark weeks, Mars could spend its last wages only when 400 million entries had crossed, 2.8 hours after the link returned.
New payments waited as long, since finality is a prefix. Light needs 22 minutes. But an entry's place is fixed once every watermark
has passed it, and Earth knows that long before Mars holds it.

## The options

| Option | Outcome |
|---|---|
| Send the entries that pay Mars first | Worked out, not built. About 5.4% of the reference payments go from elsewhere to Mars: 26 million, or 110 MB at 4.2 bytes and 8 minutes of the link. That is 30 minutes in all, and grows with the blackout and with Mars's share. Picked out of their blocks they need their numbers too, can't be checked against a chain, and are sent again with those blocks, which adds over 6% to the catch-up. Mars would still have to be told that it has them all, which is an advice's header |
| Clear credits by watermarks that are heard and not yet usable | It would serve Earth sooner too, but a trial forked twice in restores. A lost outpost's late datagram was spent after the cut was proposed, and a payment was spent whose own funding nobody held. Both are tests now: `TestAnAdviceThatArrivesDuringAClosing`, and the pair of holders in `TestOutpostsAreLostJustAfterAnAdviceWasSpent` |
| One total for each account, up to a stamp | Built. Its size depends on the accounts alone, at 4 or 5 bytes each |

Totals count from the genesis, so a chunk needs no earlier one, and repeats, losses and two authors need no rule but "the greater".

## How it is summed

- **In replicated state.** A leader could sum by itself, but a flipped bit would then become money, and each failover would scan the backlog again.
  The chunks' hash is in the digest, so a majority agrees on them before they leave.
- **Forward, from the final history.** Taking the newest entries away from ingesting's totals needs no cursor, but would read the 24 minutes that lie past the stamp for every advice.
- **In rounds 20 s apart,** and not at each step, which would decode each stream's last block dozens of times a second.
- **Not beside the finalizer.** In a catch-up Ceres is behind too, and a round for it would decode all that the finalizer is about to. Such a round ends at the final history.
  The first version missed the case in which Mars's watermark had passed that of Ceres, which cost about 35 ns an entry.
- **A draft outlasts a leader.** A new one knows of nobody who is behind for a few seconds, so a draft is dropped only once the final history has passed it.

## What went wrong on the way

| Guess | What happened |
|---|---|
| Chunks need only go on links that lead nearer to the receiver | With Mars wholly dark, Luna's advice never reached Ceres, whose link returned first. Short links now carry them all |
| An outpost is behind if it lacks entries that are a round trip old | The demo's blackout of half an hour ended with no advice on its way. A silent outpost now gets no such allowance |
| A new network can go dark at once | The first run gave `credits_s` of 45 minutes. Earth had never heard which format Mars reads, so it sent nothing until it did |
| A debit relies on an advice if it takes money away | Paying oneself does too, since the history checks the balance between the debit and the credit |

`cleared_ahead_minor` is never more than is available, as a holder would expect. So a second figure, `spent_ahead_minor`, is needed for a balance to add up.

## The checks

The checker and the model came first. Spin leaves out eight rules in turn, and each breaks a property. With all of them, five larger scenarios hold, in 1 to 45 million states.

| Bug planted in the ledger | Caught by |
|---|---|
| The totals go 5 s past the advice's stamp | A balance in `TestASilentOutpostStopsAdvices`, and the receiver's own fork alarm in both random runs |
| The stamp ignores other outposts' watermarks | `spendable`, for passing a dark outpost, and `linearizable` in both random runs |
| A closing's answer leaves out what was relied on | The closing that should stop does not |
| An advised credit counts again when it is final | An overdraft in both random runs |

Of 200 seeds of `TestRandomRestoresBehindBacklogs`, 159 showed an advice and 4 came to a closing that stops. One failed, through the checker: all four outposts were lost
just as a restore was decided, and it took two lives that had begun meanwhile for survivors. All 100 seeds of `TestRandomBacklogs` passed.

## Figures

`bench conjunction` on a 32-core host with a load average near 100, one verified run each. Only the second row has the backlog in groups.

| Run | `credits_s` | `credits_excess_p99_s` | `catchup_s` |
|---|---|---|---|
| A sixteenth of everything: `--payments 30240000 --link-rate 0.125 --accounts 3750 --rate 25` | 23.0 min | 89 s | 143 min |
| The same | 22.6 min | 133 s | 142 min |
| `--payments 60000000` | 23.8 min | 249 s, in a run whose acknowledgements took up to 3.5 wall s, or 210 s | 65 min |

In production mode, behind 200,000 payments on 32 kbit/s, wages were spendable within 8 s of Mars's restart and final after 178 s.
