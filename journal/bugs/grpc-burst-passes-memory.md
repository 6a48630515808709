# 40,000 single gRPC payments at once took a replica with 600,000 accounts to 675 MiB

**Found by** a tester, a model, in the fix for [small callers](light-tokens-pass-memory.md). 40 gateways each kept 1,000 calls in progress on one channel, with the replicas and the load on 4 busy cores.

**Cause.** net/http reads HTTP/2 calls faster than it writes their answers, and each keeps its goroutine until then. In a profile, 13,400 of 15,800 goroutines had left their handlers and waited to write. No charge reaches those.

**Fix.** While over 1,500 goroutines belong to no connection and no call in progress, a connection whose calls are being turned away is not read, for up to 250 ms at a time. Other connections are never slowed.

**Test.** `service.TestAConnectionThatIsTurnedAwayIsNotReadWhileItsAnswersPileUp` fails without the pause. The script peaked at 455 and 470 MiB in two runs, and answered several times as many payments.

**What it doesn't bound.** This is back pressure and no charge. [Answers that nobody reads](unread-answers-pass-memory.md) still have no bound.

**It can still pass 512 MiB on a starved host.** With a load average of 90 to 145 on 32 cores, the script peaked at 440 (a shorter run), 512 and 558 MiB without the fix that was tried for those, and at 442, 448 and 642 with it, although it left gRPC's path alone.
At a load of about 25, three runs of each peaked at 440 to 453 without and 440 to 454 with it. The run of 642 shared its four cores with a build and tests. In every run here the leader lost office. We did not find what held the memory. It is listed with [the parts' bounds](parts-add-up-to-more.md), since no script shows it every time.

**Cost.** In such a flood, the calls that were let in on a paused connection wait for their requests too.
