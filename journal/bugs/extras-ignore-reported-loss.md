# A slow link spent its spare time on the wrong groups

**Found by** a model, in `TestFullTrouble/half/60-million`. After [the fix for live entries](live-entries-wait-two-round-trips.md) it took 1.21 times its floor, where it had taken 1.19 and the limit is 1.2.

**Cause.** That fix only tipped it over: undoing either half gave 1.14 or 1.16. A sender counts on a steep rise in loss only once it has lasted a round trip. So after 28 minutes it took every group for whole, though it knew
that half of its datagrams were lost, and sent extras. Those went first to guard the last groups against outages of up to 310 s. Groups that were short at the known loss waited for up to 13 minutes.

**Fix.** Extras first go to whichever group is furthest short at the reported loss, a tenth at a time. The link had nothing surer to send, so nothing is lost if the bad spell is over. The case takes 1.10 times its floor.

**Tests.** That case, which is no longer marked, and `policy.TestExtrasFirstMakeUpForReportedLoss`. Both fail without the fix.

**Cost.** Guards against outages start later while the loss is far above its forecast. It is on a catch-up's path.
