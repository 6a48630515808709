# A browser test failed when its page navigated

**Found by** a model, in a run of CI. `console.TestTheNextPersonSeesNothingOfTheLast` ended with "Inspected target navigated or closed".

**Cause.** The test waits for the page to reach another address, with a helper that failed if the page went away during one of its questions. The console did nothing wrong.

**Fix.** The helper asks again after that one error. Any other still fails the test, and what it waits for is unchanged. Nothing provokes the race on purpose.
