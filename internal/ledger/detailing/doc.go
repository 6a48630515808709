// Package detailing keeps payments' details, and makes and commits their parcels (R26).
//
// The outpost's own records are keyed by serial, as its keys are, so no restore needs to change them. Another
// outpost's are keyed by incarnation and number. Beside those it keeps the numbers that parcels have covered, which tell lost details from pending ones.
package detailing
