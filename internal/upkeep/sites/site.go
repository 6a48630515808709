package sites

import (
	"cmp"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/upkeep/operator"
)

// Site says where an outpost's machines are. Under `up` it may be empty.
type Site struct {
	// Replicas has each replica's API, Raft and link addresses, joined by commas, and Buildings has the building of each.
	Replicas, Buildings []string
	// Receivers has one address, or BUILDING=ADDRESS for each building.
	Receivers []string
	Vault     string
}

func (f Site) apply(o *network.Outpost) error {
	if len(f.Replicas) > 0 {
		// The old names would have `status` promise what the new site may not survive.
		if had := o.Buildings(); had != nil && f.Buildings == nil {
			return operator.Usagef("%s was in the buildings %s, so give --buildings, with the building of each --replica", o.Name, strings.Join(had, ", "))
		}
		o.Replicas, o.Receiver, o.Receivers = nil, "", nil
	}
	for _, text := range f.Replicas {
		at := strings.Split(text, ",")
		if len(at) != 3 {
			return operator.Usagef("--replica takes three addresses, as in vesta-1:7400,vesta-1:7401,vesta-1:7402")
		}
		o.Replicas = append(o.Replicas, network.Replica{API: at[0], Raft: at[1], Link: at[2]})
	}
	o.Vault = cmp.Or(f.Vault, o.Vault)
	return cmp.Or(f.nameBuildings(o), f.placeReceivers(o))
}

func (f Site) nameBuildings(o *network.Outpost) error {
	if f.Buildings == nil {
		return nil
	}
	listed := slices.Collect(o.Listed().All())
	if len(f.Buildings) != len(listed) || slices.Contains(f.Buildings, "") {
		return operator.Usagef("--buildings needs one name for each of the %d replicas", len(listed))
	}
	for i, slot := range listed {
		o.Replicas[slot].Building = f.Buildings[i]
	}
	return nil
}

func (f Site) placeReceivers(o *network.Outpost) error {
	if len(f.Receivers) == 1 && !strings.Contains(f.Receivers[0], "=") {
		o.Receiver, o.Receivers = f.Receivers[0], nil
		return nil
	}
	if len(f.Receivers) > 0 {
		o.Receiver, o.Receivers = "", nil
	}
	for _, text := range f.Receivers {
		building, address, named := strings.Cut(text, "=")
		if !named || slices.ContainsFunc(o.Receivers, func(r network.Receiver) bool { return r.Building == building }) {
			return operator.Usagef("give --receiver once, or once for each building, as in north=n.example.net:7403")
		}
		o.Receivers = append(o.Receivers, network.Receiver{Building: building, Address: address})
	}
	slices.SortFunc(o.Receivers, func(a, b network.Receiver) int { return cmp.Compare(a.Building, b.Building) }) // as a network file gives them
	return nil
}
