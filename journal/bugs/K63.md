# The test of the lanes' shares had lost its load

**Found by** a model that listed the loosened tests. f29c7bb1 cut `TestEachLaneGetsAThird` from 30,000 payments a second to 5,000, which hid [K49](K49.md). It has its load again, and is otherwise unchanged.

Two other tests pinned the starving, at that same load, so no sender could pass all three.

| Test | Asked for | Now asks for |
|---|---|---|
| `TestNeitherLaneStarvesWhenLiveEntriesAloneWouldFillTheLink` | 0.9 of the link for the backlog | 0.6 for the backlog and 0.32 for live entries |
| `TestTrafficThatOutrunsALinkArrivesInOrder`, now `…KeepsArrivingInOrder` | 0.8 of the link in entries that come in order | 0.8 in entries that come, and 0.6 in order |

Their checks of advices, watermarks and the end of the catch-up are as they were.
