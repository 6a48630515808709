package network

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

const pair = `
[[outpost]]
name = "home"
[[outpost]]
name = "away-2"
replicas = 5
lead = "90s"
[[link]]
between = ["home", "away-2"]
delay = "1.5m"
rate = "0.5 Mbit/s"
loss = "0.7%"
burst = 20
`

func TestParseFillsDefaultsAndBothDirections(t *testing.T) {
	n, err := Parse([]byte(pair))
	if err != nil {
		t.Fatal(err)
	}
	link := Link{To: 1, Delay: 90 * time.Second, Rate: 500_000, Loss: 0.007, Burst: 20}
	back := link
	back.From, back.To = 1, 0
	want := &Network{Speed: DefaultSpeed, Links: []Link{link, back}, Outposts: []Outpost{
		{Name: "home", Replicas: make([]Replica, 3)},
		{Name: "away-2", Lead: 90 * time.Second, Replicas: make([]Replica, 5)},
	}}
	if !reflect.DeepEqual(n, want) {
		t.Errorf("got %+v\nwant %+v", n, want)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for _, c := range []struct{ old, changed, want string }{
		{"burst", "bursts", `line 13: unknown key "link.bursts"`},
		{`"1.5m"`, `"1.5"`, `"1.5" is not a duration`},
		{`"1.5m"`, `90`, `"90" is not a duration`},
		{`"0.7%"`, `0.7`, `"0.7" is not a percentage`},
		{`"0.7%"`, `2`, `"2" is not a percentage`},
		{`"0.7%"`, `"170%"`, "from 0% to 100%"},
		{`"0.5 Mbit/s"`, `"2 MB"`, "is not a rate"},
		{`rate = "0.5 Mbit/s"`, "", "needs a delay and a rate"},
		{`between = ["home", "away-2"]`, "from = \"home\"\nto = \"away-2\"", "no path of links leads from away-2 to home"},
		{`"home", "away-2"]`, `"home", "pluto"]`, `no outpost "pluto"`},
		{`"home", "away-2"]`, `"home", "home"]`, "two different outposts"},
		{"replicas = 5", "replicas = 4", "4 replicas"},
		{"replicas = 5", "replicas = -1", "replicas is -1"},
		{"away-2", "Away:2", "lower-case letter"},
		{"away-2", "home", "listed twice"},
		{"\n[[outpost]]\nname = \"home\"", "speed = 0\n[[outpost]]\nname = \"home\"", "speed is 0"},
		{"\n[[outpost]]\nname = \"home\"", "version = 2\nnovelty = 1\n[[outpost]]\nname = \"home\"", "has version 2"},
	} {
		_, err := Parse([]byte(strings.ReplaceAll(pair, c.old, c.changed)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.changed, err, c.want)
		}
	}
}

func TestCheckAddresses(t *testing.T) {
	for address, want := range map[string]string{
		"a.example:3": "", "[2001:db8::1]:3": "", "a.example:2": "",
		"": "is missing", "a.example": "host:port", "a.example:70000": "host:port", "0.0.0.0:3": "name the machine",
		"a.example :3": "only ASCII", "a.example/:3": "only ASCII", "root@a.example:3": "only ASCII", "my_host-1.:3": "", "[fe80::1%eth0]:3": "",
		"a.example:1": "is both the api address of earth-1/1 and the raft address",
	} {
		n := Scaled(1, 1)
		n.Outposts[0].Replicas[0] = Replica{API: "a.example:1", Raft: address, Link: "a.example:2"}
		if err := n.CheckAddresses(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", address, err, want)
		}
	}
}

func TestAnAPIAddressHasNoZone(t *testing.T) {
	n := Scaled(1, 1)
	n.Outposts[0].Replicas[0] = Replica{API: "[fe80::5%eth0]:1", Raft: "a.example:2", Link: "a.example:2"}
	if err := n.CheckAddresses(); err == nil || !strings.Contains(err.Error(), "zone") {
		t.Errorf("got %v", err)
	}
}

func TestLightTimeTakesTheQuickestPath(t *testing.T) {
	n := Reference()
	for id, want := range map[LinkID]time.Duration{
		{Mars, Mars}: 0, {Luna, Mars}: 22*time.Minute + 1300*time.Millisecond, {Ceres, Earth1}: 24*time.Minute + 1300*time.Millisecond, {Mars, Ceres}: 20 * time.Minute,
	} {
		if got := n.LightTime(id.From, id.To); got != want {
			t.Errorf("%s: got %v, want %v", n.FormatLink(id), got, want)
		}
	}
	for outposts := 1; outposts <= entry.MaxOutposts; outposts++ {
		if err := Scaled(outposts, 3).Check(); err != nil {
			t.Errorf("%d outposts: %v", outposts, err)
		}
	}
}

func TestReadingNamesDoesNotAllocate(t *testing.T) {
	n := Reference()
	var account entry.Account
	var id entry.ID
	allocations := testing.AllocsPerRun(10, func() {
		account, _ = n.ParseAccount("mars:42")
		id, _ = n.ParseID("earth-2-1234.0f3a9c01")
	})
	if allocations != 0 || account != entry.NewAccount(Mars, 42) || id != (entry.ID{Stream: Earth2, Number: 1234, Incarnation: 0xf3a9c01}) {
		t.Errorf("got account %d and id %v with %v allocations", account, id, allocations)
	}
}

// Whatever is accepted must be the one spelling of what it names.
func FuzzNames(f *testing.F) {
	for _, seed := range []string{"mars:42", "mars:042", "mars:+1", "mars:0", "mars:67108864", "earth-1-7", "earth-1", "luna-99999999999999999999", "-1", "",
		"mars-1.7f3a9c01", "mars-1.7F3A9C01", "mars-1.00000000", "mars-1.1", "mars-1.07f3a9c01", "mars-1.", "mars-1.ffffffffffffffff", "mars-1.fffffffffffffffff"} {
		f.Add(seed)
	}
	n := Reference()
	f.Fuzz(func(t *testing.T, text string) {
		if a, err := n.ParseAccount(text); err == nil && (a.None() || n.FormatAccount(a) != text) {
			t.Errorf("%q was read as %q", text, n.FormatAccount(a))
		}
		if id, err := n.ParseID(text); err == nil && n.FormatID(id) != text {
			t.Errorf("%q was read as %q", text, n.FormatID(id))
		}
	})
}

func FuzzParse(f *testing.F) {
	full := Reference()
	full.ID, full.Genesis, full.Emulator = "id", time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC), &Emulator{Control: "a.example:1"}
	full.LeadByLightTime(Earth1)
	text, err := full.Marshal()
	if back, _ := Parse(text); err != nil || !reflect.DeepEqual(back, full) {
		f.Fatalf("the reference network doesn't survive being written: %v\n%s", err, text)
	}
	f.Add(text)
	f.Add([]byte(pair))
	f.Fuzz(func(t *testing.T, text []byte) {
		n, err := Parse(text)
		if err != nil {
			return
		}
		again, err := n.Marshal()
		if err == nil {
			_, err = Parse(again)
		}
		if err != nil {
			t.Errorf("%v\n%s", err, again)
		}
	})
}

