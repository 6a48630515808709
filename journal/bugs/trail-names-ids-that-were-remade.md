# The audit trail named ids that a restore had remade

A model wrote this. **Found by** a tester, a model. A deposit was in the history with no record, and its record named an id that was not.

**Cause.** A tail's commands write their records as they are replayed. Their entries then get new ids, and nothing told the trail.

**Fix.** From format 8 the end of a tail adds a record `remade` for each run of new ids, with the old numbers as its subject, and a record `dropped` for the rest. Mapping ids as the trail is read would change records that an auditor may have copied.

**Test.** `restoring.TestTheTrailSaysWhatBecameOfATail`.

**Cost.** Readers of the trail meet two new events.
