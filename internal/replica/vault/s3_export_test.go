package vault

import "time"

// SetPatience changes how long a bucket's requests may be stuck.
func SetPatience(s Store, patience time.Duration) { s.(*bucket).patience = patience }
