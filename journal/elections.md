# Elections

etcd/raft waits a random one to two election timeouts. The timeout must be long enough for a busy
machine, so a killed leader costs as much as a paused one. The target for a kill is 150 ms.

We tick only the leader's Raft node, and time the followers ourselves. A closed connection from the
leader, or eight silent ticks of 50 ms, makes a follower forget the leader and stand. Turns are 15 ms
apart, by slot. A false alarm costs nothing, because the pre-vote fails while a majority still hears
the leader. Silence is counted in ticks that actually ran, so a machine that froze as a whole holds no
election. The wait for votes doubles, and doesn't run while the replica's own vote is syncing, or slow
disks would never elect anyone. This also keeps Raft's use of crypto/rand out of the simulator.

The longest gap in acknowledgements, over six seeds with 3 and 5 replicas, in simulated time with
syncs of up to 1 ms (`TestFailoverGaps`):

| Fault | Gap |
|---|---|
| A follower is killed, or its disk hangs | 2 ms |
| Hand-over | 5 ms |
| The leader is killed | 10 ms |
| The leader is paused | 406 ms |
| The leader's disk hangs | 1.0 s |
| The leader can send but not hear | 1.3 s |

On real sockets and files, at a load average of 51 on 32 cores, 40 stops of the leader cost a median
of 18 ms and at most 36 ms (`BenchmarkFailover`). An idle replica used 8 ms of CPU a second, on an
even busier machine (`BenchmarkIdle`).

A leader with a hung disk keeps sending heartbeats, since they don't wait for the disk, and applies
nothing. It hands over once its log loop counts as stuck. [sick-machines.md](sick-machines.md) covers that, and every other leader that is alive but sick.

## A vote that stayed split

A review's fresh seed found this. Four replicas were 20 ms apart each way, and one was wiped, so the other three all had to agree. Two campaigned 12 ms apart, which is less than their trip.
Each then waited just as long as the other, so every later round split too. From the third round on, the wait now grows a little with the slot. That seed elects a leader in its fourth round (`TestDistantCandidatesDoNotSplitTheVoteForEver`).
A random wait would do as well, but would change the run of every seed that has an election.
