# A survivor that was down during an abort could never return

**Found by** a tester, a model. Every command called its sound disk "from the past".

**Cause.** With its claim stored, it heard nobody of its own circle, so its disk never became current. Only a current disk followed an abort, and the vault had moved too far for a vouch.

**Fix.** Any disk follows an abort that a peer shows, since that attempt can never finish. The disk is then as it was before the attempt, and the usual rules decide whether it is current. If the partner has since lost its disk, `--abort` finds the void in the vault. The Spin model has the same change.

**Test.** `raftgroup.TestASurvivorThatWasDownFollowsAnAbortByItself` and `raftgroup.TestASurvivorLearnsOfAnAbortFromTheVault`. **Cost.** None.
