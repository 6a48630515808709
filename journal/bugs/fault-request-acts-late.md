# A fault button's request acted late if its replica had been paused

**Found by** a model, as a lead. We showed it in an emulated network: we sent `restore` to a paused replica, hung up as the page does, began a blackout and resumed the replica. The blackout ended, in 4 tries of 4.

**Cause.** The handler never asked whether its caller was still there. `blackout` and `kill` were dropped only because their token's check does.

**Fix.** It reads the whole request, and goes on only if the connection is still open a tenth of a second later. The same steps then dropped all 8 requests.

**Test.** `console.TestAFaultWhoseCallerHasLeftIsNotThrown` fails without it. **Cost.** Each button takes a tenth of a second longer.
