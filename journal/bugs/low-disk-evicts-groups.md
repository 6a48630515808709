# A nearly full disk dropped each group before its top-up came

**Found by** a tester (a model). With 1.9 GiB free at Mars and a link that was dark for 2 minutes in 6, a backlog of 457 MB took 193 minutes, against 100 with a free disk.

**Cause.** At its bound the store dropped the group that had gone longest without a shard. That was the oldest one, nearly whole and waiting for its top-up.

**Fix.** It drops the group that lacks most, as it already did for shards that can't be written. Groups that have had nothing for 160 minutes go before those,
or ones that a sender had given up could fill the store for good.

**Test.** `TestAbandonedGroupsGoAtTheBoundAndThenThoseThatLackMost`. It replaces the test of the old order. The script takes 109 minutes.

**Cost.** None while the disk has room.
