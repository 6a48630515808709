# A full replica cut a monitor's scrape

A model found this when `service.TestGoClientsWaitAtAnotherReplicaWhenOneIsFull` failed on a busy machine. The test was first made to scrape again, which hid the bug. The manual promises that `/metrics` always has room.

**Cause.** To make room, a full replica closed the oldest connection that had shown no token for a second, even in the middle of a call. A monitor keeps its connection, so that one was the first to go.

**Fix.** Sixteen such connections are spared, or a hundredth of a small room. Of the oldest seventeen, the one that has asked for nothing for longest goes.
A call doesn't make its connection young again, or callers with no token could keep every place.

**Tests.** `service.TestAFullReplicaFinishesAScrape` fails without the fix. `gate.TestOnlyTheFewStrangersThatAskedLastAreSpared` checks the order. The first test scrapes only once again.

**Cost.** A full replica keeps up to 16 fewer idle connections for tokens.

**What is left.** At a full replica, 16 other callers with no token that all ask during a scrape can still cut it, once its connection is a second old. Nothing tells them from the monitor.

Under the race detector on two starved cores, the first test can still give up waiting for all 400 holders, with no scrape cut. That was not traced. At a load of up to 260, none of three runs ended within 140 s, with or without this fix.
