# A renewed certificate for another host displaced the good one

**Found by** a tester, which was a model. A certificate was made, the replica moved, and then the certificate arrived. Its peers accepted it, no client did, and there was no alarm.

**Cause.** A renewal was checked only for the name that peers use, and a start checked nothing. So a replica could also start with a peer's certificate, and be taken for that peer.

**Fix.** A renewal must name the API's host too, if the certificate in use does. A start refuses another process's certificate. With a wrong host or wrong dates it goes ahead, and raises the alarm:
refusing those would turn a replica that clients can't call into one that can't vote, after the power cut that restarts all three.

**Test.** `folder.TestARenewedCertificateIsUsedAtOnce`.

**Cost.** A replica that was given a peer's `tls.pem` no longer starts.
