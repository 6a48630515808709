package cli

import (
	"fmt"
	"io"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
)

type favorFlags struct {
	Favor  string `placeholder:"OUTPOST" help:"Keep this outpost finalizing through the others' gaps. They take leads and make promises, so their own payments wait longer."`
	Notice *span  `placeholder:"10m" help:"With --favor, how long before a gap its promise goes out."`
	Drain  *span  `placeholder:"15m" help:"With --favor, how late a pass may start without holding up the favored outpost."`
}

// message is nil if there is no favor.
func (f favorFlags) message() (favor *api.Favor, err error) {
	if f.Favor != "" {
		favor = &api.Favor{Outpost: f.Favor, Notice: durationpb.New(f.Notice.or(contacts.DefaultNotice)), Drain: durationpb.New(f.Drain.or(contacts.DefaultDrain))}
	} else if f.Notice != nil || f.Drain != nil {
		err = usagef("--notice and --drain need --favor")
	}
	return favor, err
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
