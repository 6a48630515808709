# Details starve on a narrow direct link

**Found by** a tester, a model. **It is open.** Beside a direct link of 8 kbit/s, payments kept up by a relay path of 2 Mbit/s. After 100 minutes, only the details of the first 21 had come.

**Cause.** `nextHop` gives parcels one link, and looks at neither rates nor backlogs.

**Not fixed.** Other links should send the parcels that reports still lack after a round trip or two, as they do entries. That changes how links share their rate, and which outposts carry details, so it needs measuring. It was not tried.

**Test.** `link.TestKnownIssueDetailsStarveOnANarrowDirectLink`, which is expected to fail.
