package cli

import (
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/words"
)

type favorFlags struct {
	Favor          string `placeholder:"OUTPOST" help:"Keep this outpost finalizing through the others' gaps. They take leads and make promises, so their own payments wait longer."`
	Notice         *span  `placeholder:"10m" help:"With --favor, how long before a gap its promise goes out."`
	Drain          *span  `placeholder:"15m" help:"With --favor, how late a pass may start without holding up the favored outpost."`
	LongestPromise *span  `placeholder:"2d" help:"With --favor, the furthest ahead that it may promise. A plan that needs more is refused."`
}

// fill adds the favor to a request, if there is one.
func (f favorFlags) fill(request *api.LoadContactsRequest) error {
	if f.Favor != "" {
		request.Favor = &api.Favor{Outpost: f.Favor, Notice: durationpb.New(f.Notice.or(contacts.DefaultNotice)), Drain: durationpb.New(f.Drain.or(contacts.DefaultDrain))}
		request.LongestPromise = durationpb.New(f.LongestPromise.or(contacts.DefaultLongestPromise))
	} else if f.Notice != nil || f.Drain != nil || f.LongestPromise != nil {
		return usagef("--notice, --drain and --longest-promise need --favor")
	}
	return nil
}

type promiseReport struct {
	Outpost   string    `json:"outpost"`
	PromiseAt time.Time `json:"promise_at"`
	Until     time.Time `json:"until"`
	Length    float64   `json:"length_s"`
}

func newPromiseReport(p *api.PlannedPromise) promiseReport {
	at, until := timeIfSet(p.GetPromiseAt()), timeIfSet(p.GetUntil())
	return promiseReport{p.GetOutpost(), at, until, until.Sub(at).Seconds()}
}

func (p promiseReport) write(w io.Writer) {
	if p.Outpost == "" {
		fmt.Fprintln(w, "It makes no promise, since no gap lies ahead on the way to the favored outpost.")
		return
	}
	fmt.Fprintf(w, "The longest promise is %[1]s's, of up to %[2]s. Its payments from %[3]s on may not be final before\n%[4]s. Once a promise is out, it can't be taken back.\n",
		p.Outpost, roughSeconds(p.Length), words.Time(p.PromiseAt), words.Time(p.Until))
}

type favorReport struct {
	Outpost string  `json:"outpost"`
	Notice  float64 `json:"notice_s"`
	Drain   float64 `json:"drain_s"`
}

func newFavorReport(f *api.Favor) favorReport {
	return favorReport{f.GetOutpost(), f.GetNotice().AsDuration().Seconds(), f.GetDrain().AsDuration().Seconds()}
}

func (f favorReport) write(w io.Writer) {
	if f.Outpost == "" {
		return
	}
	fmt.Fprintf(w, `The plan favors %[1]s, which keeps finalizing through the others' gaps. They pay for that:
  - A payment that one accepts in a gap, or in the %[2]s before it, is final nowhere until %[3]s into
    its next pass, or later with a backlog. That holds even if the link stays up or the plan is replaced.
  - Each leads by its delay to %[1]s, so its payments take that much longer to be final at home.

`, f.Outpost, roughSeconds(f.Notice), roughSeconds(f.Drain))
}
