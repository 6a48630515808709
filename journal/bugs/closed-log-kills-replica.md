# A replica died when the reader of its log exited

**Found by** a tester, which was a model. With the log's pipe closed at all three replicas, one operator's call made each log a line, and all died of SIGPIPE.

**Cause.** A Go program dies of a broken pipe on descriptors 1 and 2 unless it has itself asked to ignore the signal.

**Fix.** Every command that takes the logger, such as `node`, `receiver` and `emulator`, ignores SIGPIPE. Lines that can't be written count as dropped. Short commands still end when their reader does.

**Tests.** `TestAReplicaOutlivesTheReaderOfItsLog` runs the real program, and `TestLinesThatCannotBeWrittenAreCounted` the queue. **Cost.** None.
