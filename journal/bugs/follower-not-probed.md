# A follower that was cut off got no entries while commits came at an even pace

**Found by** a tester, which was a model. After a cut that filled the leader's window, the follower heard heartbeats and stayed behind.

**Cause.** With the window full, etcd/raft probes with an empty append. A filter took any empty append with a new commit index for old news, and with commits under 50 ms apart every probe has one.

**Fix.** The filter no longer guesses from the content. The append that follows a heartbeat's answer or a rejection always passes, and the library needs no other to recover.

**Test.** `TestFollowerIsProbedWhileCommitsAreEven`. **Cost.** At most one more small append, and its answer, for each heartbeat.
