package sheet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// afterAccounts makes a sheet whose heading and rows end as given, with " / " between them.
func afterAccounts(text string) string {
	separator := ","
	lines := strings.Split(text, " / ")
	for _, other := range []string{";", ", "} {
		if strings.Contains(lines[0], other) {
			separator = other
		}
	}
	file := strings.Join([]string{"reference", "from", "to", lines[0] + "\n"}, separator)
	for i, end := range lines[1:] {
		file += strings.Join([]string{fmt.Sprint("r", i), "mars:1", "mars:2", end + "\n"}, separator)
	}
	return file
}

func readWith(text string, o Options) ([]Payment, error) {
	payments, _, err := Payments(strings.NewReader(text), inEuros(), o)
	return payments, err
}

// freeColumns are in the sheets that test readings of a row. Their clerk has said to ignore them, so only a second reading stops such a sheet.
var freeColumns = []string{"note", "advance", "staff", "employer", "tax", "bonus", "gross", "hours"}

// expectTotalNeeded checks that a sheet is read with the total of its rows as they stand, and not with another or none.
func expectTotalNeeded(t *testing.T, text, why string, total entry.Amount) {
	t.Helper()
	for _, wrong := range []*entry.Amount{nil, new(total + 1)} {
		got, err := readWith(text, Options{Total: wrong, Ignore: freeColumns})
		if got != nil || !strings.Contains(fmt.Sprint(err), why) || wrong == nil && !strings.Contains(fmt.Sprint(err), "--total") {
			t.Errorf("%q: got %v, %v, want %q", text, got, err, why)
		}
	}
	asked := Options{AskTotal: func(error) *entry.Amount { return &total }, Ignore: freeColumns}
	for _, o := range []Options{{Total: &total, Ignore: freeColumns}, asked} {
		if got, err := readWith(text, o); err != nil || sum(got) != total {
			t.Errorf("%q with its total: got %v, %v", text, got, err)
		}
	}
}

func expectNoTotalNeeded(t *testing.T, text string, total entry.Amount) {
	t.Helper()
	if got, err := readWith(text, Options{Ignore: freeColumns}); err != nil || sum(got) != total {
		t.Errorf("%q: got %v, %v, want a total of %d", text, got, err, total)
	}
}

func sum(payments []Payment) (total entry.Amount) {
	for _, p := range payments {
		total += p.Amount
	}
	return total
}

func TestALastRowThatMayBeCutNeedsATotal(t *testing.T) {
	const first, amountLast = headings + "a,mars:1,mars:2,300.00,March\n", "reference,from,to,amount\na,mars:1,mars:2,300\n"
	semicolons := strings.NewReplacer(",", ";", "·", ",").Replace
	for text, total := range map[string]entry.Amount{
		first + "b,mars:1,mars:3,12": 312_00, amountLast + "b,mars:1,mars:3,13": 313_00, first + "b, mars:1, mars:3, 12.5": 312_50,
		semicolons(first + "b,mars:1,mars:3,1·25"): 301_25, first + "b,mars:1": 300_00,
		semicolons(headings + "a,mars:1,mars:2,300·00,\nb,mars:1,mars:3,12·00"): 312_00,
		first + "b,mars:1,mars:3,12.00":                                         312_00, semicolons(first + "b,mars:1,mars:3,1200·00"): 1500_00,
		semicolons(headings + "a,mars:1,mars:2,311·50,\nb,mars:1,mars:3,0·50"): 312_00,
	} {
		expectTotalNeeded(t, text, "cut short", total)
	}
	for _, text := range []string{
		first + "b,mars:1,mars:3,12\n", first + "b,mars:1,mars:3,12,March", amountLast + `b,mars:1,mars:3,"12"`,
		amountLast + "b,mars:1,mars:3,12\nTotal,,,312",
		headings + "Total,,,312.00,\na,mars:1,mars:2,300.00,\nb,mars:1,mars:3,12",
	} {
		expectNoTotalNeeded(t, text, 312_00)
	}
	// Only the rows above a subtotal are vouched for.
	expectTotalNeeded(t, first+"Subtotal,,,300.00,\nb,mars:1,mars:3,12", "cut short", 312_00)
	for _, text := range []string{"reference,amount,from,to\na,1.00,mars:1,mars:1", "from,to,amount,reference\nmars:1,mars:2,1.00,emp-00", "reference,from,to,amount,memo,payee_name\nb,mars:1,mars:3,1.00,Mar"} {
		if got, err := readWith(text, Options{Total: new(entry.Amount(1_00))}); !strings.Contains(fmt.Sprint(err), "add a line end") {
			t.Errorf("%q: a total settled a cut that it can't show: %v, %v", text, got, err)
		}
	}
}

