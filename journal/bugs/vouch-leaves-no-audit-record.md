# A vouch was made although its record could not be written

**Found** by a model that read the code (Q10), and shown by another with a folder that could not be written.

**Cause.** A failed write only logged a warning, on purpose, since the call might be the rescue from a full disk.

**Fix.** A vouch, a takeover, a rotation or a change of replicas is refused if its record can't be written. Each folder keeps 1 MiB in reserve, and gives it up 72 KiB at a time, so that a program which is filling the disk can't take it all at once.
We chose that over files that are overwritten in place, which need new room on a file system that copies on write. The freed room also serves the change's own files.

**Tests.** `service.TestAChangeWhoseRecordCannotBeWrittenIsRefused` and `folder.TestRecordsFindRoomOnAFullDisk`.

**Cost.** 1 MiB for each replica. A replica whose folder is read-only can't be vouched for until that is mended.
