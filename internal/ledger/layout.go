package ledger

import (
	"path"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/pagelog"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// Layout is that of a file that a snapshot lists, or nil if its records don't say where they belong.
func (c *Config) Layout(file string) disk.Layout {
	switch name := path.Base(file); path.Dir(file) {
	case streamsDir, accountsDir, datedDir:
		return record.Layout(name)
	case banksDir, detailsDir, trailDir:
		return pagelog.Layout
	case historyDir:
		return history.Layout(name, c.Options.History, len(c.firstNames()))
	}
	return nil
}
