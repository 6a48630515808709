package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	signed "meridian.example/meridian/api/receipt"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

type receiptCommand struct {
	Get        getReceiptCommand    `cmd:"" help:"Have an outpost sign a receipt for a payment."`
	Checkpoint checkpointCommand    `cmd:"" help:"Have an outpost sign a position of the final history, with its hash."`
	Keys       receiptKeysCommand   `cmd:"" help:"Write the network's public keys to a file, or bring that file up to date."`
	Verify     verifyReceiptCommand `cmd:"" help:"Check a signed receipt or checkpoint, with no network and no token."`
}

type signingFlags struct {
	At  string `placeholder:"OUTPOST" help:"The outpost that signs. By default it is the token's, or else the payer's."`
	Out string `placeholder:"FILE" help:"Write it to this file, in place of printing it. Only an earlier receipt or checkpoint is overwritten."`
	timeoutFlag
}

// signedReport is what a receipt or a checkpoint says. A checkpoint has none of a payment's fields.
type signedReport struct {
	Receipt    *signed.Receipt    `json:"receipt,omitempty"`
	Checkpoint *signed.Checkpoint `json:"checkpoint,omitempty"`
	JWS        string             `json:"jws"`
	File       string             `json:"file,omitempty"`
	// Verified is set by `receipt verify`, which fails otherwise.
	Verified bool `json:"verified,omitempty"`
	// PositionInDoubt says that a restore has followed, which may have changed the position and the hash.
	PositionInDoubt bool `json:"position_in_doubt,omitempty"`
}

func newSignedReport(jws string) (*signedReport, error) {
	switch r, err := signed.Peek(jws); {
	case err != nil:
		return nil, err
	case r.ID == "":
		return &signedReport{Checkpoint: &r.Checkpoint, JWS: jws}, nil
	default:
		return &signedReport{Receipt: r, JWS: jws}, nil
	}
}

func (f *signingFlags) give(env *Env, jws string) error {
	r, err := newSignedReport(jws)
	if err != nil {
		return err
	}
	if r.File = f.Out; f.Out == "" {
		return env.Print(r, func(w io.Writer) { fmt.Fprintln(w, jws) })
	}
	if old, err := readSmall(f.Out); err == nil && old != "" {
		if _, err := signed.Peek(old); err != nil {
			return fmt.Errorf("%s holds something else than one receipt or checkpoint, so it was left as it is", f.Out)
		}
	} else if err != nil && !os.IsNotExist(err) {
		return err
	}
	if err := folder.WriteFile(f.Out, fmt.Appendln(nil, jws)); err != nil {
		return err
	}
	return env.Print(r, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s. ", f.Out)
		r.write(w)
	})
}

// maxSmallFile has room for the keys of 20,000 rotations.
const maxSmallFile = 16 << 20

// readSmall gives the text of a receipt or of the keys, without the space around it.
func readSmall(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(words.NewTextReader(file), maxSmallFile+1))
	if len(text) > maxSmallFile {
		return "", fmt.Errorf("%s has over %d MiB, so it is neither a receipt nor a file of keys", path, maxSmallFile>>20)
	}
	return strings.TrimSpace(string(text)), err
}

func (s *signedReport) write(w io.Writer) {
	if c := s.Checkpoint; c != nil {
		fmt.Fprintf(w, "%s signed on %s that the final history has this checkpoint:\n\n%d:%s\n", c.Outpost, words.Time(c.SignedAt), c.Position, words.Printable(c.Hash))
		return
	}
	r := s.Receipt
	fmt.Fprintf(w, "%s signed on %s that %s is %s.\n\n", r.Outpost, words.Time(r.SignedAt), words.Printable(r.ID), words.Printable(r.State))
	rows := newTable(w)
	for _, row := range [][2]string{
		{"Amount", strings.TrimSpace(words.Amount(r.AmountMinor) + " " + r.Currency)}, {"From", r.From}, {"To", r.To}, {"Memo", r.Memo},
		{"Reference", r.EndToEndID}, {"Message", r.Remittance}, {"UETR", r.UETR}, {"Refund of", r.RefundOf}, {"Returned as", r.ReturnReason},
		{"Accepted", acceptedText(r.AcceptedAt, r.DateInDoubt)},
	} {
		if row[1] != "" {
			fmt.Fprintf(rows, "%s\t%s\n", row[0], words.Printable(row[1]))
		}
	}
	if r.Position > 0 {
		fmt.Fprintf(rows, "Position\t%d\nHash\t%s\n", r.Position, words.Printable(r.Hash))
	}
	if rows.Flush(); !r.ReleaseAt.IsZero() {
		fmt.Fprintf(w, "\nIt is a dated payment: the payee can't spend it before %s.\n", spendableText(r.ReleaseAt))
	}
}

type getReceiptCommand struct {
	ID   string `arg:"" help:"The payment's id, such as earth-1-21001."`
	Wait string `placeholder:"STATE" help:"Wait until the outpost can sign it as accepted or final."`
	signingFlags
}

