# A vault in an S3 bucket

A model wrote the store and this entry. It read minio-go 7.4.1's source for each point below.

| Question | Choice | Why |
|---|---|---|
| Where the keys come from | Only `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY` | A default chain of credentials tries a metadata address, and the network file is copied to every machine, so it must hold no secret |
| The default server | None | A vault is on the outpost's side of the long links. A default would be a server on Earth |
| Multipart uploads | Off | The library drops `If-None-Match` there, and a killed shipper would leave parts behind. Objects are small enough without |
| `If-None-Match` | Sent, and not relied on | Some stores ignore it. Names are unique to their content, so keeping or replacing an object gives the same bytes |
| Signing the body in chunks | Off, with `Content-MD5` in its place | Not every server reads the chunked form |
| Time limits | 15 s, plus the bytes at 128 KiB/s | The library's own defaults allow ten tries of a minute each, which would hide a stuck server from the alarm |

One trap: a listing whose context is cancelled simply ends, with no error. A vault would then seem to have an older head than it has.
The store checks the context after every request, and a test with a stuck server covers it.

The same tests run against gofakes3 in `go test ./...`, and against SeaweedFS 4.18 in the long tests. No commercial store has been tried.
