package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/logqueue"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

const defaultDir = ".meridian"

// Globals are the flags of every command.
type Globals struct {
	Dir       string   `default:".meridian" env:"MERIDIAN_DIR" placeholder:"DIR" help:"The network's folder, or its admin folder (default .meridian)."`
	API       []string `name:"api" env:"MERIDIAN_API" placeholder:"HOST:PORT" help:"A replica to call, in place of those in --dir."`
	TokenFile string   `env:"MERIDIAN_TOKEN_FILE" placeholder:"FILE" help:"The token to show, in place of the operator's in --dir."`
	CA        string   `name:"ca" env:"MERIDIAN_CA" placeholder:"FILE" help:"The certificate to trust, in place of the one in --dir."`
	JSON      bool     `name:"json" help:"Print the result as one JSON object."`
}

// Env is a command's environment. Its methods are not safe for concurrent use, but the clients that
// they return are.
type Env struct {
	Globals
	Stdin  io.Reader
	Stdout *output
	Stderr io.Writer

	dirGiven   bool // --dir is on the command line
	tokenGiven bool // and so is --token-file
	logQueue   *logqueue.Queue
	printed    bool
	clients    []*client.Client
	location   *api.Location
	probes     map[string]context.CancelFunc // by outpost
	probing    sync.WaitGroup
	// roundTrips has a *roundTrip for each outpost.
	roundTrips sync.Map
	inDoubt    atomic.Bool // an attempt at a write got no answer
}

// Print gives a command's result: as JSON if that was asked for, or else by calling text.
func (env *Env) Print(result any, text func(w io.Writer)) error {
	env.printed = true
	if !env.JSON {
		text(env.Stdout)
		return env.Stdout.err
	}
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(result); err != nil {
		return err
	}
	_, err := io.WriteString(env.Stdout, words.PrintableLines(line.String()))
	return err
}

// Logger returns the logger for long-running commands, such as node. From then on, nothing waits for stderr to be read.
func (env *Env) Logger() (log *slog.Logger) {
	signal.Ignore(syscall.SIGPIPE) // or the first line after the reader has gone would end the process
	env.logQueue = logqueue.New(env.Stderr, func(lines int) { log.Warn("log lines were dropped, since stderr was not read", "lines", lines) })
	env.Stderr = env.logQueue
	if env.JSON {
		env.printed = true
		return slog.New(slog.NewJSONHandler(env.Stderr, nil))
	}
	return slog.New(slog.NewTextHandler(env.Stderr, nil))
}

// flushLog gives the last lines of the log a while to be read.
func (env *Env) flushLog() {
	if env.logQueue != nil {
		env.logQueue.Flush(2 * time.Second)
	}
}

// Lab opens the network in --dir.
func (env *Env) Lab() (*lab.Lab, error) {
	l, err := lab.Attach(env.Dir)
	if errors.Is(err, folder.ErrNoNetwork) {
		err = fmt.Errorf("%w; start one with `meridian up`, or name one with --dir, or with --api and --token-file", err)
	}
	return l, err
}

// adminLab opens the network for a command that needs its admin folder.
func (env *Env) adminLab() (*lab.Lab, error) {
	if env.Remote() {
		return nil, usagef("this works through the admin folder, not the API; use --dir")
	}
	if err := env.useFolderRights(); err != nil {
		return nil, err
	}
	return env.Lab()
}

// useFolderRights is for a command that no token can limit. It refuses --token-file, and drops
// a token that the environment names, which is usually meant for other commands.
func (env *Env) useFolderRights() error {
	if env.tokenGiven {
		return usagef("this acts with the rights of the folder in --dir, not a token's; leave out --token-file")
	}
	env.TokenFile = ""
	return nil
}

// stoppedAdvice is a line to add to a message if --dir holds a network that `up` could resume on this machine.
func (env *Env) stoppedAdvice() string {
	if env.Remote() {
		return ""
	}
	if l, err := lab.Attach(env.Dir); err != nil || l.Network.Emulator == nil || !l.ReplicasAt(l.Network.First())[0].Here() || l.Running() {
		return ""
	}
	return fmt.Sprintf("\nThe network in %s is stopped; `meridian up%s` resumes it", env.Dir, env.dirFlag())
}

// dirFlag is what to add to a suggested command so that it finds the same network.
func (env *Env) dirFlag() string {
	if env.Dir == defaultDir {
		return ""
	}
	return " --dir " + words.ShellQuote(env.Dir)
}
