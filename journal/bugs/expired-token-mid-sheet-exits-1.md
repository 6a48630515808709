# A sheet whose token ended on the way exited with 1

**Found by** a model that tested sheets. Some rows were paid and the rest unsettled, for which the guide gives the code 3.

**Cause.** The code was that of the error which stopped the run.

**Fix.** A run that has paid some rows and leaves others unsettled exits with 3, whatever stopped it.

**Test.** `cli.TestARunThatIsCutOffAfterPayingIsUnsettled`.

**Cost.** None.
