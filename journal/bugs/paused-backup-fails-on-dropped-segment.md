# A backup that was held up said only "no such file or directory"

**Found by** a tester, a model, which paused `backup create` for 10 s in its first reading of the log, under load. It failed 6 times of 6. Nothing was lost.

**Cause.** The replica dropped a segment meanwhile. Such a reading is repeated, but the pause had used up the command's time, and it gave the last error with no word of that.

**Fix.** The error says that the time ran out. The command still fails, as any does that is paused past its limit, so the tester's script, which asks for a backup, still fails too.

**Test.** `folder.TestABackupThatIsHeldUpSaysThatItsTimeRanOut` failed before. **Cost.** None.
