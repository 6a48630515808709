package cli

import (
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/export"
)

// detailsFlags give a payment its details.
type detailsFlags struct {
	UETR       string `name:"uetr" placeholder:"UUID" help:"The payment's UETR, a UUID of version 4. Like the next two, it goes only to the payee's outpost."`
	EndToEndID string `name:"end-to-end-id" type:"text" placeholder:"ID" help:"Your reference for the payee, such as an invoice number: up to 35 characters."`
	Remittance string `type:"text" placeholder:"TEXT" help:"Up to 140 characters for the payee."`
}

func (f detailsFlags) checkDetails() error {
	if _, err := entry.ParseUETR(f.UETR); err != nil {
		return usagef("--uetr: %w", err)
	}
	if err := (&entry.Details{EndToEndID: f.EndToEndID}).Check(); err != nil {
		return usagef("--end-to-end-id: %w", err)
	}
	if err := (&entry.Details{Remittance: f.Remittance}).Check(); err != nil {
		return usagef("--remittance: %w", err)
	}
	return nil
}

// addTo gives the payment with the flags' details.
func (f detailsFlags) addTo(p *api.Payment) *api.Payment {
	p.Uetr, p.EndToEndId, p.Remittance = f.UETR, f.EndToEndID, f.Remittance
	return p
}

// sent is the details as a receipt has them.
func (f detailsFlags) sent() export.Details {
	return export.Details{UETR: strings.ToLower(f.UETR), EndToEndID: f.EndToEndID, Remittance: f.Remittance}
}

var missingDetails = map[string]string{
	api.DetailsPending:   "on their way from the payer's outpost",
	api.DetailsLost:      "lost",
	api.DetailsElsewhere: "kept only at the payer's and the payee's outposts",
}

// writeDetails adds lines to a table of names and values.
func writeDetails(rows io.Writer, d export.Details) {
	for _, row := range [][2]string{{"Details", missingDetails[d.State]}, {"End-to-end id", d.EndToEndID}, {"Remittance", d.Remittance}, {"UETR", d.UETR}} {
		if row[1] != "" {
			fmt.Fprintf(rows, "%s\t%s\n", row[0], words.Printable(row[1]))
		}
	}
}

// memoColumn is a table's last cell: the memo, and then any details.
func memoColumn(memo string, d export.Details) string {
	text := words.Printable(memo)
	if missingDetails[d.State] != "" {
		text += " (details " + d.State + ")"
	}
	for _, part := range [][2]string{{"id", d.EndToEndID}, {"text", d.Remittance}, {"UETR", d.UETR}} {
		if part[1] != "" {
			text += " (" + part[0] + " " + words.Printable(part[1]) + ")"
		}
	}
	if memo == "" {
		return strings.TrimPrefix(text, " ")
	}
	return text
}
