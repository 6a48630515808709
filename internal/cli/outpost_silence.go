package cli

import (
	"context"
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// silenceFor is the wall time without a new watermark after which nothing more is taken to be on its way.
	silenceFor = 5 * time.Second
	// lightSlack is the mission time that jitter, relays and clocks may add to a light time.
	lightSlack = 20 * time.Second
)

// oldSite is an outpost that is about to be moved, as a survivor hears it.
type oldSite struct {
	survivor     *client.Client
	net          *network.Network
	home, beside entry.Outpost
}

type siteNews struct {
	// now is the survivor's clock, and sent is the old site's at its last announcement.
	now, sent, watermark time.Time
	held                 uint64
	dark                 bool
}

func (s oldSite) news(ctx context.Context) (siteNews, error) {
	status, err := s.survivor.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return siteNews{}, err
	}
	if int(max(s.home, s.beside)) >= len(status.Outposts) || int(s.home) >= len(status.Outposts[s.beside].Streams) {
		return siteNews{}, &exitError{exitUnsettled, fmt.Errorf("%s is starting; try again", s.net.Name(s.beside))}
	}
	there, stream := status.Outposts[s.home], status.Outposts[s.beside].Streams[s.home]
	news := siteNews{status.Clock.AsTime(), s.net.Genesis, stream.Watermark.AsTime(), stream.Held, there.News == api.NewsDark}
	if there.Heard {
		news.sent = there.Clock.AsTime()
	}
	return news, nil
}

// awaitSilence lets the payments that are in flight arrive, since a move closes their links. It fails if the outpost turns out to be running.
func (s oldSite) awaitSilence(ctx context.Context, env *Env) error {
	name, light := s.net.Name(s.home), s.net.LightTime(s.home, s.beside)
	first, err := s.news(ctx)
	for last, told := first, false; err == nil && !last.dark; told = true {
		if !rpc.Pause(ctx, silenceFor) {
			return &exitError{exitUnsettled, fmt.Errorf("payments from %s may still be on their way, so it was not moved; run this again", name)}
		}
		before := last
		switch last, err = s.news(ctx); {
		case err != nil:
			return err
		// Silence proves nothing before then, since payments may follow a gap that an outage left.
		case last.now.Sub(first.now) <= light+3*lightSlack: // an announcement is made at least every 40 seconds
			if !told {
				env.notef("Waiting up to %s for anything that is on its way from %s.", s.net.Wall(light+3*lightSlack).Round(time.Second)+silenceFor, name)
			}
		case !last.watermark.After(before.watermark) && !last.sent.After(before.sent):
			return nil
		case last.sent.After(first.now.Add(lightSlack)) && last.sent.After(first.sent.Add(light+lightSlack)):
			return fmt.Errorf("%s is still running at its site, so it was not moved; if it must move, stop all its replicas first", name)
		default: // the other outposts are passing on what they hold, and need no old link for that
			return nil
		}
	}
	return err
}
