package cli_test

import "testing"

func TestBenchCodec(t *testing.T) {
	o := newOperator(t)
	o.run("bench codec --payments 10000 --accounts 100 --json", 0, `"bytes_per_payment":`)
	o.run("bench codec --payments 10000 --habits shops,invoices,wages,machines,friends", 0, "bytes_per_payment")
	o.run("bench trace wages --habits wages --accounts 100 --length 10s", 0, "bench replay wages")
	o.run("bench codec wages --json", 0, `"verified":true`)
	o.run("bench codec wages --outposts 1", 1, "payments.csv")
	o.run("bench codec absent --json", 1, `"verified":false`)
	o.run("bench codec wages --payments 5", 2, "don't go with a trace")
	o.run("bench codec --habits gambling", 2, "shops")
	o.run("bench codec --accounts 1", 2, "--accounts")
}
