// Package keying remembers the first answer to every key (R7). After a restore it guards the
// entries whose keys were lost, so that a retry of one isn't paid again (R14).
package keying