func (*getReceiptCommand) Help() string {
	return `The payer's and the payee's tokens can each get one at their own outpost. It says that the payment is accepted, or that it is final, with its position and the history's hash there.

An outpost signs only once its vault or another outpost has the payment too, which usually takes a second. Until then the command exits with 3.

Examples:

	meridian receipt get earth-1-21001 --out rent.jws
	meridian receipt get earth-1-21001 --token-file shop.token --wait final --out rent.jws`
}

func (c *getReceiptCommand) Run(ctx context.Context, env *Env) error {
	if c.Wait != "" && c.Wait != api.StateAccepted && c.Wait != api.StateFinal {
		return usagef("--wait is accepted or final")
	}
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	id, err := n.ParseID(c.ID)
	if err != nil {
		return usagef("%w", err)
	}
	outpost, at, err := env.ask(ctx, c.At, n.Name(id.Stream))
	if err != nil {
		return err
	}
	for {
		r, err := outpost.GetReceipt(ctx, &api.GetReceiptRequest{Id: c.ID})
		if err == nil && (c.Wait != api.StateFinal || r.State == api.StateFinal) {
			return c.give(env, r.Jws)
		}
		onItsWay := client.Reason(err) == api.ReasonNotFound && at != n.Name(id.Stream)
		if c.Wait == "" || err != nil && !onItsWay && !client.Unsettled(err) && client.Reason(err) != api.ReasonOneCopy {
			return unsettledIfOneCopy(err)
		}
		if err == nil { // this is woken by the change, and spares the outpost a signature at every look
			_, _ = outpost.GetPayment(ctx, &api.GetPaymentRequest{Id: c.ID, Unreleased: true, WaitFor: api.StateFinal, Wait: durationpb.New(api.MaxWait)})
		}
		if !rpc.Pause(ctx, lookEvery) {
			return &exitError{exitUnsettled, fmt.Errorf("gave up waiting for %s to sign %s as %s", at, c.ID, c.Wait)}
		}
	}
}

func unsettledIfOneCopy(err error) error {
	if client.Reason(err) == api.ReasonOneCopy {
		return &exitError{exitUnsettled, err}
	}
	return err
}

type checkpointCommand struct{ signingFlags }

func (*checkpointCommand) Help() string {
	return `Any token can get one, since it shows no payment. Keep it outside the network. If the history up to that position is ever changed, it proves what the outpost had said.

Examples:

	meridian receipt checkpoint --at mars --out january.jws
	meridian verify --checkpoint january.jws --keys keys.json`
}

func (c *checkpointCommand) Run(ctx context.Context, env *Env) error {
	outpost, _, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	checkpoint, err := outpost.GetCheckpoint(ctx, &api.GetCheckpointRequest{})
	if err != nil {
		return unsettledIfOneCopy(err)
	}
	return c.give(env, checkpoint.Jws)
}

type verifyReceiptCommand struct {
	File   string `arg:"" help:"A receipt or a checkpoint."`
	Keys   string `required:"" placeholder:"FILE" help:"What 'receipt keys' wrote. Get it yourself, and not from whoever shows you the receipt."`
	Signer string `placeholder:"OUTPOST" help:"Also accept a receipt that this outpost has signed, though it is neither party's home. That is for the payments of an outpost that has retired."`
}

func (*verifyReceiptCommand) Help() string {
	return `It exits with 0 only if the payer's or the payee's outpost has signed it, with a key that may vouch for it, and no restore in the keys has dropped the payment. Any outpost may sign a checkpoint. Compare the accounts and the amount yourself, and accept each id once.

Example:

	meridian receipt verify rent.jws --keys keys.json`
}

func (c *verifyReceiptCommand) Run(env *Env) error {
	keys, err := readKeys(c.Keys)
	if err != nil {
		return err
	}
	jws, err := readSmall(c.File)
	if err != nil {
		return err
	}
	r, err := newSignedReport(jws)
	if err == nil && r.Receipt != nil {
		_, err = keys.Receipt(jws, c.Signer)
		r.PositionInDoubt = keys.MayHaveMoved(&r.Receipt.Checkpoint)
	} else if err == nil {
		_, err = keys.Checkpoint(jws)
		r.PositionInDoubt = keys.MayHaveMoved(r.Checkpoint)
	}
	if errors.Is(err, signed.ErrStranger) {
		return fmt.Errorf("%s is not verified: %w; if you trust that outpost to speak for them, name it with --signer", c.File, err)
	} else if err != nil {
		return fmt.Errorf("%s is not verified: %w", c.File, err)
	}
	r.Verified = true
	return env.Print(r, func(w io.Writer) {
		fmt.Fprint(w, "Verified. ")
		if r.write(w); r.PositionInDoubt {
			fmt.Fprintln(w, "\nA restore has followed, and may have changed this position and hash. `meridian verify --checkpoint` compares them with the history.")
		}
	})
}
