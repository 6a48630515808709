# Live entries waited two round trips on a very slow link

**Found by** a tester (a model), and made worse by the fix of [stripe-outlasts-pass](stripe-outlasts-pass.md). In a catch-up on a link that carried a twentieth of its
stated 250 kbit/s, the live p99 was 93 minutes beyond light time. One round trip, 44 minutes, is the least: only then does the sender learn that its live stripes are lost.

**Cause.** There were three.

- Entries became overdue between one round trip and an eighth more after they were made. A report shows a loss after exactly one. So the first lost entries got another
  stripe, sized by a measure of loss that was still rising, and that stripe's failure took a second round trip to learn of.
- Urgent groups may go first in half of the weave. Every queued run of an urgent group counted towards that half, even one that was sent for its age. A backlog begins with small
  groups, which are all urgent, so the half was always taken and the lost live entries waited their turn at the end.
- A link that was known to lose nearly everything still sent what filled no group as stripes. Each that failed cost a round trip.

**Fix.** Entries are overdue after three quarters to seven eighths of a round trip, and a starved link's batches at once. Only runs that went ahead count towards the half.

| Link simulation, eight seeds | Live p99, minutes |
|---|---|
| Before | 46 to 93 |
| Overdue sooner, and groups for a starved link's batches | 74 to 79 |
| The count of the half, and those groups | 48 to 53 |
| Overdue sooner, and the count of the half | 42 to 52 |
| **All three** | **43 to 52** |

**Wrong guesses.** An earlier attempt tried the second change alone, saw no gain and took it out: the first cause hid it. Groups for a starved link's batches were left out at first, since they gained nothing here, and
without them the test's own seed met its limit by two seconds. But at a twentieth of 2 Mbit/s (`TestFullTrouble`) they take the live p99 from 72 minutes to 45.

**Tests.** `TestLiveEntriesWaitNoSecondRoundTripOnAVerySlowLink` allows 54 minutes. `policy.TestNext` has a case for the half. Only `TestFullTrouble` shows the third cause, in its case of a twentieth and 60 million payments.

**What is left.** Three of the eight seeds miss the target of 46 minutes, by 1 to 6. Once the loss is known, 46 minutes of live entries must cross a link that delivers 67 shards a minute, and
they go smallest first. `TestKnownIssueLiveEntriesWaitOnAVerySlowLink` stays marked, with its seed and its limit, at 47 minutes.

**Cost.** It is on a catch-up's path. That backlog took 148 to 151 minutes over the eight seeds, and 148 in the first seed before.
[Some small catch-ups](full-size-link-tests.md) take 2 to 3% longer.
