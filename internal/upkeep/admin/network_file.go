package admin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

// localFolders lists the processes' folders that are on this machine.
func (f *Folder) localFolders(n *network.Network) []string {
	dirs := []string{folder.EmulatorDir(f.Dir())}
	for _, r := range f.Replicas() {
		dirs = append(dirs, r.Dir)
	}
	for _, o := range n.Outposts {
		dirs = append(dirs, folder.ReceiverDir(f.Dir(), o))
	}
	return slices.DeleteFunc(dirs, func(dir string) bool { _, missing := os.Stat(dir); return missing != nil })
}

// ShareNetwork writes the network file into the processes' folders that are on this machine.
func (f *Folder) ShareNetwork(n *network.Network) (err error) {
	for _, dir := range f.localFolders(n) {
		err = errors.Join(err, folder.WriteNetwork(dir, n))
	}
	return err
}

// requireNewestNetwork fails if ShareNetwork would drop a replica that another admin folder has added.
func (f *Folder) requireNewestNetwork() error {
	for _, dir := range f.localFolders(f.Network) {
		path := filepath.Join(dir, folder.NetworkFile)
		if theirs, err := network.Load(path); err == nil && f.Network.CheckSlotsOf(theirs) != nil { // a file that can't be read is no loss
			return fmt.Errorf("nothing has changed, since another admin folder has added a replica; copy %s over this admin folder's", path)
		}
	}
	return nil
}

// RequireListed fails if a replica shows that the network file has other replicas than the outpost. One that the file
// lacks would be passed over, and one that was removed would get new keys. A replica with no majority may be behind the file.
func RequireListed(l *lab.Lab, home entry.Outpost, status *api.Status) error {
	o := &l.Network.Outposts[home]
	members, _ := MembersIn(status)
	if odd := members ^ o.Listed(); odd != 0 && (status.HasMajority || members.End() > len(o.Replicas)) {
		return OtherMembers(l, home, odd)
	}
	return nil
}

// MembersIn gives an outpost's replicas as one of them knows them, and those that are neither joining nor leaving.
func MembersIn(s *api.Status) (members, settled network.SlotSet) {
	for _, member := range s.GetReplicas() {
		slot := network.SlotNumbered(member.Number)
		if members = members.With(slot); !member.Changing {
			settled = settled.With(slot)
		}
	}
	return members, settled
}

// OtherMembers is the error for replicas about which the outpost and the network file disagree.
func OtherMembers(l *lab.Lab, home entry.Outpost, odd network.SlotSet) error {
	return fmt.Errorf("nothing has changed, since the outpost and this admin folder's %s disagree about %s; finish adding or removing it, or copy the file from the admin folder that did",
		folder.NetworkFile, l.Network.ReplicaName(home, odd.Last()))
}
