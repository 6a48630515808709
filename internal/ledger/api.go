package ledger

import "meridian.example/meridian/internal/ledger/tokens"

// TokenID names a token.
type TokenID = tokens.ID

// Token is what the ledger remembers of a token that was issued or revoked.
type Token = tokens.Token
