# A refused row was paid because its file had new UETRs

**Found** by a tester (a model). A firm paid a refused invoice in another way, exported its file again, and ran it to get the report. The row was paid, with no `--retry-refused`.

**Cause.** A run took any change of a refused row's fingerprint for a clerk's edit, and the fingerprint covers the UETR.

**Fix.** A refused row that has a UETR is tried again only with `--retry-refused`, and its message says so.
A second hash without the UETR would need a record that other machines and old runs lack. Requiring the flag for every row was simpler still, but would break the manual's way to correct a CSV sheet.

**Test.** `payrun.TestANewUETRIsNoEditOfARefusedRow`.

**Cost.** A clerk who corrects such a row must add the flag. Taking a row's UETR away still counts as an edit.
