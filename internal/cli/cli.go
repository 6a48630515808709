// Package cli is the meridian program's commands, one to a file. Each prints text for people, or JSON
// with --json. A command whose result could not be written never exits with success.
//
// A command is a struct of flags, listed in commands, with the method
//
//	Run(ctx context.Context, env *Env) error
//
// and optionally Help() string for its examples. It does all input and output
// through env, and the error that it returns decides the exit code.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/upkeep/operator"
)

type commands struct {
	Globals

	Demo demoCommand `cmd:"" group:"network" help:"Settle payments through a blackout and a crash, and verify them."`
	Up   upCommand   `cmd:"" group:"network" help:"Start or resume an emulated network on this machine."`
	Down downCommand `cmd:"" group:"network" help:"Stop it."`

	Status statusCommand `cmd:"" group:"network" help:"Show leaders, finality, links and alarms."`
	Fault  faultCommand  `cmd:"" group:"network" help:"Switch a fault on or off in an emulated network."`
	Bench  benchCommand  `cmd:"" group:"network" help:"Measure a scenario on an emulated network, and check the run."`

	Pay       payCommand       `cmd:"" group:"money" help:"Make a payment, or all those in a spreadsheet."`
	Payment   paymentCommand   `cmd:"" group:"money" help:"Show how far a payment has come, or cancel its key."`
	Receipt   receiptCommand   `cmd:"" group:"money" help:"Get a signed receipt for a payment, or check one."`
	Hold      holdCommand      `cmd:"" group:"money" help:"Reserve money, and then pay or free it."`
	Refund    refundCommand    `cmd:"" group:"money" help:"Pay back some or all of a payment."`
	Request   requestCommand   `cmd:"" group:"money" help:"Ask for money, and pay or decline such requests."`
	Return    returnCommand    `cmd:"" group:"money" help:"Send a credit back to its payer, as the payee's bank."`
	Message   messageCommand   `cmd:"" group:"money" help:"Send a pacs.008 or a pacs.004, and print its pacs.002."`
	Balance   balanceCommand   `cmd:"" group:"money" help:"Show an account's balance, now or in the past."`
	Statement statementCommand `cmd:"" group:"money" help:"List or follow an account's entries."`
	Account   accountCommand   `cmd:"" group:"money" help:"Open, fund, freeze, rename, limit and close accounts."`

	History    historyCommand    `cmd:"" group:"audit" help:"Export or follow the final history."`
	Settlement settlementCommand `cmd:"" group:"audit" help:"Sum what each outpost or bank paid each other one."`
	Day        dayCommand        `cmd:"" group:"audit" help:"Close an outpost's day, even in a blackout, or list its days."`
	Audit      auditCommand      `cmd:"" group:"audit" help:"Export who has changed what at an outpost."`
	Verify     verifyCommand     `cmd:"" group:"audit" help:"Replay every outpost's history, and check it."`

	Init initCommand `cmd:"" group:"machines" help:"Write a folder for each replica of a new network."`

	Node     nodeCommand     `cmd:"" group:"machines" help:"Run one replica from its folder."`
	Receiver receiverCommand `cmd:"" group:"machines" help:"Copy an outpost's incoming datagrams to its replicas."`
	Emulator emulatorCommand `cmd:"" group:"machines" help:"Run the link emulator from its folder."`

	Token       tokenCommand       `cmd:"" group:"upkeep" help:"Issue, list and revoke tokens."`
	Approval    approvalCommand    `cmd:"" group:"upkeep" help:"Require a second operator, and approve requests."`
	Conjunction conjunctionCommand `cmd:"" group:"upkeep" help:"Plan for an outpost's blackout, so that the others need not wait."`
	Contacts    contactsCommand    `cmd:"" group:"upkeep" help:"Load or show the plan of when links are booked."`
	Currency    currencyCommand    `cmd:"" group:"upkeep" help:"Show the network's currency, or name it once."`
	Credit      creditCommand      `cmd:"" group:"upkeep" help:"Show or set when money from other outposts can be spent."`
	Lead        leadCommand        `cmd:"" group:"upkeep" help:"Show or set how far ahead of its clock an outpost stamps."`

	Replica replicaCommand `cmd:"" group:"upkeep" help:"Add, remove, replace, vouch for and restart replicas, or have some take over."`
	Backup  backupCommand  `cmd:"" group:"upkeep" help:"Back an outpost up, and restore it."`
	Vault   vaultCommand   `cmd:"" group:"upkeep" help:"Make an outpost's vault."`
	Certs   certsCommand   `cmd:"" group:"upkeep" help:"Renew certificates."`
	Outpost outpostCommand `cmd:"" group:"upkeep" help:"Add an outpost, retire one, or restore a destroyed one at another site."`
	Keys    keysCommand    `cmd:"" group:"upkeep" help:"Change an outpost's keys, or give it an admin folder of its own."`
	Clock   clockCommand   `cmd:"" group:"upkeep" help:"Clear a clock alarm."`
	Version versionCommand `cmd:"" group:"upkeep" help:"Print this program's version, and the commit that it was built from."`

	Keeper keeperCommand `cmd:"" hidden:""`
}

var groups = []kong.Group{
	{Key: "network", Title: "Run and test a network:"},
	{Key: "sheet", Title: "For a spreadsheet:"},
	{Key: "money", Title: "Pay and read:"},
	{Key: "audit", Title: "Account and audit:"},
	{Key: "machines", Title: "Run on separate machines:"},
	{Key: "upkeep", Title: "Upkeep:"},
}

