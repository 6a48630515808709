// Package copies decides what a restore starts from (R20).
//
// A restore is given every copy of its outpost's data that can be seen: the vault, backups and disks. Read describes
// each, and Choose picks the one that has all that any of them shows to have been committed. If there is no such
// copy, Choose refuses, and names those that the operator has to choose between. Choose does no I/O.
package copies
