<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09">
  <PmtRtr>
    <GrpHdr>
      <MsgId>returns-1</MsgId>
      <CreDtTm>2027-01-04T15:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>rt-1</RtrId>
      <OrgnlEndToEndId>inv-2001</OrgnlEndToEndId>
      <OrgnlUETR>0b3d5f0e-6f43-4c1e-9d57-2a7c8e41b9a6</OrgnlUETR>
      <RtrdIntrBkSttlmAmt Ccy="EUR">45.00</RtrdIntrBkSttlmAmt>
      <RtrRsnInf><Rsn><Cd>AC06</Cd></Rsn><AddtlInf>The account is blocked</AddtlInf></RtrRsnInf>
      <OrgnlTxRef>
        <DbtrAcct><Id><Othr><Id>mars:1</Id></Othr></Id></DbtrAcct>
        <CdtrAcct><Id><Othr><Id>mars:2</Id></Othr></Id></CdtrAcct>
      </OrgnlTxRef>
    </TxInf>
  </PmtRtr>
</Document>
