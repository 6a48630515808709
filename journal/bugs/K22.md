# curl got a stream error in place of a refusal

A model saw this once. Another repeated it on a real replica, with curl 7.88 over plain HTTP/2 and a bad token. Of 150 calls each, 37 with a body of 100 bytes lost their 401, and 102 with one of 3 MB.

**Cause.** A call that is refused before its request has ended was answered, and then at once reset with `NO_ERROR`. RFC 9113 allows that, but this curl drops an answer that it reads together with the reset.

**Fix.** The reset waits 250 ms, and is left out if the caller ends the stream first. None of 450 such calls then lost its answer.

A tester had once seen nginx log "upstream sent frame for unknown stream", and suspected the same reset. 3,000 refusals through nginx did not show that, before or after the fix.

**Test.** `front.TestAnEarlyAnswerIsNotOvertakenByItsReset` fails without the fix.

**Cost.** A client that reads no answer until its upload has been stopped hears of a refusal 250 ms later. Only four resets of a connection wait, so that they take no memory to speak of.
