//go:build !amd64 || purego

package history

import "meridian.example/meridian/internal/base/entry"

func mergeQuickly([]cursor, []byte, entry.Stamp, int, *entry.Stamp) (size, n int) { return 0, 0 }

func sumQuickly(*Lister, entry.Packed, []entry.Total, int) (size int) { return 0 }
