# A restore dropped every payment of an outpost whose join another had missed

**Found by** a tester, a model, on real processes. The fifth release does the same.

**How it showed.** Under the fifth release Juno [missed Vesta's join](newcomer-forks-history.md), and made entries final without it. Vesta, in a blackout, opened an account and acknowledged three payments.
Every outpost was upgraded. Vesta then lost its disks and was restored from a vault that had everything. The closing cut its stream at entry 0, and all three payments were `lost`.

**Cause.** The closer keeps as much of a lost stream as fits every survivor's final history (`consistentCount`). That rule assumes that each history waited for the stream, so that a misfit is the stream's fault.
Juno's had not waited. The only cut that fitted it was the empty one, and Juno still needed its own restore afterwards.

**Fix.** Before it chooses cuts, the closer looks for a survivor whose final history has passed the first entry of a lost newcomer, with neither that entry nor a watermark that denies it.
Only a missed join leaves that state. The closing then stops, and the alarm says to restore that survivor from its own data. Its history moves back, and the closing keeps both streams whole.
The closer reads only what answers carry already, so no message or logged command has changed.

| We also weighed | Why not |
|---|---|
| Go by the survivor's report that the newcomer is vacant | The report ends once the first entry arrives, which the restore itself brings about. The same rule must also serve [a survivor that has raised its fork](restore-blames-the-sound-outposts.md) |
| Ignore that survivor's history, and go on | It would have to learn a closing that contradicts its final history, and its frontier would bound the covers. Finality is stopped until its restore in any case |

**Tests.** `closing.TestAClosingStopsForASurvivorThatMissedTheLostOutpostsJoin` fails without the fix. `closing.TestAClosingGoesOnIfNoSurvivorsHistoryMissedAJoin` has the states that look alike and must not stop.
The tester's script can no longer set its case up, since it waits for Vesta to serve before it restores Juno. An adapted copy also ends that wait when the restore stops, and has the same verdict.
With it the unfixed program loses the payments. With the fix they are final after Juno's restore, and all four histories agree.

**Cost.** The restored outpost serves nothing until the other is restored too. Before, it served at once, without its payments.
