package cli_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestCompareListsLostPaymentsWithTheLongestMemos(t *testing.T) {
	const lost = 200
	o := newOperator(t)
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nmars:1,Greenhouse,100.00\n")
	o.run(upSmall+" --detach", 0, "")
	o.run("fault blackout mars", 0, "")
	sheet := "reference,from,to,amount,memo\n"
	for i := range lost {
		sheet += fmt.Sprintf("wage-%d,mars:1,earth:1,0.01,%s%d\n", i, strings.Repeat("給", 137), i)
	}
	o.write("wages.csv", sheet)
	o.awaitBackup("before", "mars/1")
	o.run("pay --file wages.csv --run march --timeout 2m", 0, "")
	o.awaitBackup("after", "mars/1")
	o.run("fault kill mars", 0, "")
	o.run("backup restore before --discard data --discard vault --replica mars/1 --yes", 0, "")
	o.run("fault restart mars", 0, "")
	o.run("fault restore mars", 0, "")
	o.awaitBackup("restored", "mars/1")
	o.run("backup compare after --replica mars/1", 0, fmt.Sprint(lost, " entries are only in"))
}
