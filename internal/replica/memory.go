package replica

import (
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/replica/vault"
)

// shareMemory hands the budget to each part.
func (c *Config) shareMemory() {
	o := &c.Options
	o.Ledger.Memory, o.Group.Memory, o.Link.Memory = o.Memory, o.Memory, o.Memory
	if c.Vault != nil && o.Memory != nil {
		share := o.Memory.Share(memory.Vault)
		if c.Vault = (countedStore{c.Vault, share}); c.Archive != nil {
			c.Archive = countedStore{c.Archive, share}
		}
	}
}

// countedStore counts the objects that are on their way to or from a vault. Their sizes keep it within vault.MemoryBound.
type countedStore struct {
	vault.Store
	share *memory.Share
}

// Put counts an object as its entries, their encoding, and a bucket's copy.
func (s countedStore) Put(name string, data []byte) error {
	s.share.Add(3 * int64(len(data)))
	defer s.share.Add(-3 * int64(len(data)))
	return s.Store.Put(name, data)
}

func (s countedStore) Get(name string) ([]byte, error) {
	const fullObject = vault.MemoryBound / 6
	s.share.Add(fullObject)
	defer s.share.Add(-fullObject)
	return s.Store.Get(name)
}
