# A healthy join or retirement showed as an outage

A tester, a model, found this in Chromium. A newcomer and its links were called dark until its first news came, and it raised a `clock` alarm. A retired outpost called all the others dark, and offered the Pay form.

**Cause.** Every outpost was taken to owe news to every other, from the genesis on.

**Fix.** Only members owe each other news, from the date of their joins. A newcomer raises no clock alarm before it has heard anyone.
Until it holds the roster, it takes retirements from its file, and says nothing of the others' membership. A retired outpost's page says so, and shows only that outpost.

**Tests.** `sim.TestAHealthyJoinAndRetirementAreNoOutage` and `console.TestARetiredOutpostsPageSaysSo`.

**Cost.** A newcomer that never starts shows as joining, with what it waits for, and never as dark.
