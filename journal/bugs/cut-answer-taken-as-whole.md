# Behind a proxy, a page that was cut short passed for a whole one

A tester, a model, put nginx with a plain `proxy_pass` before a replica, and closed the connection between them in the middle of an answer. A statement exited with 0 and had 100 of 300 payments. A feed skipped the rest for good.

**Cause.** nginx asks in HTTP/1.0, which has no chunks. An answer of over 4 KiB had no stated length, so the end of the connection ended it. Protobuf that is cut between two entries decodes, as a last page.

**Fix.** Every unary answer in Connect's protocol states its length. Connect 2.0.2 writes such an answer in one call (`connectUnaryMarshaler.write`).
The first idea was to measure the first write in the server itself. But a replica with a full disk relays answers in several writes, and that would have cut them short. So only Connect's own handler is wrapped, and a relay passes the length on.

**Test.** `service.TestALongAnswerOverHTTP10StatesItsLength` fails without the fix. The tester's script, with real nginx, now gets all 300.

**Cost.** One header for each answer. [The timings](costs-of-format-6.md) include it.
