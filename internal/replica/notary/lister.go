package notary

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/signers"
	"meridian.example/meridian/internal/replica/status"
)

// lister has the ledger list every key that the leader knows or hears of, and passes the list on to the other outposts.
type lister struct {
	*Config
	committing atomic.Bool
	news       atomic.Pointer[signers.News]
	// summed is the list that sum is of.
	summed signers.List
	sum    uint32
	// dice chooses what to tell. A rota could keep step with the statuses that get through, and never give some record.
	dice rand.PCG
}

func (k *lister) told() signers.News {
	if news := k.news.Load(); news != nil {
		return *news
	}
	return signers.News{}
}

func (k *lister) keep(l *ledger.Ledger) {
	if !k.Leading() {
		k.news.Store(nil)
		return
	}
	list, peers, net := listIn(l.Queries), k.Outposts(), k.Network()
	s := l.Summary() // after the list, so that it is no earlier than any that a replaced key has signed by
	offered := slices.DeleteFunc(cardsOf(k.Ring.View(), net), func(r signers.Record) bool { return r.Card.Generation == 0 })
	for _, peer := range peers {
		if r := peer.Signers.Record; r != nil {
			offered = append(offered, *r)
		}
	}
	if own := list.Of(k.Home).Last(); own.Card.Generation > own.Card.Oldest && !own.Before.Known() && s.Serves() {
		own.Before = reachOf(s)
		offered = append(offered, own)
	}
	add := slices.DeleteFunc(offered, func(r signers.Record) bool {
		_, changed := list.With(r)
		return !changed || !k.certified(list, net, r)
	})
	if len(add) > 0 && !k.committing.Swap(true) {
		k.Commit(ledger.Control{Part: signers.Part.Command(add)}, func(error) { k.committing.Store(false) })
	}
	if len(list) > 0 && s.EveryOutpostReads(ledger.Format7) {
		k.tell(list, peers, s.Roster.Retired())
	}
}

func reachOf(s *ledger.Summary) signers.Reach {
	r := signers.Reach{Reading: s.Reading, Position: s.Final.Position}
	for stream := range entry.Outpost(len(s.Usable)) {
		r.Entries = append(r.Entries, s.View.Count(stream))
	}
	return r
}

// cardsOf gives the cards that a replica has apart from the ledger.
func cardsOf(keys *keyring.View, net *network.Network) (records signers.List) {
	for o, name := range net.Names() {
		for _, c := range keys.Cards(name) {
			records = append(records, signers.Record{Outpost: entry.Outpost(o), Card: c.Card, Warrant: c.Warrant})
		}
	}
	return records
}

// certified reports whether a record's card and any warrant are by its outpost's admin key. A folder from before format 5 names none, and believes the first.
func (k *lister) certified(list signers.List, net *network.Network, r signers.Record) bool {
	if int(r.Outpost) >= len(net.Outposts) || r.Card.Generation == 0 {
		return false
	}
	name := net.Name(r.Outpost)
	known := k.Ring.View().Cards(name)
	if own := list.Of(r.Outpost); len(own) > 0 {
		known = append(known, keyring.Warranted{Card: own[0].Card})
	}
	return (len(known) == 0 || known[0].Card.Admin == r.Card.Admin) && r.Card.Genuine(net.ID, name) &&
		(r.Warrant == keyring.Warrant{} || r.Warrant.Genuine(net.ID, name, r.Card))
}

// tell gives a record in each status for as long as some outpost's list differs. Half the time that is some outpost's newest, which may end a stolen key.
func (k *lister) tell(list signers.List, peers []status.Outpost, retired entry.Outposts) {
	if len(k.summed) == 0 || &k.summed[0] != &list[0] {
		k.summed, k.sum = list, list.Sum()
	}
	news, dice := &signers.News{Sum: k.sum}, rand.New(&k.dice)
	for o := range (entry.FirstOutposts(len(peers)) &^ retired &^ (1 << k.Home)).All() {
		if peers[o].Signers.Sum != k.sum {
			if news.Record = &list[dice.IntN(len(list))]; dice.IntN(2) == 0 {
				news.Record = new(list.Of(news.Record.Outpost).Last())
			}
			break
		}
	}
	k.news.Store(news)
}

// firstSigner is an outpost's first generation that may sign. A founding key from before format 7 has a warrant like any other,
// though a rotation may have replaced it long before anything recorded how far it had come.
func firstSigner(net *network.Network, o entry.Outpost) keyring.Generation {
	if int(o) < net.Founders() && ledger.Format(net.Format) < ledger.Format7 {
		return 1
	}
	return 0
}

// Keys gives the keys file, as far as this outpost knows it.
func (n *Notary) Keys(l *ledger.Queries) (*receipt.Keys, error) {
	list, net, at := listIn(l), n.Network(), l.Summary()
	for _, r := range cardsOf(n.Ring.View(), net) {
		list, _ = list.With(r)
	}
	file := &receipt.Keys{Network: net.ID, Restores: []string{}, Keys: []receipt.Key{}}
	for _, first := range at.Closings.FirstIDs() {
		file.Restores = append(file.Restores, net.FormatID(first))
	}
	names := net.Names()
	for o, name := range names {
		if at.Roster.Vacant.Has(entry.Outpost(o)) { // it signs nothing before it joins, and it may never join
			continue
		} else if last := at.Roster.First(entry.Last, entry.Outpost(o)); last != nil {
			file.Retire(name, last.Date.UTC())
		}
		file.End(name, uint32(firstSigner(net, entry.Outpost(o))))
		if newest := list.Of(entry.Outpost(o)).Last(); newest.Warrant == (keyring.Warrant{}) { // no key in the file has its card
			file.End(name, uint32(newest.Card.Oldest))
		}
		var until *receipt.Limit
		for _, r := range slices.Backward(list.Of(entry.Outpost(o))) {
			if r.Warrant != (keyring.Warrant{}) {
				file.Keys = append(file.Keys, receipt.NewKey(name, r.Card, r.Warrant, until))
			}
			if r.Before.Known() {
				until = &receipt.Limit{Time: r.Before.Reading.UTC(), Position: uint64(r.Before.Position), Entries: map[string]uint64{}}
				for stream, count := range r.Before.Entries[:min(len(r.Before.Entries), len(names))] {
					until.Entries[names[stream]] = uint64(count)
				}
			}
		}
	}
	sorted := &receipt.Keys{Network: net.ID}
	return sorted, sorted.Merge(file)
}
