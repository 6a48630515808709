package node

import (
	"errors"
	"log/slog"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica"
)

// indexIdle is how long the index of references waits once it has caught up, and indexRetry after a failure.
const indexIdle, indexRetry = time.Second, 30 * time.Second

// indexReferences keeps the index up with the log of details, on a loop of its own.
func (n *Node) indexReferences(log *slog.Logger) {
	l := n.runtime.NewLoop("references")
	var work func()
	work = func() {
		switch more, err := n.IndexReferences(); {
		case errors.Is(err, disk.ErrCold): // on a bounded disk, those details never come unless they are asked for
			n.AwaitColdAsync(err, replica.ColdPatience, func(again bool) {
				if again {
					l.Post(work)
				} else {
					loop.AfterAbout(l, indexRetry, work)
				}
			})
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
