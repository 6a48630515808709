package console

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

const maxFaultBytes = 1 << 10

// switches are the console's fault buttons.
type switches struct {
	lab  *lab.Lab
	self string // this replica's name
	log  *slog.Logger
}

// findSwitches gives nil unless the replica is part of an emulated network that
// lab runs on this machine.
func findSwitches(replica *folder.Replica, log *slog.Logger) *switches {
	if replica.Network.Emulator == nil {
		return nil
	}
	l, err := lab.Attach(filepath.Dir(replica.Dir))
	if err != nil || l.Network.ID != replica.Network.ID || !l.Supervised() {
		return nil
	}
	return &switches{lab: l, self: replica.Name(), log: log}
}

// faults is what is so at this moment, which the outpost may learn only a light time later.
type faults struct {
	Dark []string `json:"dark"` // links
	Down []string `json:"down"` // replicas
}

func (s *switches) list(w http.ResponseWriter, r *http.Request) {
	links, err := s.lab.Links(r.Context())
	if err != nil {
		fail(w, http.StatusBadGateway, err.Error())
		return
	}
	out := faults{Dark: []string{}, Down: downAmong(s.lab.Replicas())}
	for _, l := range links {
		if l.Dark {
			out.Dark = append(out.Dark, l.Link)
		}
	}
	reply(w, http.StatusOK, out)
}

func downAmong(replicas []lab.Replica) []string {
	down := []string{}
	for _, replica := range replicas {
		if replica.PID() == 0 {
			down = append(down, replica.Name)
		}
	}
	return down
}

var (
	errNoSuchButton = errors.New("the console's actions are blackout, restore, kill and restart")
	errSelf         = errors.New("a replica doesn't kill itself, and no other replica of this outpost answers")
)

func (s *switches) throw(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Action, Outpost string
		// Down lists the replicas that the operator knows to be down, and would kill another besides.
		Down []string
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxFaultBytes)).Decode(&request); err != nil {
		fail(w, http.StatusBadRequest, err.Error())
		return
	}
	home, err := s.lab.Network.Outpost(request.Outpost)
	if err != nil {
		fail(w, http.StatusBadRequest, err.Error())
		return
	}
	// A closed tab must not abandon a restart half way. lab has its own time limits.
	ctx, target := context.WithoutCancel(r.Context()), request.Outpost
	switch request.Action {
	case "blackout", "restore", "restart":
	case "kill":
		leader, err := s.lab.Leader(ctx, home)
		if err != nil {
			fail(w, http.StatusConflict, err.Error())
			return
		}
		// A button that is pressed twice, here or on two pages, must not cost the outpost its majority.
		if down := downAmong(s.lab.ReplicasAt(home)); len(down) > 0 && !slices.Equal(down, request.Down) {
			reply(w, http.StatusOK, map[string][]string{"down": down})
			return
		}
		// It would die before answering, and might leave nobody to restart it. The page asks another replica.
		if target = leader.Name; target == s.self {
			fail(w, http.StatusMisdirectedRequest, errSelf.Error())
			return
		}
	default:
		fail(w, http.StatusBadRequest, errNoSuchButton.Error())
		return
	}
	hit, err := s.lab.Fault(ctx, request.Action, target, "")
	s.log.Info("a fault from the console", "action", request.Action, "target", target, "err", err)
	if err != nil {
		fail(w, http.StatusConflict, err.Error())
		return
	}
	reply(w, http.StatusOK, map[string][]string{"hit": hit})
}
