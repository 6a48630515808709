package console

import (
	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// chart is what the page needs from the network file. Times are mission seconds.
type chart struct {
	// Addresses and Origins are the outpost's replicas, and Slot is the index of the one that answers.
	Addresses []string    `json:"addresses"`
	Origins   []string    `json:"origins"`
	Slot      int         `json:"slot"`
	Links     []chartLink `json:"links"`
	// Decimals is the currency's.
	Decimals int `json:"decimals"`
}

type chartLink struct {
	From  string  `json:"from"`
	To    string  `json:"to"`
	Delay float64 `json:"delay_s"`
}

// at gives the chart with the replicas where they are now.
func (c chart) at(replicas []network.Replica, own int) chart {
	c.Origins, c.Slot = service.Origins(replicas), own
	for _, r := range replicas {
		c.Addresses = append(c.Addresses, r.API)
	}
	return c
}

func chartOf(replica *folder.Replica) chart {
	n := replica.Network
	c := chart{Links: []chartLink{}, Decimals: api.Decimals}
	for _, l := range n.Links {
		c.Links = append(c.Links, chartLink{n.Name(l.From), n.Name(l.To), l.Delay.Seconds()})
	}
	return c
}
