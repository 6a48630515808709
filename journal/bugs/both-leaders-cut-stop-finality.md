# If each end's leader alone can't reach the other end, finality stops

**Open.** Found by a tester (a model), in production mode, with two outposts and no third path. What each leader sent to the other outpost was dropped, and all four followers were heard. After 170 s nothing new was final,
both leaders were the same, and neither end had an alarm. One cut leader alone hands over in about 8 s. 3c9c54b does the same.

**Cause,** from the code. Each end misses the calls of the other's leader. But that verdict travels only in reports, which only leaders send.

**A fix to try.** A call is its slot and a zero, and the second byte could carry the slots that its sender misses. It must keep what [the last change to calls](dark-link-names-well-replica-sick.md) broke. It was found too late for an attempt.

**Test.** The script `links/both-leaders-cut-stop-finality`.
