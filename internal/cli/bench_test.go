package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestVerify(t *testing.T) {
	o := newOperator(t)
	o.run("up --detach --network network.toml --accounts accounts.csv --base-port 0", 0, "Started")
	var result struct{ Checkpoint string }
	o.check(json.Unmarshal(o.run("verify --json", 0, `"complete":true,"verified":true`), &result))
	o.run("verify --checkpoint "+result.Checkpoint, 0, "Verified: every history")
	o.run("verify --checkpoint 1:"+strings.Repeat("0", 64), 1, "BROKEN prefix")
	o.run("verify --checkpoint 1", 2, "a position, a colon")
	o.write("receipts.jsonl", `{"id":"mars-7"}`)
	o.run("verify --receipts receipts.jsonl", 1, "mars-7 was acknowledged")
}

func TestBenchCommands(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run("bench trace small --outposts 1 --accounts 20 --length 10s --fault-every 0", 0, "bench replay small")
	o.run("bench replay small --outposts 1 --replicas 1 --json", 0, `"verified":true`)
	o.run("bench replay absent --json", 1, `"verified":false`)
	o.run("bench capacity --batch 10001", 2, "--batch")
	o.run("bench steady --accounts 1", 2, "--accounts")
	o.run("bench steady --api 127.0.0.1:1", 2, "only an emulated network")

	o.write("production.toml", "[[outpost]]\nname = \"earth\"\n[[outpost.replica]]\napi = \"127.0.0.1:1\"\nraft = \"127.0.0.1:2\"\nlink = \"127.0.0.1:3\"\n")
	o.run("init --network production.toml --dir production", 0, "")
	o.run("bench steady --dir production", 1, "not emulated")
}
