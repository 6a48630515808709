package api

// What the answer to a freeze, a revocation or a cancellation says of the outpost's vault. It says nothing if the outpost has none.
const (
	VaultStored  = "stored"  // it would outlast the loss of every disk
	VaultPending = "pending" // it is in force, but the vault didn't have it within two seconds
)

// ReasonVaultPending is from the clients, which repeat a call that is answered with VaultPending, and give OutcomeUnknown if that lasts.
const ReasonVaultPending = "vault_pending"
