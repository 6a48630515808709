package payrun

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/sheet"
)

// The previous release sent the apostrophe before a long number. It is no edit that this one doesn't.
func TestADroppedApostropheIsNoEditOfARefusedRow(t *testing.T) {
	const marked = "'2027011500004124"
	for atomic, refused := range map[bool]string{false: "frozen", true: "batch_refused"} {
		t.Run(fmt.Sprint("atomic=", atomic), func(t *testing.T) {
			plain := newDesk(t)
			plain.atomic = atomic
			for i, cells := range []string{marked + ",,,", ",," + marked + ",", ",,," + marked} {
				run, row, d := fmt.Sprint("run-", i), fmt.Sprintf("r,a:1,a:2,%d.00,%s", i+1, cells), plain.detailed()
				released := *d
				released.edit = func(p *sheet.Payment) {
					switch strings.Index(cells, marked) {
					case 0:
						p.Memo = marked
					case 2:
						p.Details.EndToEndID = marked
					default:
						p.Details.Remittance = marked
					}
				}
				plain.freeze(true)
				released.expect("frozen", run, row)
				plain.freeze(false)
				d.expect(refused, run, row)
				d.retry = true
				d.expect("new", run, row)
			}
		})
	}
}
