# A replica could not listen, because its port had been taken

**Found by** a model that ran CI on a busy machine. Another saw it in two of three restore storms that shared one core, beside other networks: `fault restart` failed with `address already in use`. It takes ports that the kernel picks, as in tests, `demo`, `bench` and `up --base-port 0`.

| Cause | Fix | Test |
|---|---|---|
| A port was reserved for a minute, by leaving it in TIME_WAIT. After that, a replica that was down had no hold on its ports, and the kernel gave them to the next network | On Linux the emulator keeps a socket bound to each port, without listening, for as long as it runs. Tests that have no emulator do the same | `lab.TestAHeldPortStaysTakenForAllButItsOwnListener` |
| A child process has copies of its parent's sockets from its fork to its exec. So the socket that had picked or tried a port could outlive its closing | No child is started while such a socket is open | `lab.TestAPortThatWasPickedWhileChildrenStartIsFree` |
| Package `os` forks once without `ForkLock`, to see whether the kernel has pidfds, as a process starts its first child | That fork is made before the first such socket is opened | `lab.TestAPortThatWasPickedWhileTheFirstChildStartsIsFree` |
| A link's port is guarded by a TCP port. Since links' ports were moved, a kill reserved the wrong one | Both use `guardOf` | `lab.TestAStoppedReplicasLinkStaysGuarded` |

We first assumed that every fork takes `ForkLock`, and the second test then failed a run of CI in its first milliseconds. Repeating a test within one process can't show that.
In new processes it failed 110 times in 800, and after the fix in none of 1,600. The third test failed in nine runs of ten without its fix.

The first two tests failed in three runs of three without their fixes. The two failures of `service` in CI were not traced. That package starts no children there, so we infer that another network's replica had come back to its old ports.

**What is left.** Nothing holds the ports between `down` and `up`, or those of a replica that was added since the emulator started. Other systems than Linux have only the minute.
