package part

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
)

// List is a Large state that has no commands, and gains an item now and then. A step pays nothing for its length. T must have JSON.
type List[T any] struct {
	items []T
	hash  uint64
}

// Items gives the list as it is now. The result never changes, and must not be changed.
func (l *List[T]) Items() []T { return slices.Clip(l.items) }

// Add appends an item.
func (l *List[T]) Add(item T) {
	l.items, l.hash = append(l.items, item), max(xxh3.HashSeed(mustMarshal(item), l.hash), 1)
}

// Drop takes some items out.
func (l *List[T]) Drop(drops func(T) bool) {
	if slices.ContainsFunc(l.items, drops) {
		l.set(slices.DeleteFunc(slices.Clone(l.items), drops))
	}
}

func (l *List[T]) set(items []T) {
	*l = List[T]{}
	for _, item := range items {
		l.Add(item)
	}
}

// Hash implements Large.
func (l *List[T]) Hash() uint64 { return l.hash }

// Freeze implements Large.
func (l *List[T]) Freeze() func() []byte {
	items := l.Items()
	return func() []byte { return mustMarshal(items) }
}

// Load implements Large.
func (l *List[T]) Load(data []byte) error {
	var items []T
	if err := unmarshalStrictly(data, &items); err != nil {
		return upgradeNeeded("a list that this release can't read (%v)", err)
	}
	l.set(items)
	return nil
}

// Apply implements State.
func (*List[T]) Apply(Env, *struct{}) error { return errNoCommands }

// Restore implements State. The list follows the streams, so the restore has nothing to tell it.
func (*List[T]) Restore(Env) {}

var errNoCommands = errors.New("this part has no commands")
