//go:build long

package cli_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

// inBuildings is a production network whose Mars has a replica for each of some buildings, and a receiver in each.
func inBuildings(o *operator, buildings ...string) *network.Network {
	n, err := network.Parse([]byte("speed = 1\n" + strings.NewReplacer("20s", "10ms", "2%", "0%").Replace(threeOutposts)))
	o.check(err)
	site := &n.Outposts[mars]
	site.Replicas, site.Vault = network.InBuildings(buildings...), filepath.Join(o.dir, "vault")
	for _, name := range site.Buildings() {
		site.Receivers = append(site.Receivers, network.Receiver{Building: name})
	}
	o.check(lab.Place(n, 0))
	o.t.Cleanup(lab.HoldPorts(n))
	return n
}

// receive runs a building's receiver until stop is called.
func (o *operator) receive(building string) (stop func()) {
	receiver := o.command("receiver mars --building " + building + " --dir " + filepath.Join(".meridian", "mars-receiver"))
	o.check(receiver.Start())
	stop = func() {
		_ = receiver.Process.Kill()
		_ = receiver.Wait()
	}
	o.t.Cleanup(stop)
	return stop
}

func TestThreeBuildingsOutlastTheLossOfTheLeaders(t *testing.T) {
	o, stops := newOperator(t), map[string]func(){}
	o.write("accounts.csv", runbookAccounts)
	o.check(folder.WriteNetwork(o.dir, inBuildings(o, "a", "a", "b")))
	o.run("init --network network.toml --accounts accounts.csv --dir lopsided", 0, "The building a holds a majority of the replicas of mars")

	buildings := []string{"a", "b", "c"}
	o.check(folder.WriteNetwork(o.dir, inBuildings(o, buildings...)))
	o.run("init --network network.toml --accounts accounts.csv", 0, "meridian receiver mars --building c --dir")
	o.run("vault create mars", 0, "")
	o.run("receiver mars --dir .meridian/mars-receiver", 1, "--building a")
	for _, name := range []string{"earth-1", "mars-1", "mars-2", "mars-3", "ceres-1"} {
		o.ship(name)
		stops[name] = o.serve(name)
	}
	for _, name := range buildings {
		stops[name] = o.receive(name)
	}
	o.awaitVoters()
	o.awaitOutput("status --json", 0, `{"name":"c","replicas":[3],"if_lost":"survives"}`)

	stop := o.keepPaying()
	leader := o.led(mars).Leader
	stops[fmt.Sprint("mars-", leader)]()
	stops[buildings[leader-1]]()
	o.run("pay earth:1 mars:1 1.00 --wait final", 0, "")
	stop()
	o.awaitOutput("status", 0, "payments stop, and none is lost")
	o.awaitOutput("status", 0, "payments go on")
	if text := string(o.run("status", 0, "")); strings.Contains(text, "ALARM at mars: receiver") || strings.Contains(text, "ALARM at mars: buildings") {
		t.Errorf("the surviving buildings have their receivers, and status says:\n%s", text)
	}

	// A changed file is taken up with no restart.
	n := o.lab().Network.Clone()
	n.Outposts[mars].Receivers = nil
	n.Outposts[mars].Replicas[1].Building = "a"
	for number := 1; number <= 3; number++ {
		o.check(folder.WriteNetwork(filepath.Join(o.dir, "machines", fmt.Sprint("mars-", number)), n))
	}
	labtest.Await(t, "the alarm", func() bool {
		return strings.Contains(string(o.run("status", 0, "")), "ALARM at mars: buildings: the building a holds 2 of the 3 replicas")
	})
}
