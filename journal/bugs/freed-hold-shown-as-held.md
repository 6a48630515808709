# A retired outpost's holds looked open

**Found by** a tester, a model, on real processes. After Ceres had retired, `payment ID` printed "Held 5.00 until" next week for a hold that the retirement had freed.

**Cause.** Only a hold's home has an index of endings, and only it set `hold_state`. The command then asked another outpost, and printed the bare entry.

**Fix.** Once a hold's home has left, any outpost finds the ending among the payer's later entries. Where the state is not known, as when the home is only out of reach, the command says so.

**Test.** `restoring.TestTheOthersKnowHowALeaversHoldsEnded`, which failed with the new search switched off. The tester's script holds.

**Cost.** Such a look-up reads the payer's entries between the hold and its end. If a restore gave the hold a new id and its ending names the old one, the state stays unknown.
