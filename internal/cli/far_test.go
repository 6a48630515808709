package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab"
)

func TestAFarOutpostIsNotSaidToBeSilent(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	l, err := lab.Attach(o.path(".meridian"))
	o.check(err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: l.Replica(1, 0).API})
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(4 * time.Second)
		proxy.ServeHTTP(w, r)
	}))
	defer far.Close()
	said, err := o.command("balance mars:1 --timeout 2m --token-file .meridian/admin/mars.token --api " + far.URL).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	if strings.Contains(string(said), "is not answering") {
		t.Errorf("with every call answered in 4 s, it said:\n%s", said)
	}
}
