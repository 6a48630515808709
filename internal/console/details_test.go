//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestAPayeeSeesAndFindsThePayersReferencesAsText(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	payer := signIn(t, l, "earth-1:1")
	const message = `<img src=x onerror="throw 1">`
	payer.submit("#pay", "to", "earth-1:99", "amount", "10", "end_to_end_id", "an id of over thirty-five characters")
	payer.await("#paid", "A reference can have up to 35 characters")
	payer.submit("#pay", "end_to_end_id", "inv-1041", "remittance", message)
	payer.await("#balance", "990.00")

	payee := signIn(t, l, "earth-1:99")
	payee.await(".statement", "Reference inv-1041"+message)
	payee.submit("form.search", "text", "inv-9")
	payee.await(".statement", "No entry has that text.")
	// A statement that is too long to search leaves the outpost's own search.
	payee.intercept(`if (name === "GetStatement" && body.includes('"limit":1000'))
		return Response.json({ entries: [{ id: "other", memo: "", amount_minor: "1", accepted_at: "2027-01-01T00:00:00Z" }], next_page: "more" });`)
	payee.submit("form.search", "text", "INV-1041")
	payee.click(".statement [data-id]")
	payee.await(".statement .details", "Referenceinv-1041Message"+message)
	payee.until(`!document.querySelector(".statement img")`)

	payee.intercept(`if (name === "GetStatement") {
		const page = await (await send()).json();
		for (const e of page.entries) if (e.details) Object.assign(e, { details: "pending", end_to_end_id: "", remittance: "" });
		return Response.json(page);
	}`)
	payee.submit("form.search", "text", "")
	payee.await(".statement", "The payer's references are on their way.")
}
