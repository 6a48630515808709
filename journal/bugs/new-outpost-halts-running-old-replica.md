# A new outpost halted a replica of the last release that was up first

**Found by** a model that tested [the fix](new-outpost-old-format.md) that caused it. Two new replicas elected a leader before the older one's description had reached it, and the first command was in format 4.

**Cause.** The first command went by descriptions, which come with every second heartbeat. An election needs only hellos, which are answered at once.

**Fix.** A hello's run already shows whether its sender reads format 3 or 4, and a new outpost elects nobody until it has had a hello from every replica. So the leader goes by the hello of a replica that has not described itself.

We had meant to hold the first command for half a second. That would still have halted a replica that paused for longer, and delayed every new outpost.

**Test.** `replica.TestANewOutpostGoesByTheHelloOfAReplicaThatHasNotDescribedItself`.

**Cost.** None. A later format must show in the run too, or a new outpost's first payments may be in format 4.
