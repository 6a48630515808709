package node

import (
	"log/slog"
	"time"

	"meridian.example/meridian/internal/base/loop"
)

// indexIdle is how long the index of references waits once it has caught up, and indexRetry after a failure.
const indexIdle, indexRetry = time.Second, 30 * time.Second

// indexReferences keeps the index up with the log of details, on a loop of its own.
func (n *Node) indexReferences(log *slog.Logger) {
	l := n.runtime.NewLoop("references")
	var work func()
	work = func() {
		switch more, err := n.IndexReferences(); {
		case err != nil:
			log.Warn("the index of references is behind, so searches may be slow", "err", err)
			loop.AfterAbout(l, indexRetry, work)
		case more:
			l.Post(work)
		default:
			loop.AfterAbout(l, indexIdle, work)
		}
	}
	l.Post(work)
}
