package sheet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// columnsAfterAccounts reads a sheet whose heading and rows end as given, with " / " between them.
func columnsAfterAccounts(text string) ([]Payment, error) {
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
	return read(file)
}

func TestARowWithASecondReadingIsRefused(t *testing.T) {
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
		"invoice;amount;memo / 4711;4712;131 / 4710;250;Paper",
	} {
		if got, err := columnsAfterAccounts(text); !strings.Contains(fmt.Sprint(err), "row 2: the amount is ambiguous") {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
	for _, text := range []string{
		`gross,amount,memo / "1,100.00",880.00, / 900.00,720.00,March`,
		`memo,amount,advance / "Deposit on 2",880.00,250.00 / Rent,720.00,`,
		"memo,amount,advance / March 2027,880.00,50.00 / Rent,720.00,",
		"memo,amount,advance / Week 12,880.00,50.00 / Week 12,720.00,",
		"hours,amount,advance / 38,880.00,50.00 / 37.5,720.00, / 40,910.25,",
		`memo,hours,amount,advance / "Week 12, north",38,880.00,50.00 / Week 12,40,720.00,`,
		"payee_name,amount,cost_centre / Holder 2,880,4100 / Holder 3,1950,4100 / Holder 4,1310,4200",
		"payee_name,amount,memo / Holder 2,880,10234 / Holder 3,950.25,10235",
		"gross,tax,amount,year_to_date / 1100,220,880,3600 / 900.5,180.1,720.4,2161.2",
		"hours, amount, rate / 38, 880.00, 23.16 / 40, 720.00, 18.00",
		"memo, amount, hours / Week 12, 880.00, 38 / Week 12, 720.00, 40",
		`memo, amount, note / "Invoices 12", 880, 1310 / "Invoices 14", 15, 1200`,
		`gross,tax,amount,memo / "1100.00","220.00",880.00,12.50 / 900.00,180.00,720.00,March`,
		"payee_name,amount,memo / Ann Lee,880.00,2027.03 / Bo Chen,720.00,2027.03",
		"department,amount,memo / Sales,880,B/12 / Stores,723,Parking",
		`name,hours,amount,rate / "Lee, Ann",38,880.00,23.16 / Bo ,37.5,1720.00,19.20 / Cy,40,720.00,18.00`,
		"hours,amount,rate / 38,880.00,23.16 / 37.5,720.00,19.20",
		"department,amount,memo / Sales,880.00,4711 / Stores,720.00,Rent",
		"department;amount;memo / Sales;880;4711 / Stores;720;Rent / Sales;20;4712",
		"site,department,amount,hours / North,Sales,880.00,38",
		"gross,tax,amount,memo / 1100.00,220.00,880.00,4711 / 900.00,180.00,720.00,Rent",
	} {
		if got, err := columnsAfterAccounts(text); err != nil || got[0].Amount != 880_00 {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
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

func readMadeUp(heading []string, rows [][]string) (string, []Payment, error) {
	text := strings.Join(heading, ",")
	for _, row := range rows {
		text += " / " + strings.Join(row, ",")
	}
	got, err := columnsAfterAccounts(text)
	return text, got, err
}

// A slip puts a separator into a cell before the amount, and leaves the row's last cell out.
func TestMadeUpSheetsAreReadAndTheirSlipsRefused(t *testing.T) {
	slips := map[string][]string{
		"memo": {"Deposit on 2,500.00", "Invoices 12, 13", "Rent, March", "Rent,March", "Fees 1.50,2.50", "Flat,12"}, "note": {"late, sorry", "see 1,200.00"},
		"department": {"Sales, North", "Sales,North"}, "gross": {"1,500.00", "2,912.35", "1,500", "912,35"}, "tax": {"1,100.00", "182,47"}, "hours": {"37,5"},
	}
	const sheets = 2000
	refused := 0
	for seed := range uint64(sheets) {
		random := rand.New(rand.NewPCG(seed, 0))
		heading, rows, owed := madeUpSheet(random)
		if _, _, err := readMadeUp(heading, rows); err != nil {
			refused++
		}
		place := slices.Index(heading, "amount")
		column := random.IntN(place)
		// Before a column of numbers, a slip can leave just what a spreadsheet would have saved.
		if s := slips[heading[column]]; s != nil && slices.Contains([]string{"memo", "note", "department"}, heading[place+1]) {
			rows[0][column] = s[random.IntN(len(s))]
			rows[0] = rows[0][:len(heading)-1]
			if text, got, err := readMadeUp(heading, rows); err == nil && got[0].Amount != owed[0] {
				t.Errorf("seed %d paid %d for %d: %s", seed, got[0].Amount, owed[0], text)
			}
		}
	}
	if refused > sheets/200 {
		t.Errorf("%d of %d sheets with no slip were refused", refused, sheets)
	}
}
