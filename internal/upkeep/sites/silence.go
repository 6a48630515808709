package sites

import (
	"context"
	"fmt"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/operator"
)

const (
	// silenceFor is the least wall time without news after which nothing more is taken to be on its way.
	silenceFor = 5 * time.Second
	// lightSlack is the mission time that jitter, relays and clocks may add to a light time.
	lightSlack = 20 * time.Second
	// quietFor is silenceFor on the mission clock. An announcement is made at least every 40 seconds.
	quietFor = 3 * lightSlack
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
	// light is the longest that anything may take to leave its links, or to reach the survivor.
	light time.Duration
}

func (s oldSite) news(ctx context.Context) (siteNews, error) {
	status, err := s.survivor.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return siteNews{}, err
	}
	if int(max(s.home, s.beside)) >= len(status.Outposts) || int(s.home) >= len(status.Outposts[s.beside].Streams) {
		return siteNews{}, operator.Unsettledf("%s is starting; try again", s.net.Name(s.beside))
	}
	there, stream := status.Outposts[s.home], status.Outposts[s.beside].Streams[s.home]
	news := siteNews{status.Clock.AsTime(), s.net.Genesis, stream.Watermark.AsTime(), stream.Held, s.light(status)}
	if there.Heard {
		news.sent = there.Clock.AsTime()
	}
	return news, nil
}

// light takes the longer of each delay in the file and the one that has been learned, since the file is only a first guess.
func (s oldSite) light(status *api.Status) time.Duration {
	light := max(s.net.LightTime(s.home, s.beside), status.Outposts[s.home].LightTime.AsDuration())
	for _, l := range status.LinkStates {
		if l.From == s.net.Name(s.home) {
			light = max(light, l.Delay.AsDuration())
		}
	}
	return light
}

func (s oldSite) stillRunning() error {
	return fmt.Errorf("%s is still running at its site, so it was not moved; if it must move, stop all its replicas first", s.net.Name(s.home))
}

// listening judges the news of an old site, from when a move begins to wait.
type listening struct {
	first, last siteNews
	// heardAt is when anything new last came.
	heardAt time.Time
}

// hear says whether the site has fallen silent, or has turned out to be running. While anything new comes, it is never silent.
// Nor is it before a light time has passed, even if it is dark, since payments may follow a gap that an outage left.
func (l *listening) hear(news siteNews) (silent, running bool) {
	if news.sent.After(l.last.sent) || news.watermark.After(l.last.watermark) || news.held > l.last.held {
		l.heardAt = news.now
	}
	news.light = max(news.light, l.last.light)
	l.last = news
	if news.now.Sub(l.first.now) <= news.light+quietFor {
		return false, false
	}
	// The second condition is for a site whose clock is ahead.
	running = news.sent.After(l.first.now.Add(lightSlack)) && news.sent.After(l.first.sent.Add(news.light+lightSlack))
	return !running && news.now.Sub(l.heardAt) >= quietFor, running
}

// awaitSilence lets the payments that are in flight arrive, since a move closes their links. It fails if the outpost turns out to be running.
func (s oldSite) awaitSilence(ctx context.Context, person operator.Person) error {
	name := s.net.Name(s.home)
	news, err := s.news(ctx)
	if err != nil {
		return err
	}
	person.Notef("Waiting at least %s for anything that is on its way from %s.", max(s.net.Wall(news.light+quietFor).Round(time.Second), silenceFor), name)
	for l := (listening{news, news, news.now}); rpc.Pause(ctx, silenceFor); {
		if news, err = s.news(ctx); err != nil {
			return err
		}
		switch silent, running := l.hear(news); {
		case running:
			return s.stillRunning()
		case silent:
			return nil
		}
	}
	return operator.Unsettledf("payments from %s may still be on their way, so it was not moved; run this again", name)
}
