package network

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Receiver is the receiver of one building.
type Receiver struct{ Building, Address string }

// ToReceiverOf is the receiver in a replica's building, at an outpost that has one in each.
func ToReceiverOf(slot Slot) Destination { return ToReceiver - 1 - Destination(slot) }

// IsReceiver reports whether a destination is no replica.
func (d Destination) IsReceiver() bool { return d < 0 }

// HasReceiver reports whether the outpost has any.
func (o *Outpost) HasReceiver() bool { return o.Receiver != "" || len(o.Receivers) > 0 }

// ReceiverOf gives the address of the receiver that serves a replica, or "". A negative slot, or a building with none, gets the first that has replicas.
func (o *Outpost) ReceiverOf(slot Slot) string {
	address := o.Receiver
	for _, r := range o.Receivers {
		if slots := o.In(r.Building); slots.Has(slot) {
			return r.Address
		} else if slots != 0 {
			address = cmp.Or(address, r.Address)
		}
	}
	return address
}

// AddressOf gives the address at which datagrams enter. A replica stands in for a receiver that has just left the file.
func (o *Outpost) AddressOf(to Destination) string {
	if !to.IsReceiver() {
		return o.Replicas[to].Link
	}
	return cmp.Or(o.ReceiverOf(Slot(ToReceiver-1-to)), o.Replicas[len(o.Replicas)-1].Link)
}

func receiversFrom(file map[string]string) (receivers []Receiver) {
	for _, building := range slices.Sorted(maps.Keys(file)) {
		receivers = append(receivers, Receiver{building, file[building]})
	}
	return receivers
}

func (o *Outpost) receiversFile() map[string]string {
	file := map[string]string{}
	for _, r := range o.Receivers {
		file[r.Building] = r.Address
	}
	return file
}

func (o *Outpost) checkReceivers(emulated bool) error {
	switch {
	case len(o.Receivers) == 0:
	case o.Receiver != "":
		return errors.New("give receiver or receivers, not both")
	case emulated:
		return errors.New("the emulator delivers to one receiver, so give receiver in place of receivers")
	}
	for _, r := range o.Receivers {
		if !slices.ContainsFunc(o.Replicas, func(replica Replica) bool { return replica.Building == r.Building && r.Building != "" }) {
			return fmt.Errorf("receivers names the building %q, which has no replica", r.Building)
		}
	}
	return nil
}
