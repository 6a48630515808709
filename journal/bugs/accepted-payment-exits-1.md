# `pay --wait` exited 1 for a payment that was made

**Found by** a model that tested the command line.

**How it showed.** A token that ended during the wait gave exit 1, which tells a script to pay under a new key. Into a closed pipe, `pay` paid and died of SIGPIPE.

**Cause.** The wait's error became the command's. Go ends a program whose standard output is a broken pipe.

**Fix.** Whatever fails after the acceptance exits 3 with the id and the key, through one function. SIGPIPE is caught, so a closed pipe is an ordinary write error.

**Test.** `cli.TestAPaymentThatWasMadeNeverExitsAsAFailure`.

**Cost.** `meridian history | head` exits 1, silently, where it exited 141.
