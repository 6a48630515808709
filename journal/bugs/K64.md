# Two marked link tests were looser than their rows

**Found by** a model that listed the loosened tests.

**The mute Mars.** The test's limit of 3 times the floor is the original one, and is marked. Its bound against getting worse was 9, and the row said 2 to 4.
Eight seeds take 4.2 to 6.7, both at e175e0c4 and now, by where the lap stands when the link returns. So the row was wrong, and now says so. The bound is 7.

**Brief outages.** That test tried seeds until one missed. All six must now pass: see [K51](K51.md).
