// Package restoring applies restores and the moves of a closing (R14). It is the only package that takes entries back.
// Package closing decides where the streams are cut, and package recovery has the state.
package restoring
