# One sick machine

A dead leader cost 70 ms, but a sick one was kept for as long as it sent heartbeats. On separate machines, a hung read or an unread
stderr stopped all payments with `/readyz` at 200, and 300 ms of delay took the median from 16 ms to 1,200.
[Earlier figures](earlier-figures.md#one-sick-machine) has the timings for each fault.

## What came before

The second release timed the leader's log writes against the followers' commits, and handed over when they were four times as slow.
That needed no new message, and covered one cause. Two other ways were not built. Applying entries before the leader's own sync
lets the ledger's files get ahead of the log. Handing over when a sync exceeds a fixed time sends the lead round for ever on a busy host.

Each further cause would have needed a rule of its own. So now every replica measures effects, the same way whatever its role, and
`replica/health` compares them.

## Stuck

| Option | For and against |
|---|---|
| Time each file operation, as Pebble does for writes | It misses locks and stderr, and blames the replica for a read that only one caller waits for. Not built |
| Count finished tasks in each loop | It tells a long queue from a hang, but costs something on every task. Not built |
| Keep an empty task queued on each loop | Chosen. It costs nothing per task, and works on anything with a queue, such as the log output |

The probe's age is counted in the monitor's own pauses, so a machine that froze as a whole finds nothing stuck.
Loops whose tasks may take minutes aren't watched: if anything waits for one, that is stuck in its turn.
The price of probes is that they measure a queue. At overload the leader's apply queue was 370 ms long against a limit of 800, so a busy process got 5 s.
With 15 replicas on 2 cores it was over 5 s. And on 32 cores, where an overloaded leader is not short of CPU, its 70 to 110 ms against the followers' 7 moved the lead
twice in ten seconds. A queue is not something that all replicas have alike. So each applied command now answers that loop's probe.

Handing over was not enough, for two reasons. The stuck apply loop never told the links that the lead had gone, so the Raft loop now does.
And the Go client took a stuck replica that named the new leader for one that was forwarding, and would have waited 5 s. The replica now gives its callers up.

## Waiting

- **Log writes** were first measured with probes too. A probe sees only the rest of the write under way, so a 30 ms disk showed as 12 to 25 ms
  and kept the lead in `TestOneSlowDiskCostsNoThroughput`. Writes are now timed, and weighted by their length, since that is how many payments each holds up.
- **Loss** doesn't show in heartbeats, because TCP sends them again and the next packet usually reveals the gap at once. At 5% the round trip rose by
  a few milliseconds while the clients' p99 rose tenfold. The kernel's count of resent segments shows it within a second.
  Over one second, an idle path between two followers carried too few packets, and a follower at 5% was never named. The share is now taken over 100 at least.
- **A lack of CPU** hardly delays a timer. Beside eight busy loops a leader's waits stayed near the limit, and it kept the lead at a p99 of 300 ms.
  The kernel's figure for how long its threads wait for a core is now added in.
- **The reason** was first the largest wait. Pauses and a lack of CPU were then blamed on the disk, since a write that spans a pause is long too.

## Not moving the lead for nothing

A replica is compared with a majority of the others, and not with the best one. If only one peer is quicker, a commit waits as long whoever leads.

A peer also counts by its last ten seconds. Otherwise, among machines that all stall now and then, each would
be sick in turn. We first took the mean, which backfired on separate machines: a peer that had just restarted had 180 ms of replay in it, and a leader with 50 ms
of delay was kept for 6.5 s. Leaving out the first seconds after a start was not enough, as a restart shows in the other replicas' figures too. The upper quartile overlooks any one episode. The factor went from four to three as well, since healthy
machines waited 8.5 ms and four times that, with the margin, came within 13 ms of the fault.

Overload was the hard case. All that replicas do alike is still slower at a leader whose threads are queueing: 138 and 456 ms, against 8 at its followers. From
within the process that looks just like a machine with too little CPU. The kernel can tell them apart, by how long threads wait for a core.
So a busy replica was excused unless that was far longer than at the others. We first guessed at "busy" as wanting 60% of the cores, and compared the share of
that time which was withheld. Both were wrong. An ordinary leader was excused, and kept the lead for 8 s with 50 ms of delay. And an idle follower's threads
run so briefly that half their time is waiting. Measured on machines of two cores:

| | Wants, of its cores | A thread waits for a core |
|---|---|---|
| A follower at 6,000 payments a second | 14 to 41% | 30 to 60 µs |
| Its leader | 23 to 68% | 25 to 125 µs |
| Any replica at overload | 57 to 117%, and the leader 87% or more | 55 to 260 µs |
| Beside eight busy loops | Over 150% | 900 to 2,700 µs |

That rule failed where replicas share a machine: 15 on 2 cores handed over 15 times in 4 minutes of a conjunction, and on 4 cores 5 times in 6.
The log line now gives both sides' figures, and they showed three causes besides the apply queue.

- How long threads queue depends on the process's own load, since the kernel favours one that sleeps. On the same cores a leader's queued for 1.6 ms and its
  follower's for 0.3. What matters is whether the peer's machine has more to give, so replicas now compare their own time plus their cores' idle time.
- A starting process that wanted only 70% of the cores was found stuck, though its threads queued for 1.9 ms. Queueing now counts as being short of CPU too.
- A replica that was late to look at its links as a blackout began seemed to have missed the last signs, and stayed sick until the link came back.
  A miss now needs a fresh look, and lapses when the link has been dark for 30 s.

## Being found sooner

We recorded every round's figures on separate machines, and replayed them through several rules. The healthy record was 215,000 rounds of overload, catch-up and blackout.

| Slow in a round if | Leader's card at 5 Mbit/s, found after | Found in the healthy record |
|---|---|---|
| Its total is over three times the peers' usual total | 11.5 s | 0 |
| Over three times their total now, and above their usual one | 10.1 to 10.9 s | 0 |
| The same cause by cause. Chosen | 4.2 to 5.0 s | 0 |
| That, with overload excusing only six times the wait for a core | The same | 4 |

Totals let a peer's noise hide a fault. Virtual machines whose host was busy had 17 ms of waits for seconds, which put the limit at 61 ms for the next seven. That would also explain
the leader that was kept for 15 s with 50 ms of delay, though we have no figures from that run. So would its being excused: a slow machine's leader can want over 80% of two cores at 6,000 payments a second.

We had thought a disk capped at 2 MiB/s was found late. In fact the cap did nothing for its first 6 to 8 s, and the lead moved 2.5 s after the first stall. But where stalls came seconds
apart, the quiet rounds cancelled the slow ones, and it never moved. Slow rounds now count for ten seconds, and twice if the wait is over 250 ms. In four records that changed 10.2, 10.3, 15.0 s and never
to 9.5, 10.3, 7.9 and 7.9. The first stalls still reach clients, and one of 100 ms is over 1% of the run. Only applying entries before the leader's own sync would hide them.

## Links

Links are ranked by counting signs, and not by the time since the last one. With times, a follower that restarts in a blackout seems to have heard
the link just now, and so does one that alone got the last datagram. `TestTheLeadStaysWhenNoMachineIsSick` has both.

Ranking by what a replica hears was not enough for a leader that is cut off from one outpost. With no receiver, the far end keeps writing to the
leader alone, so no replica hears it. With one, all do. Only the far end knows whom it hears. Its word was first counted like any other sign, and on
separate machines the leader still stayed. A dark link's reports are ten seconds apart, so four took 34 s, and with no receiver they went to the cut-off leader alone. Now a
report stands until the next, and a sender that misses the far leader's calls writes to every replica. In the simulator finality was back in 12.1 s. Three of those seconds went on
counting misses of a report that already stood for four missed calls. The report now counts at once, which gives 7.3 to 10.5 s over 28 timings. So that a short stall
can't pass for a cut in an emulated network, calls are a wall second apart there too.

That laid bare an error of one. A report in a catch-up missed a healthy leader for 0.8 s, and moved the lead. Four calls of a peer need only three of one's own to be lost, as the fourth
may be just behind. At 2% loss that has a chance of 8 in a million for each call, which predicts about the one case that we saw. It now takes five there, and still four at 0.1%.

## Backing off

If leading is itself what makes a replica slow, no hand-over helps. The back-off made four in the first minute and none in the second
(`TestHandOversThatDoNotHelpGrowRare`). It counts from a replica's last hand-over, and not as more evidence to collect, so a second real fault is met as quickly as the first.

## What no replica can see

A follower that clients can't reach looks idle, since the Go client calls only the leader. Having every client probe every replica and report would add load, and let any token raise an
alarm. `meridian status` asks them all anyway, so it raises this alarm itself, and the one for a replica that answers it but that its peers don't hear.

A follower's card of 5 Mbit/s is enough for 6,000 payments a second: its round trips rose from 4 ms to 5 or 6. Only traffic sent to test the card would find it, and that would
make a narrow card worse. It was [built later](bugs/j30-slow-follower-not-named.md), with probes that take 3% of such a card.

`status --json` is not the API's message. It merges many replicas' answers, and its documented fields have other names and units, so both stay.

## One heartbeat

The second release refuses a longer hello, and shows an unknown message as a fault. Sending the figures in its JSON would have doubled the parsing.
Its run ids happen to be odd, so an even one says "I read heartbeats", with no state to keep and nothing to undo after a downgrade.
On separate machines, outposts with one and with two old replicas each made one hand-over for a hung read, and none for delay.

## Healing a cut

A review saw payments wait another 1 to 3 s around the healing of a cut in the leader's outbound traffic. In 34 such cuts of a leader, of 1 to 30 s and on both
releases, we never saw that at the healing itself. The longest pause there was 190 ms, while the leader sent the returning replica its backlog.

We did find 1.2 to 2 s at the other end of the cut, with a client that doesn't batch. The election took 450 ms, and its 1,400 waiting calls then opened up to 1,024 TLS
connections to the new leader at once. That happens whenever such a client changes replica. With 32 dials at a time, and the other calls taking whichever connection comes free, the longest
wait went from 1.7 to 2.5 s in 11 cuts to 1.2 to 2.1 s in 5. Whether this is what the review saw is not known.

## A bad sector

Treating EIO as damage at once would empty all three replicas when shared storage fails. Halting, as before, never mends a sector. So the
replica closes its folder and tries the file each second. It is silent meanwhile, so no two can each find the other well. The file is renamed and not
deleted: a new file could get the same sector, and if the others turn out to have bad sectors in their copies, it may hold what they lack.

## A second shared channel halved single payments

Giving up on a stuck replica added a channel to the `select` in which every call waits, beside the one that says the replica has ended. A bisect of
`capacity --outposts 1 --batch 1` put a fall from 72,000 a second to 41,000 at that commit, and leaving the channel out undid it. We take the cause to be the
two channels' locks, which 512 waiters share, but did not profile it. Ending now raises the same latch. On a busy host, in two turns, the second release took
48,600 and 46,700 a second, two channels 28,800 and 27,300, and one channel 49,300 and 49,900.
