// Package carried gives an outpost the history from a disk that was brought to it, where a link would take weeks (R28).
//
// Take copies the streams out of another outpost's vault or backup, and hashes every entry. That shows the copy to be whole,
// but not to be this network's history. So the outpost asks the others, in its status, for their chains at the counts
// where the copy ends, and a Witness answers. Only once they match does a Feeder offer the entries, as a link would have.
package carried
