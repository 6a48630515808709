package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/probe"
)

// answer is a replica's status, which is nil if it gave none.
type answer struct {
	home   entry.Outpost
	status *api.Status
}

// Answers is what the replicas of some outposts have said.
type Answers []answer

// Ask asks all the replicas of some outposts at once, and briefly, since most are out of reach from any one place.
func (f *Folder) Ask(ctx context.Context, homes ...entry.Outpost) Answers {
	replicas := slices.DeleteFunc(f.Replicas(), func(r lab.Replica) bool { return !slices.Contains(homes, r.Home) })
	answers := make(Answers, len(replicas))
	var asking sync.WaitGroup
	for i, r := range replicas {
		own := f.Reread() // asking may change how the folder signs, which only that outpost accepts
		asking.Go(func() { answers[i] = answer{r.Home, Status(ctx, own, r)} })
	}
	asking.Wait()
	return answers
}

// FollowRotations tells the folder of the rotations that another has made. It would otherwise issue keys that have ended.
func (f *Folder) FollowRotations(answers Answers) (err error) {
	var followed []keyring.Card
	for _, a := range answers {
		keys := a.status.GetKeys()
		err = errors.Join(err, f.Admin.FollowRotation(a.home, keyring.Generation(keys.GetGeneration()), keyring.Generation(keys.GetOldestTokens())))
		for _, text := range keys.GetCards() {
			var card keyring.Card
			if card.UnmarshalText([]byte(text)) == nil && !slices.Contains(followed, card) {
				followed, err = append(followed, card), errors.Join(err, f.Admin.FollowCard(card))
			}
		}
	}
	return err
}

// FollowKeys is FollowRotations for one outpost.
func (f *Folder) FollowKeys(ctx context.Context, home entry.Outpost) error {
	return cmp.Or(f.FollowRotations(f.askAbout(ctx, home)), ctx.Err())
}

// askAbout asks an outpost's replicas. If none answers, it asks the other outposts in reach, which may have heard of its keys.
func (f *Folder) askAbout(ctx context.Context, home entry.Outpost) Answers {
	if answers := f.Ask(ctx, home); slices.ContainsFunc(answers, func(a answer) bool { return a.status != nil }) {
		return answers
	}
	return f.Ask(ctx, slices.DeleteFunc(f.Admin.Held(), func(o entry.Outpost) bool { return o == home })...)
}

// CheckListed fails if an outpost has a replica that the network file lacks, which a renewal has passed over. A replica with no majority may be behind the file.
func (answers Answers) CheckListed(n *network.Network) error {
	for _, a := range answers {
		if !a.status.GetHasMajority() {
			continue
		}
		_, settled := MembersIn(a.status)
		if unlisted := settled &^ n.Outposts[a.home].Listed(); unlisted != 0 {
			return fmt.Errorf("%s got no certificate, since this admin folder's %s doesn't list it; copy the file from the admin folder that added it, and run this again",
				n.ReplicaName(a.home, unlisted.Last()), folder.NetworkFile)
		}
	}
	return nil
}

// Status is probe.Status for an admin folder that may have missed the outpost's first rotation.
func Status(ctx context.Context, l *lab.Lab, r lab.Replica) *api.Status {
	asking, cancel := context.WithTimeout(ctx, probe.ElectionPatience)
	defer cancel()
	status, err := l.Status(asking, r)
	if client.Reason(err) == api.ReasonTokenRevoked {
		l.Admin.SignWithAdminKeys()
		status, _ = l.Status(asking, r) // nil stands for any failure
	}
	return status
}

// Reach gives a client for one replica, and asks no other. It too allows for a missed first rotation.
func (f *Folder) Reach(ctx context.Context, r lab.Replica) (*client.Client, error) {
	asking, cancel := context.WithTimeout(ctx, probe.Timeout)
	defer cancel()
	Status(asking, f.Lab, r)
	return f.Pinned(r)
}
