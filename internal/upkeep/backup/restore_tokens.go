package backup

import (
	"fmt"
	"path/filepath"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
)

// Tokens is what a restore has done about tokens.
type Tokens struct {
	// File has the new operator's token.
	File string `json:"token_file,omitempty"`
	// InAdmin says that File is in the admin folder.
	InAdmin bool `json:"-"`
	// Kept says that the copy's tokens go on working.
	Kept bool `json:"-"`
}

func adminBeside(adminDir string, r *folder.Replica) *folder.Admin {
	if admin := folder.AdminIn(adminDir, r.Network); admin != nil {
		return admin
	}
	return folder.AdminIn(filepath.Dir(r.Dir), r.Network)
}

// noteSigner says in the record of a restore's token how it will be signed, which decides the rotations that end it.
func noteSigner(adminDir string, r *folder.Replica, claims token.Claims, record *ledger.Token) error {
	admin := adminBeside(adminDir, r)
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
func replaceOperatorToken(adminDir string, r *folder.Replica, claims token.Claims) (t Tokens, err error) {
	admin := adminBeside(adminDir, r)
	if t.InAdmin = admin != nil; t.InAdmin {
		t.File, err = admin.TokenPath(r.Home), admin.ReplaceToken(claims)
	} else {
		t.File, err = r.WriteOperatorToken(claims)
	}
	if err != nil {
		return t, fmt.Errorf("%s is restored, but has no operator's token; start it, and run `meridian token revoke admin/%s.token` beside the admin folder: %w", r.Name(), r.Network.Name(r.Home), err)
	}
	return t, nil
}
