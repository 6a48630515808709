package bench

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
)

const (
	// detailsBytes is about the disk that a payment's details and their index take at each of its homes.
	detailsBytes = 60
	// searches is how many references are looked for at each outpost.
	searches = 100
)

// references follows the details of a run with Options.References, so that every one can be checked at both its homes.
type references struct {
	mu sync.Mutex
	// homes is by outpost.
	homes [entry.MaxOutposts]detailsAt
	// first is the lowest number that this run got in each stream. A running network may have earlier details.
	first [entry.MaxOutposts]entry.Number
}

// detailsAt is what one outpost should have.
type detailsAt struct {
	tally detailsTally
	// last is, by stream, the highest number that has details for this outpost.
	last [entry.MaxOutposts]entry.Number
}

// detailsTally stands for a set of entries with their details, in any order.
type detailsTally struct{ count, sum uint64 }

func detailsHash(stream entry.Outpost, n entry.Number, uetr, id, text string) uint64 {
	return xxh3.HashStringSeed(text, xxh3.HashStringSeed(id, xxh3.HashStringSeed(uetr, uint64(n)*entry.MaxOutposts+uint64(stream))))
}

func (t *detailsTally) add(hash uint64) { t.count, t.sum = t.count+1, t.sum+hash }

// addReferences gives each payment those of its key.
func addReferences(payments []*api.Payment) {
	uetrs := make([]byte, 0, len(payments)*workload.KeyBytes)
	for _, p := range payments {
		d := workload.References(p.Key)
		uetrs, _ = d.UETR.AppendText(uetrs) // it can't fail
		p.EndToEndId, p.Remittance = d.EndToEndID, d.Remittance
	}
	for i, all := 0, string(uetrs); i < len(payments); i++ {
		payments[i].Uetr = all[i*workload.KeyBytes:][:workload.KeyBytes]
	}
}

// acknowledged takes in a call's receipts, and the hashes of their details.
func (r *references) acknowledged(home entry.Outpost, receipts []check.Receipt, hashes []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, hash := range hashes {
		n, payee := receipts[i].Number, receipts[i].To.Home()
		if r.homes[home].tally.add(hash); payee != home {
			r.homes[payee].tally.add(hash)
			r.homes[payee].last[home] = max(r.homes[payee].last[home], n)
		}
		if r.first[home] == 0 || n < r.first[home] {
			r.first[home] = n
		}
	}
}

// due gives what an outpost should have, once all that has been acknowledged so far has reached it.
func (r *references) due(at entry.Outpost) detailsAt {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.homes[at]
}

// awaitDetails gives the time by which an outpost had what was due.
func (r *rig) awaitDetails(at entry.Outpost, due detailsAt) (time.Time, error) {
	// No history grows once the load has ended, so this wait has a limit of its own.
	patience := r.network.Wall(stallMission) + stallWall + r.slack
	var before uint64
	for moved := time.Now(); ; {
		var status *api.Status
		if err := r.persist(func() (err error) {
			status, err = r.clients[at].GetStatus(r.ctx, &api.GetStatusRequest{})
			return err
		}); err != nil {
			return time.Time{}, err
		}
		lacking, sum := due.last, uint64(0)
		for _, from := range status.IncomingDetails {
			stream, err := r.network.Outpost(from.Outpost)
			if err != nil {
				return time.Time{}, err
			}
			lacking[stream] -= min(lacking[stream], entry.Number(from.Through))
			sum += from.Through
		}
		if slices.Max(lacking[:]) == 0 {
			return time.Now(), nil
		} else if sum != before {
			before, moved = sum, time.Now()
		}
		if time.Since(moved) > patience {
			return time.Time{}, fmt.Errorf("gave up waiting for %s's details, which have not grown for %v: %v", r.network.Name(at), patience.Round(time.Second), status.IncomingDetails)
		}
		if !r.sleep(inflowEvery) {
			return time.Time{}, r.err()
		}
	}
}

// watchDetails times the details of all that has been acknowledged so far. Its result waits for them, and adds details_s.
func (c *conjunction) watchDetails(since time.Time) (report func()) {
	if !c.options.References {
		return func() {}
	}
	due, arrived := c.references.due(c.mars), make(chan time.Time, 1)
	go func() {
		at, err := c.awaitDetails(c.mars, due)
		c.abortOn(err)
		arrived <- at
	}()
	return func() { c.report.Figures.add("details_s", c.network.Mission((<-arrived).Sub(since)).Seconds()) }
}

// verifyDetails reads every outpost's books, and compares their details with those that were sent. It then times searches.
func (r *rig) verifyDetails() error {
	if !r.options.References {
		return nil
	}
	r.enter("details", "checking every payment's details at both its homes")
	sampled := make([][]*api.Entry, len(r.sites))
	err := r.eachOutpost(func(at entry.Outpost) error {
		due := r.references.due(at)
		if _, err := r.awaitDetails(at, due); err != nil {
			return err
		}
		return r.persist(func() (err error) {
			sampled[at], err = r.checkDetails(at, due.tally)
			return err
		})
	})
	if err != nil {
		return err
	}
	return r.timeSearches(sampled)
}

// checkDetails gives some of the entries that it has read, from all over the run.
func (r *rig) checkDetails(at entry.Outpost, want detailsTally) (sampled []*api.Entry, _ error) {
	var got detailsTally
	for page, err := range r.clients[at].Books(r.ctx, &api.GetBooksRequest{}) {
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			stream, err := r.network.Outpost(e.Outpost)
			if err != nil {
				return nil, err
			}
			if first := r.references.first[stream]; e.Details != api.DetailsPresent || first == 0 || entry.Number(e.Number) < first {
				continue
			}
			if got.count%(want.count/searches+1) == 0 {
				sampled = append(sampled, &api.Entry{Id: strings.Clone(e.Id), Uetr: strings.Clone(e.Uetr), EndToEndId: strings.Clone(e.EndToEndId)})
			}
			got.add(detailsHash(stream, entry.Number(e.Number), e.Uetr, e.EndToEndId, e.Remittance))
		}
	}
	if got != want {
		r.checker.Fail(check.RuleDetails, "%s shows details for %d payments, which are not the %d that were sent from or to it", r.network.Name(at), got.count, want.count)
	}
	return sampled, nil
}

// timeSearches looks for each entry among all accounts of its outpost, by its UETR or its end-to-end id in turn.
func (r *rig) timeSearches(sampled [][]*api.Entry) error {
	took := newDurations()
	for at, entries := range sampled {
		for i, e := range entries {
			request, found, start := &api.FindReferenceRequest{AllAccounts: true, Text: []string{e.Uetr, e.EndToEndId}[i%2]}, false, time.Now()
			for more := true; more; more = request.Page != "" {
				page, err := r.clients[at].FindReference(r.ctx, request)
				if err != nil {
					return err
				}
				found = found || slices.ContainsFunc(page.Entries, func(hit *api.Entry) bool { return hit.Id == e.Id })
				request.Page = page.NextPage
			}
			if took.add(time.Since(start), 1); !found {
				r.checker.Fail(check.RuleDetails, "a search for %q at %s lacks %s", request.Text, r.network.Name(entry.Outpost(at)), e.Id)
			}
		}
	}
	r.report.Figures.add("find_p50_ms", took.ms(50))
	r.report.Figures.add("find_p99_ms", took.ms(99))
	return nil
}
