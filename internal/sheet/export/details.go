package export

import "meridian.example/meridian/api"

// Details is what an api.Entry says of a payment's details, under the names that every output gives them.
type Details struct {
	State      string `json:"details,omitempty"`
	UETR       string `json:"uetr,omitempty"`
	EndToEndID string `json:"end_to_end_id,omitempty"`
	Remittance string `json:"remittance,omitempty"`
}

// DetailsOf takes them from an entry, which may be nil.
func DetailsOf(e *api.Entry) Details {
	return Details{e.GetDetails(), e.GetUetr(), e.GetEndToEndId(), e.GetRemittance()}
}

func (e *Encoder) appendDetailsCells(b []byte, d *Details) []byte {
	for _, text := range [...]string{d.State, d.UETR, d.EndToEndID, d.Remittance} {
		b = e.AppendText(append(b, ','), text)
	}
	return b
}

func appendDetailsFields(b []byte, d *Details) []byte {
	if d.State == "" {
		return b
	}
	for _, field := range [...][2]string{{`,"details":`, d.State}, {`,"uetr":`, d.UETR}, {`,"end_to_end_id":`, d.EndToEndID}, {`,"remittance":`, d.Remittance}} {
		if field[1] != "" {
			b = appendString(append(b, field[0]...), field[1])
		}
	}
	return b
}
