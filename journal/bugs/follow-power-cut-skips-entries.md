# After a power cut, a feed skipped credits that never reached its file

Found by a model that followed up leads. See [follow-first-page-lost](follow-first-page-lost.md).
