package admin

import (
	"cmp"
	"context"
	"path/filepath"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

// Outpost is an outpost whose replicas, keys or site are about to be changed, with an admin folder that is locked and fit for that.
type Outpost struct {
	*Folder
	Home entry.Outpost
}

// Site is what the admin folder's network file says of the outpost.
func (o *Outpost) Site() network.Outpost { return o.Network.Outposts[o.Home] }

// NetworkFile is the path of that file.
func (o *Outpost) NetworkFile() string { return filepath.Join(o.Admin.Dir, folder.NetworkFile) }

// Open locks and reads the admin folder, checks that it lacks none of the outpost's replicas, and brings its keys up to date.
// The caller must call Unlock.
func Open(ctx context.Context, l *lab.Lab, home entry.Outpost) (_ *Outpost, err error) {
	f, err := Lock(ctx, l)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.Unlock()
		}
	}()
	if err := f.requireNewestNetwork(); err != nil {
		return nil, err
	}
	answers := f.askAbout(ctx, home)
	for _, a := range answers {
		// The file may differ in other ways, while an addition or a removal is unfinished.
		if members, _ := MembersIn(a.status); a.home == home && members.End() > len(f.Network.Outposts[home].Replicas) {
			return nil, OtherMembers(f.Lab, home, members)
		}
	}
	return &Outpost{f, home}, cmp.Or(f.FollowRotations(answers), ctx.Err())
}
