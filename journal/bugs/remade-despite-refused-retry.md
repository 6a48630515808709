# A last disk pays a request whose retry was refused

**Found** in the manual, which admitted it. A model then showed it in the simulator. A leader that is cut off writes a payment. The other two replicas empty the account, refuse the payment's retry, and lose their disks. A restore from the leader's disk then makes the payment.

**Why it can't be fixed.** Take a second run, in which the others stored that payment and it was acknowledged, but the last disk never recorded the commit. If no copy has anything later, the restore sees the same in both runs. Leaving the payment out would lose an acknowledged payment in the second.

**Test.** `sim.TestLimitALastDiskPaysARequestWhoseRetryWasRefused`.
