// Package dating keeps a dated payment from its payee until the payee's home has released it (R23).
//
// A dated payment moves balances like any other. It can be spent once it is in the Reach of the newest Release entry
// in its home's stream. So the streams alone say what is released, which lets a restore work it out again.
//
// The package keeps a calendar of every dated payment that is filed: those of the outpost's own stream at once, and the others
// when they are final. It has those of every outpost's accounts, since any outpost may have to rehearse a closing. For the
// outpost's own accounts it guarantees that each filed payment counts either as waiting or as available, by that Reach.
//
// The caller must hold the ledger's lock, Book every entry of its own stream, pass what becomes final through
// Begin and Install, and call Rewind before it takes any of those entries back.
package dating
