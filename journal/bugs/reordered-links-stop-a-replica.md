# After a move, a file with reordered links kept a replica from starting

**Found by** a tester, a model, on real processes, while trying [the refusal of overridden edits](edit-from-before-a-move-ignored.md). No release has it.
The links of a network file from before a move were put in another order. The replica refused the file as a change to the moved outpost.

**Cause.** The file's site was compared with the noted one as a list.

**Fix.** Both are sorted first.

**Test.** The case "the links' order" of `folder.TestAnEditThatAMoveWouldOverrideIsRefused` failed without the fix.

**Cost.** None.