func TestTheManualsExamplesParse(t *testing.T) {
	page, err := os.ReadFile("../../../docs/network-file.md")
	if err != nil {
		t.Fatal(err)
	}
	examples := regexp.MustCompile("(?s)```toml\n(.*?)```").FindAllSubmatch(page, -1)
	if len(examples) != 2 {
		t.Fatalf("found %d examples", len(examples))
	}
	if _, err := Parse(examples[0][1]); err != nil {
		t.Error(err)
	}
	if production, err := Parse(examples[1][1]); err != nil || production.Speed != 1 || production.CheckAddresses() != nil {
		t.Errorf("%+v: %v", production, err)
	}
}

func TestMemoryIsASizeWithItsUnit(t *testing.T) {
	for text, want := range map[string]int64{`"4 GiB"`: 4 << 30, `"1.5GiB"`: 3 << 29, `"512 MiB"`: 512 << 20, `"511 MiB"`: 0, `"4 GB"`: 0, `"NaN GiB"`: 0, `4096`: 0, `""`: 0} {
		n, err := Parse([]byte(strings.Replace(pair, "replicas = 5", "memory = "+text, 1)))
		if want == 0 {
			if err == nil {
				t.Errorf("%s is taken as %d", text, n.Outposts[1].Memory)
			}
			continue
		}
		if err == nil {
			written, _ := n.Marshal() // Parse refuses what it failed to write
			n, err = Parse(written)
		}
		if err != nil || n.Outposts[1].Memory != want || n.Outposts[0].Memory != 0 {
			t.Errorf("%s gives %+v, %v", text, n, err)
		}
	}
}
