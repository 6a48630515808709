package table

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/warm"
)

// WarmIndex starts to fetch what a look-up of the account reads before its value.
func (t *Table[T]) WarmIndex(a entry.Account) {
	if pages, page := t.pages[a.Home()], a.Number()/pageSize; int(page) < len(pages) && pages[page] != 0 {
		warm.At(&t.slots[pages[page]-1][a%pageSize])
	}
}
