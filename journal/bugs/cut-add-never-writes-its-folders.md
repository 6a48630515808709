# After `certs renew`, a repeated `outpost add` wrote no folders

**Found by** a tester, a model. The first add had been killed. The second exited with 0, and the newcomer could not start.

**Cause.** The newcomer's token file was the proof that its folders were written, and a renewal writes that file for every outpost.

**Fix.** A renewal that makes a newcomer's first token leaves a note, which only the end of an add removes. A note of success would be simpler, but no existing admin folder has it,
and a repeated add would then set a running newcomer's data aside. Passing over such newcomers would have stopped a renewal from replacing a deleted token.

**Test.** `folder.TestARenewalDoesNotPassForTheEndOfAnAdd`. **Cost.** One more kind of file in the admin folder.
