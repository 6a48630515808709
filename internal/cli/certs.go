package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"meridian.example/meridian/internal/replica/folder"
)

type certsCommand struct {
	Renew renewCommand `cmd:"" help:"Make new certificates and operators' tokens."`
}

type renewCommand struct{}

func (*renewCommand) Help() string {
	return `Writes a new tls.pem into each process's folder beside the admin folder, and a new operator's token for each outpost into the admin folder. For a process on another machine, copy its tls.pem over the one there. It takes effect at the next handshake, with no restart. Old certificates and tokens stay good until they expire, so this ends no leak: 'meridian token revoke' does.

Example:

	meridian certs renew --dir folders/admin`
}

type renewed struct {
	Name string `json:"name"`
	File string `json:"file"`
	// InUse says that a process on this machine runs from the folder, so nothing needs copying.
	InUse bool `json:"in_use"`
}

func (*renewCommand) Run(env *Env) error {
	l, err := env.adminLab()
	if err != nil {
		return err
	}
	result := struct {
		Expires      time.Time `json:"expires_at"`
		Certificates []renewed `json:"certificates"`
	}{Expires: time.Now().Add(folder.CertificateLife).UTC().Truncate(time.Second)}
	renew := func(name, dir string, write func() error) error {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		result.Certificates = append(result.Certificates, renewed{name, filepath.Join(dir, folder.CertFile), folder.Holder(dir) != 0})
		return write()
	}
	for _, r := range l.Replicas() {
		dir := folder.ReplicaDir(l.Dir(), l.Network, r.Home, r.Slot)
		if err := renew(r.Name, dir, func() error { return l.Admin.RenewCertificate(dir, r.Home, r.Slot) }); err != nil {
			return err
		}
	}
	if dir := folder.EmulatorDir(l.Dir()); l.Network.Emulator != nil {
		if err := renew("emulator", dir, func() error { return l.Admin.WriteEmulator(dir) }); err != nil {
			return err
		}
	}
	if err := l.Admin.RenewTokens(); err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Renewed the certificates and the operators' tokens, until %s.\n", result.Expires.Format(time.DateOnly))
		fmt.Fprintln(w, "The old tokens stay good until they expire. `meridian token list` shows them, and `meridian token revoke` ends them.")
		rows := newTable(w)
		defer rows.Flush()
		for _, c := range result.Certificates {
			next := "copy it to that process's folder, if it runs elsewhere"
			if c.InUse {
				next = "in use"
			}
			fmt.Fprintf(rows, "  %s\t%s\t%s\n", c.Name, c.File, next)
		}
	})
}
