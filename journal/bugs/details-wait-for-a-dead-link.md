# Details waited for a dead link beside a path whose links took turns

**Found by** a tester, a model. A payment was final after two hours, and its details were still pending after 18.

**Cause.** Each dark link cost 1,000 hours, and at most 500 more for its time in the dark. So one dead link always beat two that were between passes.

**Fix.** A lit path is chosen as before. While there is none, a dark link costs only the time for which it has been dark.

**Wrong guess.** The first test had no contact plan, and passed without the fix. It needs a plan, as the tester's case had.

**Test.** `link.TestParcelsLeaveADeadLinkForAPathWithTwoDarkLinksAtATime`. **Cost.** None measured.
