package console

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	maxFaultBytes = 1 << 10
	// noticeHangUp is ample for net/http to see that a connection has closed, which it looks for only once the body has been read.
	noticeHangUp = 100 * time.Millisecond
)

// Switchboard switches faults on in an emulated network.
type Switchboard interface {
	// Network has the outposts as they are now, which the replica's own file may not.
	Network() *network.Network
	// Dark names the links that are dark, and Down an outpost's replicas that are not running.
	Dark(context.Context) ([]string, error)
	Down(entry.Outpost) []string
	// Voters sorts the replicas of which an outpost needs a majority into those that vote now and the rest, running or not.
	Voters(context.Context, entry.Outpost) (voting, absent []string)
	Leader(context.Context, entry.Outpost) (string, error)
	// Fault gives the names of what it hit. It must set its own time limits.
	Fault(ctx context.Context, action, target string) ([]string, error)
}

// switches are the console's fault buttons.
type switches struct {
	board Switchboard
	self  *folder.Replica
	log   *slog.Logger
}

// faults are the faults in force now. The outpost may learn of them only a light time later.
type faults struct {
	Dark []string `json:"dark"` // links
	Down []string `json:"down"` // replicas
}

func (s *switches) list(w http.ResponseWriter, r *http.Request) {
	dark, err := s.board.Dark(r.Context())
	if err != nil {
		fail(w, http.StatusBadGateway, err.Error())
		return
	}
	out := faults{Dark: append([]string{}, dark...), Down: []string{}}
	for home := range s.board.Network().Active().All() {
		out.Down = append(out.Down, s.board.Down(home)...)
	}
	reply(w, http.StatusOK, out)
}

var (
	errNoSuchButton = errors.New("the console's actions are blackout, restore, kill and restart")
	errUnconfirmed  = errors.New("no majority of this outpost can say whether the token has been revoked, so only restore and restart work")
	errSelf         = errors.New("a replica doesn't kill itself, and no other replica of this outpost answers")
)

// lossOfMajority is the warning that a kill would stop an outpost.
type lossOfMajority struct {
	Replicas int      `json:"replicas"`
	Absent   []string `json:"absent"`
}

// lossByKilling is nil if a majority would be left.
func lossByKilling(victim string, voting, absent []string) *lossOfMajority {
	replicas, left := len(voting)+len(absent), len(voting)
	if slices.Contains(voting, victim) {
		left--
	}
	if left > replicas/2 {
		return nil
	}
	return &lossOfMajority{replicas, append([]string{}, absent...)}
}

func (l *lossOfMajority) is(other *lossOfMajority) bool {
	return other != nil && l.Replicas == other.Replicas && slices.Equal(l.Absent, other.Absent)
}

func (s *switches) throw(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Action, Outpost string
		// Accepted is the warning that the operator has had, before asking for the kill all the same.
		Accepted *lossOfMajority
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFaultBytes))
	if err := cmp.Or(err, json.Unmarshal(body, &request)); err != nil {
		fail(w, http.StatusBadRequest, err.Error())
		return
	}
	// A request that waited in a paused replica was given up long ago, and would undo what the operator has done since.
	if !rpc.Pause(r.Context(), noticeHangUp) {
		return
	}
	home, err := s.board.Network().Outpost(request.Outpost)
	if err != nil {
		fail(w, http.StatusBadRequest, err.Error())
		return
	}
	// An outage needs the buttons that end it. The others need a token that is known to be good.
	if request.Action == "blackout" || request.Action == "kill" {
		err := service.ConfirmToken(r)
		if problem, ok := errors.AsType[*rpc.Problem](err); ok && problem.Outcome() == api.OutcomeInvalid {
			fail(w, http.StatusUnauthorized, err.Error())
			return
		} else if err != nil {
			fail(w, http.StatusMisdirectedRequest, errUnconfirmed.Error())
			return
		}
	}
	// A closed tab must not abandon a restart half way.
	ctx, target := context.WithoutCancel(r.Context()), request.Outpost
	switch request.Action {
	case "blackout", "restore", "restart":
	case "kill":
		leader, err := s.board.Leader(ctx, home)
		if err != nil {
			fail(w, http.StatusConflict, err.Error())
			return
		}
		// The replica that serves this call can't kill itself: it would die before answering, and might leave
		// no replica to restart it. The page asks another one.
		if target = leader; target == s.self.Name() {
			fail(w, http.StatusMisdirectedRequest, errSelf.Error())
			return
		}
		// A button that is pressed twice, here or on two pages, must not cost the outpost its majority.
		voting, absent := s.board.Voters(ctx, home)
		if loss := lossByKilling(leader, voting, absent); loss != nil && !loss.is(request.Accepted) {
			reply(w, http.StatusOK, map[string]*lossOfMajority{"loss": loss})
			return
		}
	default:
		fail(w, http.StatusBadRequest, errNoSuchButton.Error())
		return
	}
	hit, err := s.board.Fault(ctx, request.Action, target)
	s.log.Info("a fault from the console", "action", request.Action, "target", target, "err", err)
	if err != nil {
		fail(w, http.StatusConflict, err.Error())
		return
	}
	reply(w, http.StatusOK, map[string][]string{"hit": hit})
}
