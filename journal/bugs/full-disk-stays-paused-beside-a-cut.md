# A replica with a full disk stayed paused while its two peers couldn't hear each other

**Found by** a tester, which was a model, from reading. We showed it in the simulator only.

**How it showed.** One replica had paused its log for lack of space, and the other two were then cut from each other. Nothing was committed, so even a freeze got `no_majority`.

**Cause.** It stands aside while the others make a majority, and counted them as it heard them. It heard both. A replica with read errors judged its peers in the same way before it gave up.

**Fix.** Both now ask whether one of those peers is in touch with enough of the rest, by what the heartbeats already say. The replica then spends its reserve, as it does when a peer is down.

**Test.** `sim.TestAFullDiskIsUsedWhileItsPeersAreCutFromEachOther` fails without the fix.

**Cost.** None. A cut counts once it has lasted 3 s.
