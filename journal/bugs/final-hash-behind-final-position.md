# The final hash came with a later final position

A model reported this. `GetHash` with no position gave `position` 31767 beside `final_position` 31776. The hash was right for its position.

**Cause.** The final position was read once to choose the position, and again with the hash.

**Fix.** Such an answer gives the first reading for both.

**Test.** `service.TestTheFinalHashIsOfTheFinalPositionBesideIt` asks while payments flow. Without the fix it failed in six runs of six. A first version, whose callers each paid and asked in turn, never did.
