# After a lost answer, `contacts load --yes` did not say what it had dropped

**Found by** a model that ran the command's scripts with a patched client that loses answers.

**Cause.** The outpost compares the new plan with its present one. For a retry, the present plan is already the new one.

**Fix.** The command always asks for a preview first, and after an attempt with no answer it reports what the preview would drop. A program that repeats `LoadContacts` itself gets that list from `PreviewContacts`.

**Test.** `cli.TestACommandDoesNotCallItsOwnPaymentAnEarlierOne` loses the answer at a proxy, with real processes. It fails without the fix.

**Cost.** With `--yes`, the plan is sent twice, as it is without.
