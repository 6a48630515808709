# A relay's planned conjunction makes other outposts look dark

Still open. A model found it while testing the fixes, too late for a fix to be tested. Its script is expected to fail.

The verdict in `replica/news.go` excuses a silence only if the planned blackout cuts every route. With a slower detour, the wait for news by that detour is called an outage, and then lateness.
It should expect news by the best route that the blackout leaves.
