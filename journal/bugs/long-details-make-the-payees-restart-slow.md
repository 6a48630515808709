# A backlog of long references made the payee's restart slow

A model wrote this. **Found by** a tester, a model: killed 2.4 million details after a snapshot, a replica took 8 to 14 s to restart.

**Cause.** Each record of a parcel counted two units towards a snapshot, however long its texts were once decoded.

**Fix.** It also counts one for each 48 bytes of them.

**Test.** `detailing.TestAParcelCountsItsDecodedTextsTowardsASnapshot`.

**Cost.** By arithmetic, a snapshot after 500,000 of the longest details, where it was 3 million. Details under 48 bytes count as before.
