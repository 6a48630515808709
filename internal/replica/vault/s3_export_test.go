package vault

import "time"

// SetPatience changes how long a bucket's requests may be stuck.
func SetPatience(s Store, patience time.Duration) { s.(*bucket).patience = patience }

// SetWait changes how long a Patient store waits.
func SetWait(s Store, wait time.Duration) { s.(*patient).patience = wait }
