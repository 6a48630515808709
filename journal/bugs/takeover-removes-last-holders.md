# A takeover removed the only replicas that had the history

**Found by** a tester, a model.

**How it showed.** One survivor was fetching old files, and the other had just been given an empty disk. The command removed the other building's replicas, and said to erase them.

**Cause.** It took a survivor that lacked no bytes for a holder, and a replica with no snapshot lacks none. Its evidence was also from before the takeover, in which a survivor may take its partner's snapshot.

**Fix.** It asks again once the takeover has finished, and removes only if a survivor then says that it holds the history, or that the vault does.

**Test.** `members.TestATakeoverKeepsTheLostReplicasIfOnlyTheyMayHaveTheHistory`, which now runs the whole command. **Cost.** One more status call to each survivor.
