# Rows marked `Hold Status: Active` were paid

**Found by** a model that tested the latest fixes.

**How it showed.** A sheet whose rows all had `Paid Status: Yes` or `Cancellation Status: Approved` was paid.

**Cause.** Any heading with `status` in it was taken for the status of the payment, under which `yes` means go.

**Fix.** The whole heading must match, with one of a few prefixes. Any other is not understood, and stops the sheet.

**Test.** The cases such as `Hold Status` of `sheet.TestAColumnThatSpeaksAgainstPayingStopsTheSheet` failed without the fix.

**Cost.** A harmless heading such as `Employee Status` needs `--ignore-column`.
