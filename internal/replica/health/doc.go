// Package health finds the replica that is sick but not dead (R19). It watches effects and not causes.
//
// Each replica measures its own Figures, and sends them in its heartbeats. They say three things, and
// replicas rank in that order: whether it is blocked or a loop is stuck, which links it is in touch on, and how long it
// makes others wait. A Monitor measures what happens within the process, and a Path the way to one
// peer. A Judge takes the figures of a whole outpost once a Round, and says who is sick and why.
//
// Nothing here bears on safety: wrong figures cost an election at most. Nothing here does I/O or blocks.
// journal/sick-machines.md has the measurements behind the constants.
package health
