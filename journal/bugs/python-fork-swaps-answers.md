# After a fork, the Python client gave one call another's answer

A tester, a model, found this by paying from a `multiprocessing.Pool` after one call in the parent. Of 200 calls, 23 got another's answer, so refused payments read as accepted.

**Cause.** Every child inherited the parent's idle connection, wrote its request there, and read whichever answer came next.

**Fix.** An idle connection is kept with the id of the process that opened it. Another process closes its copy, which sends nothing, and connects again. The router's lock is per process too,
since a fork can copy it while another thread holds it. `test_a_fork_copies_no_lock_that_is_held` shows that hang. Node has no fork that shares sockets, and Go has none at all.

**Test.** `test_a_forked_process_shares_no_connection`. Its first form, four workers that raced, passed without the fix: a worker that finds bytes on the shared socket takes it for closed.
Now a child leaves a waiting read behind, and without the fix the parent's payment gets that read's answer.

**Cost.** Two calls of `getpid` for each request.
