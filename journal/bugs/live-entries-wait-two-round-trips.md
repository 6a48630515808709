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

That left 43 to 52 minutes, against a target of 46. A test that allowed 54 was later run without those three changes, and failed with 93.

## The last minutes

Traces of that link, and of a twentieth of 2 Mbit/s, showed four more causes.

- **Urgent groups went smallest first.** The entries that had waited longest filled whole blocks, and went after every scrap of a few shards, up to 7 minutes late. Groups that lack up to 32 shards now go oldest first.
- **A silent sender joined the newest entries into large groups,** at the start of each lap. If the link was in fact back, and slow, 22 minutes of lost live entries could lie in a group of 64 blocks, which went after all smaller ones.
  Whether they did hung on the lap's phase, so the first change alone took `TestFullTrouble/twentieth/60-million` from 45 minutes to 74. Entries that are younger than most of a round trip now keep their groups.
- **The first reports made a slow link look healthy.** The sender had rightly assumed the opposite link's loss of 95%. The far end's own measure starts from the file's 2%, and takes up to 3 minutes to get there. For that moment the sender
  believed it, wrote off 22 minutes of shards as sent for a worse link, and then sent them all again. It now writes nothing off until the link has been lit for 5 minutes. [Keeping the opposite link's figure](short-passes-take-return-loss.md) for that long was tried first, and was wrong.
- **Small groups fell short by chance.** A margin was held to 16 shards and a fiftieth, which at 95% loss is only 1.4 deviations for a group of 16 blocks. So one in 12 of those, and one in 60 of the smallest, waited a round trip more.
  That put the p99 on an edge: five seeds gave 30 to 58 minutes, and a change in the size of reports took the test's own from 33 to 58. Urgent groups now get 3.5 deviations of any loss that comes singly.

| Link simulation | Live p99 before, minutes | After |
|---|---|---|
| A twentieth of 250 kbit/s, eight seeds | 43 to 52, three over 46 | 45.2 in the test's seed. All eight took 41 to 45.7 before the last two changes, and one took 47 in an earlier draft |
| A twentieth of 2 Mbit/s, 60 million payments | 45 | 32 |

On the narrow link little is left to gain. The loss is known after a round trip and two minutes of measuring, which is 46 minutes for the first entries that were lost.

**Tests.** `TestLiveEntriesWaitOneRoundTripOnAVerySlowLink` is the test that was marked, with its seed and its limit of 46 minutes. It replaces the one that allowed 54. `policy.TestNext` has cases for the half and for the order, and `policy.TestUrgentGroupsSeldomFallShortAtHeavyLoss` has the margin.
`TestTheNewestEntriesStayInSmallGroupsWhileALinkSeemsDark` and `TestTheFirstReportsOfASlowLinkWriteOffNoShards` have the other two. Each failed without its fix. Only `TestFullTrouble` shows the starved link's batches.

**Cost.** It is on a catch-up's path. [The full-size tests](full-size-link-tests.md) have the figures.
