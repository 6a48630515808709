# A change was called stored in a vault that had been put back

**Found by** a model that tested vaults.

**How it showed.** A running outpost's vault was put back to an older copy. Until the next survey, 10 s or more later, a cancellation answered `stored`. It lay behind a gap, at which a restore stops.

**Cause.** After each object the shipper checked only the marker, which is the same in every copy of a vault.

**Fix.** It now looks for the log object that it put before, and for any manifest that is new. A copy with that object has all that was seen before it, and no other store has it at all, so this look replaces the one at the marker.
If the object is missing, nothing is confirmed, the alarm says that the vault is being mended, and the shipper finds its place again. When it does, it checks the newest objects that the listing shows, since a listing may lag.

**Wrong guess.** We had left this open because it seemed to cost a request for each object.

**Test.** `sim.TestAVaultThatIsPutBackIsMendedBeforeAnythingIsCalledStored` puts back copies of six ages, and reads the vault as a restore would once a change is called stored.

**Cost.** One more request for each snapshot, and a few as a leader begins to ship. Damage to a single older object is still found only by the survey and the read-back.
