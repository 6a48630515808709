# A follower with a full disk refused newer tokens after a rotation

[full-follower-blocks-replica-add.md](full-follower-blocks-replica-add.md) has the cause, the fix and the test.
