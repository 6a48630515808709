package contacts_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/internal/base/contacts"
)

const header = "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s),link_type \n"

var stations = map[string]string{"Dish": "earth-1", "office": "earth-1", "orbiter": "mars", "1": "earth-1", "2": "mars", "3": "mars"}

func read(text string, nodes map[string]string) (*contacts.Plan, string, error) {
	p, notes, err := contacts.Read([]byte(text), reference, contacts.Options{Map: nodes, Start: origin})
	return p, strings.Join(notes, "\n"), err
}

func TestEverySpellingOfAPlanReadsAlike(t *testing.T) {
	want := []contacts.Contact{
		{Link: toMars, Start: at(60), End: at(7200.5), Rate: 1_000_000, Delay: 1300 * time.Second},
		{Link: fromMars, Start: at(1500), End: contacts.Forever, Rate: 4_000_000, Delay: 1300 * time.Second},
	}
	const rows = "dish,orbiter,60,7200.500,1000000,1300,trunk\norbiter,dish,1500,-1,4000000,1300,trunk\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(header+rows, ",", "\t"))
	for name, text := range map[string]string{
		"plain":      header + rows,
		"Windows":    "\ufeff" + strings.ReplaceAll(header+rows, "\n", "\r\n"),
		"old Mac":    strings.ReplaceAll(header+rows, "\n", "\r"),
		"UTF-16":     utf16,
		"titles":     "Passes,,\n# booked\n\n" + header + ",,,,,,\n# week 1\n" + rows + "\n\n",
		"appended":   header + rows + header + rows,
		"German":     "sep=;\nSource;Destination;Start;End;Rate;Delay\nDISH;Orbiter;60;7.200,5;1.000.000;1.300\norbiter;dish;1.500;-1;4,00E+06;1300\n",
		"thousands":  header + `dish,orbiter,60,"7,200.50","1,000,000","1,300"` + "\n" + ` orbiter , dish ,"1,500",-1.00,4E+06,1 300`,
		"reordered":  "delay,rate,to,from,end,start\n1300,1000000,mars,earth-1,7200.5,60\n1300,4000000,earth-1,mars,-1,1500\n",
		"dates":      header + "dish,orbiter,2030-01-01 00:01,2030-01-01T02:00:00.5Z,1000000,1300\norbiter,dish,2030-01-01T01:25:00+01:00,-1,4000000,1300\n",
		"other rows": header + rows + "office,dish,0,-1,100000000,0.150,eth\nrover,orbiter,0,99999,15000000,0.07,low\n",
		"ION":        "# plan\n1 1 ''\ns\nm horizon +0\na contact +60 +7200.5 1 2 125000\na contact 2030/01/01-00:25:00 -1 2 1 500000 1.0 # down\na range +0 +99 1 2 1300\n",
		"ION with edits": "## begin ionadmin\n@ 2029/12/31-23:59:00\n@ +120\na contact -1 -1 1 1 0\na contact 0 0 1 3 0\na contact +0 +7140.5 1 2 7\nc contact +0 1 2 125000\n@ 0\n" +
			"a contact +1500 -1 2 1 500000\na contact +9000 +9900 1 2 125000 0.1\na contact +8000 +8100 1 2 500\nd contact +8000 1 2\na contact +0 +5 1 3 500\nd contact * 1 3\n" +
			"a range +0 +9999 1 2 1300\nq\na contact +0 +5 1 2 999999\n## end ionadmin\n## begin ltpadmin\na span 2 1 1\n## end ltpadmin\n",
		"ION announcing": "! 1\nadd contact +60 +7200.5 1 2 125000\nadd contact +1500 -1 2 1 500000\n! 0\nadd range +0 +99 1 2 1300\nt\na contact +0 +5 1 2 999999\n",
		"ION for two hosts": "## begin ionadmin dish\n@ +60\na contact +0 +7140.5 1 2 125000\na range +0 +99 1 2 1300\nquit\n## end ionadmin dish\nany text\n" +
			"## begin ionadmin orbiter\n@ +1000\nd contact * 1 2\na contact +500 -1 2 1 500000\n## end ionadmin orbiter\n## begin bpadmin dish\nq\n## end bpadmin dish\n",
		"ION with shared lines": "## begin ionadmin a\n## begin ionadmin b\n@ +60\na contact +0 +7140.5 1 2 125000\n## end ionadmin a\n" +
			"a contact +1440 -1 2 1 500000\na range +0 +99 1 2 1300\n## end ionadmin b\n",
	} {
		p, _, err := read(text, stations)
		if got := all(p); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestIONRangesGiveEachPartOfAContactItsDelay(t *testing.T) {
	p, _, err := read("a contact +0 +300 1 2 1000\na contact +0 +300 2 1 1000\na range +50 +100 1 2 7\na range +100 +150 1 2 8\na range +50 +100 2 1 9\na contact +400 +400 1 2 1000\n", stations)
	want := []contacts.Contact{
		{Link: toMars, Start: at(0), End: at(100), Rate: 8000, Delay: 7 * time.Second},
		{Link: toMars, Start: at(100), End: at(300), Rate: 8000, Delay: 8 * time.Second},
		{Link: fromMars, Start: at(0), End: at(100), Rate: 8000, Delay: 9 * time.Second},
		{Link: fromMars, Start: at(100), End: at(300), Rate: 8000, Delay: 8 * time.Second},
	}
	if err != nil || !slices.Equal(all(p), want) {
		t.Errorf("got %+v, %v", all(p), err)
	}
}

func TestAnIONRangeHoldsBothWaysOnlyFromTheLowerNode(t *testing.T) {
	link, _ := reference.Link(toMars)
	for ranges, want := range map[string][2]time.Duration{
		"a range +0 +9 1 2 7":                                     {7 * time.Second, 7 * time.Second},
		"a range +0 +9 2 1 7":                                     {link.Delay, 7 * time.Second},
		"a range +0 +9 2 1 8\na range +0 +9 1 2 7":                {7 * time.Second, 8 * time.Second},
		"a range +0 +9 1 2 7\na range +0 +99 1 2 7":               {7 * time.Second, 7 * time.Second},
		"a range +0 +9 1 2 7\nd range +0 1 2":                     {link.Delay, link.Delay},
		"a range +0 +9 1 2 7\nd range +0 2 1":                     {7 * time.Second, link.Delay},
		"a range +0 +9 1 2 7\na range +0 +9 2 1 8\nd range * 1 2": {link.Delay, 8 * time.Second},
	} {
		p, _, err := read("a contact +0 +9 1 2 1000\na contact +0 +9 2 1 1000\n"+ranges, stations)
		if got := all(p); err != nil || len(got) != 2 || [2]time.Duration{got[0].Delay, got[1].Delay} != want {
			t.Errorf("%q: got %+v, %v", ranges, got, err)
		}
	}
}

func TestUnixTimesAreReadWithTheirOwnStart(t *testing.T) {
	text := header + "earth-1,mars,1893456060,1893459600,9000,5\n"
	want := []contacts.Contact{{Link: toMars, Start: at(60), End: at(3600), Rate: 9000, Delay: 5 * time.Second}}
	if p, _, err := contacts.Read([]byte(text), reference, contacts.Options{}); err != nil || !slices.Equal(all(p), want) {
		t.Errorf("got %+v, %v", all(p), err)
	}
}

func TestNotesSayWhatWasLeftOutOrFilledIn(t *testing.T) {
	p, notes, err := read(header+"dish,orbiter,100,200,,\noffice,dish,0,-1,9000,0\nrover,orbiter,0,5,9000,0\ndish,orbiter,7,7,9000,0\n", stations)
	link, _ := reference.Link(toMars)
	if want := []contacts.Contact{{Link: toMars, Start: at(100), End: at(200), Rate: link.Rate, Delay: link.Delay}}; err != nil || !slices.Equal(all(p), want) {
		t.Fatalf("got %+v, %v", all(p), err)
	}
	if !p.Gap(toMars, origin) {
		t.Error("the time from the start to the first contact is not a gap")
	}
	for _, want := range []string{`no outpost: "rover"`, "1 contact inside one outpost", "1 contact of no length", `no contact names: "1" "2" "3"`, "from the network file", "but not mars>earth-1"} {
		if !strings.Contains(notes, want) {
			t.Errorf("the notes lack %q:\n%s", want, notes)
		}
	}
}

func TestABadPlanGetsAMessageWithItsLine(t *testing.T) {
	const good, ion = header + "earth-1,mars,0,10,9000,5\n", "a contact +0 +10 earth-1 mars 1000\n"
	for text, want := range map[string]string{
		"":                                      "line 1: this is not a contact plan",
		header:                                  "no contact between two outposts",
		good + "\xff":                           "line 3 is not UTF-8",
		"earth-1,mars,0,9,9000,5\n" + good:      "line 1: this looks like a contact",
		strings.Replace(good, "bps", "kbps", 1): "line 1: no column is headed data_rate(bps)",
		"Title\n" + strings.Replace(good, "bps", "Bps", 1):  `line 2: the heading "data_rate(Bps)" is ambiguous`,
		"From,To,Start,End,Rate (Bps),Delay\n":              `line 1: the heading "Rate (Bps)" is ambiguous`,
		strings.Replace(good, "bps", "1000 bps", 1):         "line 1: no column is headed data_rate(bps)",
		good + "earth-1,mars,1893456000,1893459600,9000,5":  "line 3: contact_start(s): 1893456000 is over ten years after",
		good + "earth-1,mars,946771200,946774800,9000,5":    "line 3: contact_start(s): 946771200 is over ten years after",
		`{"contacts": [{"source": 1, "dest": 2}]}`:          "this file is JSON",
		ion + "a contact +0100 +200 mars earth-1 1000":      `line 2: "0100" is not a number`,
		ion + "a contact +0 +200 mars earth-1 1e6":          `line 2: "1e6" is not a number`,
		ion + "## begin ionadmin\n## end ionadmin":          "line 1: this is outside the file's sections",
		"## begin ionadmin a\n" + ion:                       `line 1: this section has no "## end ionadmin a"`,
		"## begin ionadmin a\n" + ion + "## end ionadmin b": `line 3: this ends a section that has no`,
		strings.Repeat("## begin ionadmin\n", 33) + ion:     "line 33: at most 32 sections",
		"## begin ionadmin a\n" + ion + "## end ionadmin a\n## begin ionadmin b\na contact +0 +20 earth-1 mars 1000\n## end ionadmin b": "line 5: line 2 has the same nodes and start",
		strings.Replace(good, "link_type", "delay", 1):    "line 1: two columns",
		good + "earth-1,marz,0,10,9000,5":                 `line 3: "marz" is not an outpost`,
		good + "luna,mars,0,10,9000,5":                    "line 3: the contact from \"luna\" to \"mars\" needs a link",
		good + "\nearth-1,mars,10,9,9000,5":               "line 4: the end is before",
		good + "earth-1,mars,-1,10,9000,5":                "line 3: contact_start(s): -1 is negative",
		good + "earth-1,mars,0,1e300,9000,5":              "line 3: times must lie",
		good + "earth-1,mars,0,10,0,5":                    "line 3: the rate is 0 bit/s",
		good + "earth-1,mars,0,10,NaN,5":                  `line 3: data_rate(bps): "NaN" is not a number`,
		good + "earth-1,mars,0,10,9000,1e99":              "line 3: the delay must be",
		good + "earth-1,mars,0,10,9000":                   "line 3: it has no delay(s)",
		good + "earth-1,mars,0,10,9000,1,3,trunk":         "line 3: it has 8 cells",
		good + `earth-1,mars,0,10,9000,"1,300"`:           `line 3: delay(s): "1,300" is ambiguous`,
		good + `"earth-1,mars,0,10,9000,1`:                "line 3: a quote",
		good + "earth-1,mars,2030-02-30,10,9000,5":        "line 3: contact_start(s): \"2030-02-30\" is not a time",
		ion + "a contact +0 +10 mars earth-1":             "line 2: write a contact",
		ion + "a contcat +0 +10 mars earth-1 1000":        `line 2: "a contcat" is not`,
		ion + "a contact 20 30 mars earth-1 1000":         `line 2: "20" is not a time`,
		ion + "a contact +0 +10 mars earth-1 1000 1.5":    "line 2: the confidence",
		ion + "a contact +0 +20 earth-1 mars 1000":        "line 2: line 1 has the same nodes and start",
		ion + "c contact +5 earth-1 mars 1000":            "line 2: no earlier line",
		ion + "a range +0 +10 earth-1 mars -4":            `line 2: "-4" is not a number`,
		ion + "a range +0 +10 earth-1 mars 99999999":      "line 2: the delay must be",
		good + strings.Repeat("#", contacts.MaxFileBytes): "at most 8 MiB",
	} {
		if p, _, err := read(text, nil); p != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200q: got %v, want %q", text, err, want)
		}
	}
	if _, _, err := read(good, map[string]string{"dish": "venus"}); err == nil || !strings.Contains(err.Error(), `no outpost "venus"`) {
		t.Errorf("a map to no outpost gives %v", err)
	}
}

func TestTheLargestPlanIsReadAndALargerOneIsNot(t *testing.T) {
	var text strings.Builder
	text.WriteString(header)
	for i := range contacts.MaxContacts {
		fmt.Fprintf(&text, "earth-1,mars,%d,%d.25,%d,%d\n", i*40_000, i*40_000+20_000, 1000+i%2*9_000_000_000_000, i%2*2_500_000)
	}
	p, _, err := contacts.Read([]byte(text.String()), reference, contacts.Options{})
	if err != nil || p.Len() != contacts.MaxContacts || len(p.Encoded()) > contacts.MaxEncodedBytes {
		t.Fatalf("read %d contacts into %d bytes: %v", p.Len(), len(p.Encoded()), err)
	}
	if _, err := contacts.Decode(p.Encoded()); err != nil {
		t.Error(err)
	}
	if _, _, err := contacts.Read([]byte(text.String()+"mars,earth-1,0,1,9000,1\n"), reference, contacts.Options{}); err == nil || !strings.Contains(err.Error(), "more than 50000 contacts") {
		t.Errorf("one more gives %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(header + "dish,orbiter,60,7200.500,1000000,1300,trunk\n")
	f.Add("@ +5\na contact +0 +300 1 2 1000\na range +50 +100 1 2 7\n")
	f.Fuzz(func(t *testing.T, text string) {
		if p, _, err := read(text, stations); err == nil {
			if back, err := contacts.Decode(p.Encoded()); err != nil || !slices.Equal(all(back), all(p)) {
				t.Errorf("the plan doesn't survive its encoding: %v", err)
			}
		}
	})
}

func TestTheExampleFitsTheReferenceNetwork(t *testing.T) {
	p, notes, err := contacts.ReadFile("../../../examples/contacts.csv", reference, contacts.Options{Start: origin})
	if err != nil || len(notes) > 0 || p.Len() != 84 {
		t.Errorf("got %d contacts, the notes %q and the error %v", p.Len(), notes, err)
	}
}

func TestASpreadsheetsSerialDatesAreNotSeconds(t *testing.T) {
	for times, refused := range map[string]bool{
		"46395.25,46395.583333": true, "46395,46409": true, "0,600 46395.25,46395.5": true, "46395.25,2030-01-09T06:00": true,
		"46395,47000": false, "0,600 46395,46409": false, "46395,-1": false,
	} {
		text := header
		for contact := range strings.FieldsSeq(times) {
			text += "dish,orbiter," + contact + ",1000000,1300\n"
		}
		if _, _, err := read(text, stations); (err != nil) != refused || refused && !strings.Contains(err.Error(), "its number of days") {
			t.Errorf("%s: got %v", times, err)
		}
	}
}

func TestAWrappedHeadingKeepsTheLinesNumbers(t *testing.T) {
	_, _, err := read("from,to,\"Contact\nstart\",end,rate,delay\ndish,orbiter,60,7200,1000000,1300\ndish,orbiter,x,7200,1000000,1300\n", stations)
	if err == nil || !strings.Contains(err.Error(), "line 4") {
		t.Errorf("got %v", err)
	}
}