// The exit codes.
const (
	exitDone      = 0
	exitFailed    = 1 // refused or failed
	exitUsage     = 2
	exitUnsettled = 3 // unavailable or unknown
)

// exitError is an error with an exit code of its own. With no err, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return fmt.Sprint(e.err) }
func (e *exitError) Unwrap() error { return e.err }

// usagef is an error in how a command was written.
func usagef(format string, args ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, args...)}
}

// Main runs the program and returns its exit code. A first Ctrl-C or SIGTERM asks the command to
// finish, and a second one ends it.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	// A write to a closed pipe then fails like any other, where it would end the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and gives its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	if len(args) == 0 {
		Run(ctx, []string{"--help"}, stdin, stderr, stderr)
		return exitUsage
	}
	switch args[0] {
	case "help":
		args = append(args[1:len(args):len(args)], "--help")
	case "--version":
		args = append([]string{"version"}, args[1:]...)
	}
	var all commands
	helped, out := false, &output{to: stdout}
	parser := kong.Must(&all,
		kong.Name("meridian"), kong.Description("A payment ledger for outposts that are light minutes apart."),
		kong.Writers(out, stderr), kong.Exit(func(int) { helped = true }),
		kong.ExplicitGroups(groups), kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.NamedMapper("text", kong.MapperFunc(freeText)), describeOutputs,
	)
	parsed, err := parser.Parse(shieldFaultValue(args))
	env := &Env{Globals: all.Globals, Stdin: stdin, Stdout: out, Stderr: stderr, probes: map[string]context.CancelFunc{}}
	if helped || out.err != nil {
		return env.finish(nil)
	}
	if err != nil {
		env.JSON = slices.Contains(args, "--json") // the parser may have stopped before it
		return env.finish(usagef("%w\nSee `%s --help`.", err, commandPath(err)))
	}
	if err := checkPaths(parsed); err != nil {
		return env.finish(err)
	}
	env.dirGiven, env.tokenGiven = onCommandLine(parsed, "dir"), onCommandLine(parsed, "token-file")
	ctx, cancel := withTimeout(ctx, parsed)
	defer cancel()
	parsed.BindTo(ctx, (*context.Context)(nil))
	defer env.flushLog()
	err = parsed.Run(env)
	env.close()
	return env.finish(err)
}

func onCommandLine(parsed *kong.Context, flag string) bool {
	return slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == flag })
}

// checkPaths refuses an empty name of a file or folder. It is most likely an unset shell variable, and would pass for no flag at all.
func checkPaths(parsed *kong.Context) error {
	for _, p := range parsed.Path {
		if f := p.Flag; f != nil && (f.PlaceHolder == "FILE" || f.PlaceHolder == "DIR") {
			if value := reflect.Indirect(f.Target); value.Kind() == reflect.String && value.String() == "" {
				return usagef("--%s needs the name of a file or folder, and is empty", f.Name)
			}
		}
	}
	return nil
}

// commandPath is the part of the command's name that was parsed successfully.
func commandPath(err error) string {
	if bad, ok := errors.AsType[*kong.ParseError](err); ok && bad.Context != nil && bad.Context.Selected() != nil {
		return "meridian " + bad.Context.Selected().Path()
	}
	return "meridian"
}

func (env *Env) finish(err error) int {
	if err = cmp.Or(err, env.Stdout.err); err == nil {
		return exitDone
	}
	code := exitFailed
	upkeep, ofUpkeep := errors.AsType[*operator.Error](err)
	switch exit, own := errors.AsType[*exitError](err); {
	case own:
		if code = exit.code; exit.err == nil {
			return code
		}
	case ofUpkeep && !upkeep.Unsettled:
		code = exitUsage
	case ofUpkeep, unanswered(err):
		code = exitUnsettled
	case badValue(client.Reason(err)):
		code = exitUsage
	case errors.Is(env.Stdout.err, syscall.EPIPE) && errors.Is(err, env.Stdout.err):
		return code // the reader has had enough, as `head` does
	case errors.Is(err, context.Canceled):
		err = fmt.Errorf("interrupted before it had finished: %w", err)
	}
	if code == exitUnsettled {
		err = fmt.Errorf("%w%s", err, env.stoppedAdvice())
	}
	fmt.Fprintf(env.Stderr, "meridian: %s\n", words.PrintableLines(err.Error()))
	// A script that asked for JSON gets its one object, whatever happened.
	if env.JSON && !env.printed {
		answer, _ := errors.AsType[*client.Error](err)
		answer = cmp.Or(answer, new(client.Error))
		_ = env.Print(failure{err.Error(), answer.Reason, answer.KeyMayBeLost, newApprovalReport(answer.Approval)}, nil) // there is nowhere left to report to
	}
	return code
}

func unanswered(err error) bool {
	return err != nil && (client.Unsettled(err) || errors.Is(err, context.DeadlineExceeded))
}

// badValue reports whether a refusal's reason means that a value is invalid whatever the state of the ledger.
func badValue(reason string) bool {
	return reason == api.ReasonMalformed || reason == api.ReasonTooLarge || reason == ledger.InvalidKey.String()
}

type failure struct {
	Error  string `json:"error"`
	Reason string `json:"reason,omitempty"`
	// KeyMayBeLost can come with not_found.
	KeyMayBeLost bool `json:"key_may_be_lost,omitempty"`
	// Approval comes with approval_needed.
	Approval *approvalReport `json:"approval,omitempty"`
}
