package cli

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"
)

// describeOutputs ends each command's help with what the command prints.
var describeOutputs = kong.PostBuild(func(k *kong.Kong) error {
	byPath := map[string]*kong.Node{}
	for _, command := range k.Model.Leaves(true) {
		byPath[command.Path()] = command
	}
	for opening, texts := range map[string]map[string]string{"With --json it prints": jsonFields, "": benchFigures} {
		for paths, text := range texts {
			for path := range strings.SplitSeq(paths, ", ") {
				command := byPath[path]
				if command == nil {
					return fmt.Errorf("there is help for %q, which is no command", path)
				}
				command.Detail = strings.TrimSpace(command.Detail + "\n\n" + strings.TrimSpace(opening+" "+text))
			}
		}
	}
	return nil
})

// jsonFields names the fields that a script is likely to need.
var jsonFields = map[string]string{
	"pay": `outcome (accepted, refused, unavailable or unknown), id, reason, replayed, final_position, key, from, to, amount_minor and release_at. --wait adds state.

For a sheet it prints the counts rows, new, replayed, refused and unsettled, sums such as new_minor, warnings[], and the first 1,000 problems[]. A stopped run has a reason.`,
	"hold place, hold capture, hold release": "the fields of 'pay', with held_minor, expires_at, and the hold that was ended.",
	"account deposit, account withdraw, account freeze, account unfreeze, account rename, account limit, account close": "the fields of 'pay', with account.",

	"account open": `the fields of 'pay', with account.

For a sheet it prints the counts of 'pay --file', with total_minor, refusals[] and resent. To have refused rows decided afresh, give a new --key.`,
	"payment": `outcome, reason, state, the entry's fields, estimates such as expected_spendable_at, cleared_at_payee, final_at_payee, planned_blackouts[] and silent[].

'payment cancel' prints outcome (cancelled, accepted, unknown or unavailable), id and keys_lost_until.`,
	"statement": `next_page and entries[], each with state and change_minor. A period adds opening_minor, closing_minor, period_final and each entry's balance_minor.

--all-accounts adds accounts[], and its entries have from_balance_minor, to_balance_minor and key.`,
	"status": `outposts[], each with final_position, held_back_by, alarms[], replicas[] and restorations[]. An outpost's unheard[] names the others that are late or silent there.

Links are in link_states[], planned_links[] and links[]. A link's catch_up_s is null if no end is known.`,
	"token issue": `id, outpost, role, account, expires_at and share. Without --out, the secret is in token or link.

For a sheet it prints tokens, file and key. That file is CSV with account, id, expires_at, and token or link. Repeating the command with its --key gives the same tokens, unless the outpost has been restored.`,

	"refund":       "the fields of 'pay', with refund_of.",
	"return":       "the fields of 'pay', with refund_of and return_reason.",
	"receipt keys": "file, keys[] and silent[].",
	"message":      "status and transactions[], each with status, code, id and reason, in place of the XML.",
	"request list": "requests[], each with request_state, and count.",

	"request send, request pay, request decline": "the fields of 'pay', with requested_minor and expires_at, or with the request that was answered.",

	"hold list":    "holds[] and count.",
	"balance":      "final_minor, pending_in_minor and pending_out_minor. The account's home adds available_minor, held_minor, dated_in_minor, cleared_ahead_minor and frozen. --as-of adds period_final.",
	"account list": "accounts[], count and total_minor.",
	"history":      "entries[], last_position and final_position. Some entries have extra, which the history's hash covers too.",
	"settlement":   "flows[], first_position, last_position and final.",
	"verify":       "verified, complete, outposts[], findings[], unfinished[], restores[], checkpoint, checkpoint_compared, and counts such as receipts_final.",

	"demo":             "its figures, as a benchmark does.",
	"up":               "dir, network, resumed, console and outposts[], each with api and token_file.",
	"init":             "network, admin, replicas[], receivers[], opening_accounts and opening_total_minor.",
	"token list":       "tokens[]. If an outpost doesn't answer, it adds error and exits with 3.",
	"token revoke":     "id, revoked, earlier[], restored and renewed.",
	"conjunction plan": "outpost, id, start, end, promise_at, until and promised.",
	"conjunction list": "plans[] and not_asked[].",
	"contacts show":    "start, end, favor, longest_promise, links[], unconfirmed[] and contacts[].",
	"contacts load":    "start, end, favor, longest_promise, links[], unconfirmed[], notes[] and drops[].",
	"credit show":      "outposts[], each with credit.",
	"lead show":        "outposts[], each with lead_s and final_after_s.",
	"replica replace":  "replica, api, dir, moved, old_data, to_compare[] and started.",
	"backup create":    "backup, outpost, made_at, index, replica, written_bytes, no_majority and same_disk.",
	"backup verify":    "backup, outpost, made_at, index and replica.",
	"backup restore":   "backup, outpost, made_at, index, replica, other_copies[], old_data and token_file.",
	"backup compare":   "entries[], shared, missing and lost_revocations[]. A payment counts as may_be_paid if a later entry with its fields came back without its key.",
	"keys rotate":      "generation, oldest_tokens, waiting_for[], missed[], replayed and client_ca.",
	"keys export":      "dir, and new_ca if clients need that file.",
	"certs renew":      "expires_at and certificates[]. unchecked[] names the outposts that could not be asked about restores.",
	"outpost list":     "sponsor and outposts[], each with outpost, membership, next_step and waiting_for[].",

	"receipt get, receipt checkpoint, receipt verify": "jws, and its claims in receipt or checkpoint.",
	"outpost add, outpost retire, outpost move":       "outpost, membership, next_step, waiting_for[], and any folders[] that it wrote. A move adds restore and keys.",
	"replica add, replica remove":                     "replica, api, dir, network_file and done, which is false until a new replica has been started. An addition adds any old_data and to_compare[].",
}