func TestNoRefusalGivesTheSumAway(t *testing.T) {
	const rows = "reference,from,to,amount\na,mars:1,mars:2,1200\nb,mars:1,mars:3,13"
	for text, total := range map[string]*entry.Amount{rows: nil, rows + "\n": new(entry.Amount(2550_00)), rows + "\nTotal,,,2550\n": nil} {
		if _, err := readWith(text, Options{Total: total}); err == nil || strings.Contains(err.Error(), "1213") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

// Each row is its amount, and perhaps its memo, and then its reference.
func TestARowThatMayBeATotalNeedsATotal(t *testing.T) {
	for rows, doubted := range map[string]int{
		"100 / 200 / 310,,Total wages": 4, "100 / 200 / 300,,total-march": 4, "300,,Total\u00a0March / 100 / 200": 2, "55,,Total fuel / 7": 2,
		"100 / 200 / 300,Total for March": 4, "11 / 500,Subtotal / 200": 3, "100 / 200 / 310,Total wages": 4, "100 / 200 / 300,Wages total": 4, "200 / 300 / 500,営業部小計 / 12": 4,
		"200,Total pay / 300,Total pay / 500,Total for March": 4, "100 / 200 / 300,,Toplam": 4, "11 / 500,Sales total / 200 / 300": 3,

		"100 / 200 / 300": 0, "500,Total pay / 500,Total pay / 500,Total pay": 0, "11 / 500,Total due / 200 / 301": 0, "11 / 500,Total due / 500": 0,
		"100 / 200 / 300,综合计划": 0, "100 / 200 / 300,Total due / 9": 0, "5,Order total / 6,Order total / 7,Order total": 0,
		"7 / 100,水费 / 200,电费 / 300,三月合计 / 9": 0, "500,Summer bonus subtotaled / 200 / 300 / 500,Consumer": 0,
	} {
		text, total := headings, entry.Amount(0)
		for i, row := range strings.Split(rows, " / ") {
			cells := append(strings.Split(row, ","), "", "")
			text += fmt.Sprintf("%s,mars:1,mars:2,%s.00,%s\n", cmp.Or(cells[2], fmt.Sprint("r", i)), cells[0], cells[1])
			a, _ := ParseAmount(cells[0])
			total += a
		}
		if doubted == 0 {
			expectNoTotalNeeded(t, text, total)
		} else {
			expectTotalNeeded(t, text, fmt.Sprintf("row %d: %v", doubted, errMayBeTotal), total)
		}
	}
	for _, last := range []string{"Total March,,,#REF!,", ",,,#REF!,Total", "Total March,,,0.00,", "Total,mars:1,mars:2,310.00,"} {
		if got, err := readWith(headings+"a,mars:1,mars:2,310.00,\n"+last+"\n", Options{Total: new(entry.Amount(310_00))}); !strings.HasPrefix(fmt.Sprint(err), "row 3: ") {
			t.Errorf("%s: got %v, %v", last, got, err)
		}
	}
}

func TestARightRowThatLooksLikeASlipIsPaidWithItsTotal(t *testing.T) {
	for text, total := range map[string]entry.Amount{
		"invoice,amount,vat / 4711,734.24,146.85 / INV-12,496.13,99.23":            1230_37,
		"department,amount,cost_centre / Sales,1200,4100 / Sales,1950,":            3150_00,
		"department,amount,bonus / Sales,882.00,50.00 / Stores,722.00,none":        1604_00,
		"memo,amount,department,hours / Invoices 12,13,and 14,1310 / Rent,95,A,38": 108_00,
		"memo,amount,hours / 291.00,40":                                            40_00,
		"amount,memo / 40,12 boxes":                                                40_00,
	} {
		expectTotalNeeded(t, afterAccounts(text), "is ambiguous", total)
	}
}

func TestARowWithASecondReadingIsNotPaid(t *testing.T) {
	for _, text := range []string{
		"gross,amount,memo / 1,100.00,880.00 / 900.00,720.00,March",
		"gross,amount,memo / 1,100.00,880.00 / 1,200.00,960.00 / 912.35,729.88,",
		"gross,amount,memo / 1,100.00,880.00 / 1,200.00,960.00",
		"gross,amount,memo / 1,100.50,880.40 / 900,720.00,March",
		"gross,amount,advance / 1,100.00,880.00",
		"memo,amount,note / Deposit on 2,500.00,250.00 / Rent,720.00,urgent",
		"memo,amount,note / Deposit on 2,500.00,250 / Rent,720.00,",
		"memo,amount,note / Deposit on 2,500.00,250.00 / Deposit on 1,200.00,120.00 / Rent,720.00,",
		"gross,tax,amount,memo / 1,500.00,300.00,1200.00 / 912.35,182.47,729.88,March",
		"gross,tax,amount,memo / 912,35,182.47,729.88 / 803.12,160.62,642.50,March",
		`gross,note,tax,amount,memo / 1,500.00,"late",300.00,1200.00 / 912.35,"",182.47,729.88,March`,
		"employer,tax,amount,memo / Smith, John,300.00,1200.00 / Jones,182.47,729.88,",
		"employer,tax,amount,hours / Smith,John,300.00,1200.00 / Jones,182.47,729.88,38.25",
		"memo,amount,note / Invoices 12,13,1310 / Rent,95,",
		"memo,amount,advance / Invoices 12,13,1310 / Rent,95,2000 / Gas,20,",
		"memo,amount,advance / Invoices 12,13,1310 / Invoices 14,15,1200 / Week 12,20,",
		"memo,amount,advance / Flat,12,1310 / Rent,95,2000 / Gas,20,",
		"memo,amount,advance / Invoices 12,13,1310",
		"gross, amount, tax / 1,100.25, 880.15 / 900.35, 720.25, 180.10",
		"memo, amount, vat / Deposit on 2,500.00, 250.00 / Rent, 720.00, 18.00",
		"memo, amount, note / Invoices 12, 13, 1310 / Invoices 14, 15, 1200",
		"memo,amount,vat / Fee, 12.50,250.00 / Rent,720.00,18.00",
		"gross,tax,amount,memo / 1500.00,,300.00,1200.00 / 912.35,182.47,729.88,March",
		"memo,amount,note / Fee,12.50,1310.00 / Rent,720.00,urgent",
		"memo,amount,vat / Deposit on 2,500.00,  250.00 / Rent,      720.00,  18.00",
		"gross,amount,tax / 1,100.25,\t880.15 / 900.35,\t720.25,\t180.15",
		"gross,amount,tax / 1,100.25 ,880.15 / 900.35 ,720.25 ,180.15",
		"gross,amount,tax / 1,100.25,880.15 / 900.35, 720.25, 180.15",
		"memo,amount,vat / Fee,  12.50,250.00 / Rent,720.00,18.00",
		"invoice;amount;memo / 4711;4712;131,99 / 4710;250,45;Paper",
		"memo,amount,department,hours / Invoices 12, 13, and 14,1310.00",
		"memo,amount,hours / $291.00,40",
		"payee_name,memo,amount,hours / ,Invoices 12,13,1310",
		"invoice;amount;memo / 4711;4712;131 / 4710;250;Paper",
	} {
		if got, err := readWith(afterAccounts(text), Options{Ignore: freeColumns}); !strings.Contains(fmt.Sprint(err), "row 2: the amount is ambiguous") {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
}

func TestARowWithOneReadingNeedsNoTotal(t *testing.T) {
	for _, text := range []string{
		`gross,amount,memo / "1,100.00",880.00,`,
		`memo,amount,advance / "Deposit on 2",880.00,250.00`,
		`memo, amount, note / "Invoices 12", 880, 1310`,
		`gross,tax,amount,memo / "1100.00","220.00",880.00,12.50`,
		"gross,tax,amount,memo / 1100.00,220.00,880.00,March",
		"amount,gross,tax / 880.00,1100.00,220.00",
		"department,amount,memo / Sales,880,B/12",
		// Part of a name would fail the ledger's check of names.
		"payee_name,amount,cost_centre / Holder 2,880,4100",
		"department,name,amount,memo / Sales,Holder 2,880.00,2027.03",
	} {
		expectNoTotalNeeded(t, afterAccounts(text), 880_00)
	}
	expectNoTotalNeeded(t, strings.ReplaceAll(afterAccounts("gross,amount,tax / 1100,880,220"), ",", "\t"), 880_00)
}

// madeUpSheet gives the heading and rows of a payroll with random columns around its amount, and what each row is owed.
func madeUpSheet(random *rand.Rand) (heading []string, rows [][]string, owed []entry.Amount) {
	oneOf := func(from ...string) func() string { return func() string { return from[random.IntN(len(from))] } }
	step := []int{1, 1, 5, 100}[random.IntN(4)]
	write := func(cents int) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }
	cents := func(least, most int) int { return (least*100 + random.IntN((most-least)*100)) / step * step }
	sum := func(least, most int) func() string { return func() string { return write(cents(least, most)) } }
	sometimes := func(cell func() string) func() string { return func() string { return oneOf(cell(), "", "")() } }
	period := oneOf("March", "March 2027", "Week 12", "2027-03")()
	cells := map[string]func() string{
		"memo": []func() string{oneOf(period), oneOf("Rent", "Invoice 4711", "Fares", "4712")}[random.IntN(2)], "note": sometimes(oneOf("urgent", "by Friday")),
		"department": oneOf("Sales", "Stores"), "hours": oneOf("38", "40", "37.5"), "staff": func() string { return fmt.Sprint(1000 + random.IntN(900)) },
		"gross": sum(500, 3000), "tax": sum(50, 600), "advance": sometimes(sum(20, 200)), "amount": nil,
	}
	heading = []string{"memo", "note", "department", "hours", "staff", "gross", "tax", "advance"}
	random.Shuffle(len(heading), func(i, j int) { heading[i], heading[j] = heading[j], heading[i] })
	heading = heading[:2+random.IntN(3)]
	heading = slices.Insert(heading, 1+random.IntN(len(heading)-1), "amount")
	for range 3 + random.IntN(20) {
		amount := cents(300, 2500)
		cells["amount"] = oneOf(write(amount))
		var row []string
		for _, name := range heading {
			row = append(row, cells[name]())
		}
		rows, owed = append(rows, row), append(owed, entry.Amount(amount))
	}
	return heading, rows, owed
}

func madeUpText(heading []string, rows [][]string) string {
	text := strings.Join(heading, ",")
	for _, row := range rows {
		text += " / " + strings.Join(row, ",")
	}
	return afterAccounts(text)
}

// A slip puts a separator into a cell before the amount, and leaves the row's last cell out.
func TestMadeUpSheetsAreReadAndTheirSlipsAreNot(t *testing.T) {
	slips := map[string][]string{
		"memo": {"Deposit on 2,500.00", "Invoices 12, 13", "Rent, March", "Rent,March", "Fees 1.50,2.50", "Flat,12"}, "note": {"late, sorry", "see 1,200.00"},
		"department": {"Sales, North", "Sales,North"}, "gross": {"1,500.00", "2,912.35", "1,500", "912,35"}, "tax": {"1,100.00", "182,47"}, "hours": {"37,5"},
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		heading, rows, owed := madeUpSheet(random)
		var total entry.Amount
		for _, a := range owed {
			total += a
		}
		if got, err := readWith(madeUpText(heading, rows), Options{Total: &total, Ignore: freeColumns}); err != nil || sum(got) != total {
			t.Errorf("seed %d with no slip: %v", seed, err)
		}
		column := random.IntN(slices.Index(heading, "amount"))
		if s := slips[heading[column]]; s != nil {
			rows[0][column] = s[random.IntN(len(s))]
			rows[0] = rows[0][:len(heading)-1]
			for _, o := range []Options{{Ignore: freeColumns}, {Total: &total, Ignore: freeColumns}} {
				if got, err := readWith(madeUpText(heading, rows), o); err == nil && got[0].Amount != owed[0] {
					t.Errorf("seed %d paid %d for %d: %s", seed, got[0].Amount, owed[0], madeUpText(heading, rows))
				}
			}
		}
	}
}
