# Replicas that a takeover called removed joined again for good

**Found by** a tester, a model, in about one takeover of four beside old replicas that ran.

**Cause.** A survivor took up its changed network file up to a second after it had answered, and admitted both old replicas meanwhile. Each of those still listed the other, and a removal takes the files of all the other members.

**Fix.** `SetReplicas` takes effect before it answers. The command then waits until the survivors are the only members, and tells any old replica that got in, as `replica remove` would. Only then does it say "removed".
If it is cut off at that point, a repeat finishes it. We did not let the survivors' files alone remove members, since one outdated file, copied to one building, would then halve a healthy outpost.

**Test.** `members.TestATakeoverRemovesOldReplicasThatWereAdmittedAgain` and `raftgroup.TestATakeoverCanBeRepeatedBesideReplicasThatAreToBeRemoved`. **Cost.** One more status call to each survivor.
