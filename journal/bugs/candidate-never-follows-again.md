# A replica whose election was cut short never followed again

**Found by** two testers, both models: once with a paused leader, and once with a hand-over whose successor could not send. It stayed a candidate in a later term, and took no entries.

**Cause.** etcd/raft frees such a replica by answering every message of the old leader with an empty acknowledgement of the later term. A filter dropped acknowledgements that repeated the last, so that answer went once, and was lost.

**Fix.** The filter is deleted. It was there mostly for the answer to an append that a follower makes up to commit early. That is now a made-up heartbeat with a mark, and only the answer with that mark is dropped. The leader never asked for it.

Every other place that drops, delays or makes up a message was read against the library's source, version 3.7.0. It recovers from any loss as long as a heartbeat is answered, the answer brings an append, and the append is answered.

| Place | Why that chain holds |
|---|---|
| `isOldNews` | It broke it: see [follower-not-probed.md](follower-not-probed.md) |
| Trailing, and appends held for a learner | Delays, of 5 ms or until the commit. What is dropped at a change of term is ordinary loss |
| A paused log | It drops appends and heartbeats' answers on purpose, and only while it is paused. The answer to an old leader is neither |
| Votes refused by R10, and reads before the leader's first commit | The sender repeats them |
| Vote requests that wait for the disk, and full queues | Delay and loss |
| Offers of snapshots | Repeated at every tick, and answered as appends |
| Heartbeats from nobody, to learn a commit or to step down | Their answers are to nobody |

**Test.** `TestCandidateOfAFailedHandOverFollowsAgain`.

**Cost.** With five or more replicas, a follower answers the news of each commit again, which is one small message. With three, `TestACommandTakesThreeMessagesForEachFollower` still holds. See also [costs.md](costs.md).
