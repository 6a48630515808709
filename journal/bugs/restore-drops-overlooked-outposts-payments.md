# A restore dropped every payment of an outpost whose join another had missed

**Found by** a tester, a model, on real processes. The fifth release does the same.

**How it showed.** Under the fifth release Juno [missed Vesta's join](newcomer-forks-history.md), and made entries final without it. Vesta, in a blackout, opened an account and acknowledged three payments.
Every outpost was upgraded. Vesta then lost its disks and was restored from a vault that had everything. The closing cut its stream at entry 0, and all three payments were `lost`.

**Cause.** The closer keeps as much of a lost stream as fits every survivor's final history (`consistentCount`). That rule assumes that each history waited for the stream, so that a misfit is the stream's fault.
Juno's had not waited. The only cut that fitted it was the empty one, and Juno still needed its own restore afterwards.

**Tried, and not merged.** Before it chooses cuts, the closer looks for a survivor whose final history has passed the first entry of a lost newcomer, with neither that entry nor a watermark that denies it.
Only a missed join leaves that state. The closing then stops, and the alarm says to restore that survivor from its own data. Its history moves back, and the closing keeps both streams whole.
The closer reads only what answers carry already, so no message or logged command has changed.

| We also weighed | Why not |
|---|---|
| Go by the survivor's report that the newcomer is vacant | The report ends once the first entry arrives, which the restore itself brings about. The same rule must also serve [a survivor that has raised its fork](restore-blames-the-sound-outposts.md) |
| Ignore that survivor's history, and go on | It would have to learn a closing that contradicts its final history, and its frontier would bound the covers. Finality is stopped until its restore in any case |

With that change the tester's case stops and names Juno. After Juno's restore the three payments are final, and all four histories agree. The tester's script had to be adapted to accept a stop.
The ledger's tests passed, as did the simulator's joins, leaves and moves. Its other random restores had not finished when time ran out, so the bug stays open.

**Test.** `closing.TestKnownIssueARestoreDropsTheStreamWhoseJoinASurvivorMissed`.
