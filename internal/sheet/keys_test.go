package sheet

import "testing"

func TestALostPaymentKeepsItsMemoWithoutAKey(t *testing.T) {
	check := func(reference, cell, want string) {
		t.Helper()
		got, err := readWith("reference,from,to,amount,memo\n"+reference+",mars:1,mars:2,5.00,"+cell+"\n", Options{})
		if err != nil || len(got) != 1 || got[0].Memo != want {
			t.Errorf("%s with %q: got %v, %v, want the memo %q", reference, cell, got, err, want)
		}
	}
	for _, memo := range []string{"+++090/9337/55493+++", "-10% discount", " rent", "memo:x", "Rent", ""} {
		check("lost-mars-7", MemoCell(memo), memo)
	}
	check("r1", "memo:1+2", "memo:1+2")
	check("lost-luggage", "memo: 1+2", "memo: 1+2")
	check("lost-luggage", "memo:10%", "memo:10%")
}
