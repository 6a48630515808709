# An old machine and a peer that both run the third release can serve

**Ended.** [No release before format 4 runs beside this one](../one-release-back.md), so what follows is history.

Still open, and no fix is possible in this release. It is what remains of [old-machine-beside-an-unaware-peer.md](old-machine-beside-an-unaware-peer.md), and a model found it while fixing that.

A replica is moved under the third release, and its old machine is not rebooted. Later that machine starts again with that release, beside a peer that has not been upgraded either and has missed some payments.
The third replica is down. The two serve, and those payments are lost.

**Why nothing can fix it.** Both processes are the released program, and it serves from any two disks whose witnesses match. So a later release could only act beforehand, on one of their disks. It never meets the old machine.
It can't make the peer wait, since that must go on serving with one of the others for a rolling upgrade to work, and the third release has no message that tells two machines of one slot apart.
It could refuse to acknowledge what that peer lacks. Then one machine that is down would stop the outpost, and the same loss would remain for every payment before the first replica was upgraded.

In an outpost of three, the loss ends as soon as either of the two has this release. [With five it lasts longer](old-machine-in-five.md). A reboot of the old machine ends it too, and so does deleting the data that it kept.

**Test.** A script outside this repository, which was expected to fail.
