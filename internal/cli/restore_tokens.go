package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
)

// restoredTokens is what a restore has done about tokens.
type restoredTokens struct {
	// File has the new operator's token.
	File          string `json:"token_file,omitempty"`
	inAdmin, kept bool
}

func adminBeside(env *Env, r *folder.Replica) *folder.Admin {
	if admin := env.adminOf(r.Network); admin != nil {
		return admin
	}
	return adminIn(filepath.Dir(r.Dir), r.Network)
}

// noteSigner says in the record of a restore's token how it will be signed, which decides the rotations that end it.
func noteSigner(env *Env, r *folder.Replica, claims token.Claims, record *ledger.Token) error {
	admin := adminBeside(env, r)
	if admin == nil {
		record.Generation = r.SigningGeneration()
		return nil
	}
	text, err := admin.IssueToken(claims)
	if err != nil {
		return err
	}
	signed, err := token.Peek(r.Network, text)
	if err == nil {
		record.Generation, record.ByAdmin = signed.Generation, signed.ByAdmin
	}
	return err
}

// replaceOperatorToken signs the token of a restore, which ends the admin folder's earlier ones. It goes
// to the admin folder if that is on this machine, and otherwise to the replica's folder.
func replaceOperatorToken(env *Env, r *folder.Replica, claims token.Claims) (t restoredTokens, err error) {
	admin := adminBeside(env, r)
	if t.inAdmin = admin != nil; t.inAdmin {
		t.File, err = admin.TokenPath(r.Home), admin.ReplaceToken(claims)
	} else {
		t.File, err = r.WriteOperatorToken(claims)
	}
	if err != nil {
		return t, fmt.Errorf("%s is restored, but has no operator's token; start it, and run `meridian token revoke admin/%s.token` beside the admin folder: %w", r.Name(), r.Network.Name(r.Home), err)
	}
	return t, nil
}

func (t restoredTokens) write(w io.Writer, outpost string) {
	if t.kept {
		fmt.Fprintln(w, "Tokens issued after the backup are ended, and so are the admin folder's and those of lost accounts. Replace them with `meridian token issue`.")
		fmt.Fprintln(w, "If another outpost has heard of a revocation that neither the backup nor --revoke has, all the rest are ended as the restore ends.")
	} else {
		fmt.Fprintf(w, "Every token of %s is ended, the admin folder's too. Replace them with `meridian token issue`.\n", outpost)
	}
	fmt.Fprintln(w, "Each bank needs a token with --deposit-limit before it can deposit, and with --unused-accounts before it gets automatic numbers.")
	fmt.Fprintf(w, "A new operator's token is in %s.\n", t.File)
	if !t.inAdmin {
		fmt.Fprintf(w, "Move it to the admin folder, in place of its %s.\n", filepath.Base(t.File))
	}
}
