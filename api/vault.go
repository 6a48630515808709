package api

// What the answer to a freeze or a revocation says of the outpost's vault. It says nothing if the outpost has none.
const (
	VaultStored  = "stored"  // it would outlast the loss of every disk
	VaultPending = "pending" // it is in force, but the vault didn't have it within two seconds
)
