package camt

// These types have their fields in the schema's order. A nil pointer leaves out its enclosing elements too.

type groupHeader struct {
	ID      string `xml:"MsgId"`
	Created string `xml:"CreDtTm"`
}

type period struct {
	From string `xml:"FrDtTm"`
	To   string `xml:"ToDtTm"`
}

type otherID struct {
	ID     string `xml:"Id"`
	Issuer string `xml:"Issr,omitempty"`
}

type ownAccount struct {
	ID       *otherID `xml:"Id>Othr"`
	Currency string   `xml:"Ccy"`
	Owner    *string  `xml:"Ownr>Nm"`
}

type amount struct {
	Currency string `xml:"Ccy,attr"`
	Value    string `xml:",chardata"`
}

type signedAmount struct {
	Amount amount `xml:"Amt"`
	Side   string `xml:"CdtDbtInd"`
}

type balance struct {
	Type string `xml:"Tp>CdOrPrtry>Cd"`
	signedAmount
	At string `xml:"Dt>DtTm"`
}

type reportEntry struct {
	signedAmount
	Status  string          `xml:"Sts>Cd"`
	Booked  string          `xml:"BookgDt>DtTm"`
	Value   *string         `xml:"ValDt>DtTm"`
	ID      string          `xml:"AcctSvcrRef,omitempty"`
	Code    transactionCode `xml:"BkTxCd"`
	Details transaction     `xml:"NtryDtls>TxDtls"`
	Note    string          `xml:"AddtlNtryInf,omitempty"`
}

type transactionCode struct {
	Domain    string `xml:"Domn>Cd"`
	Family    string `xml:"Domn>Fmly>Cd"`
	SubFamily string `xml:"Domn>Fmly>SubFmlyCd"`
	Kind      string `xml:"Prtry>Cd"`
}

type transaction struct {
	EndToEndID *string `xml:"Refs>EndToEndId"`
	UETR       *string `xml:"Refs>UETR"`
	signedAmount
	From   *otherID  `xml:"RltdPties>DbtrAcct>Id>Othr"`
	To     *otherID  `xml:"RltdPties>CdtrAcct>Id>Othr"`
	Texts  *texts    `xml:"RmtInf"`
	Return *returned `xml:"RtrInf"`
	Key    string    `xml:"AddtlTxInf,omitempty"`
}

type texts struct {
	Unstructured []string `xml:"Ustrd"`
}

type returned struct {
	Reason *string `xml:"Rsn>Cd"`
	Of     string  `xml:"AddtlInf"`
}
