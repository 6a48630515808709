package vault

import "time"

// SetPatience changes how long a bucket's requests may be stuck.
func SetPatience(s Store, patience time.Duration) { s.(*bucket).patience = patience }

// ListAll is Store.List, to the last page.
func ListAll(s Store, prefix, after string) ([]string, error) {
	return list(&Vault{store: s}, "", prefix, after, func(name string) (string, bool) { return name, true })
}
