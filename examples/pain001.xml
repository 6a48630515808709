<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">
  <CstmrCdtTrfInitn>
    <GrpHdr>
      <MsgId>suppliers-1</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <CtrlSum>20.50</CtrlSum>
      <InitgPty><Nm>Holder 1</Nm></InitgPty>
    </GrpHdr>
    <PmtInf>
      <PmtInfId>suppliers-1a</PmtInfId>
      <PmtMtd>TRF</PmtMtd>
      <ReqdExctnDt><Dt>1999-01-01</Dt></ReqdExctnDt>
      <Dbtr><Nm>Holder 1</Nm></Dbtr>
      <DbtrAcct><Id><Othr><Id>mars:1</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId/></DbtrAgt>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>inv-1041</EndToEndId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>
        <Amt><InstdAmt Ccy="EUR">12.50</InstdAmt></Amt>
        <Cdtr><Nm>Holder 2</Nm></Cdtr>
        <CdtrAcct><Id><Othr><Id>mars:2</Id></Othr></Id></CdtrAcct>
        <RmtInf><Ustrd>Café &amp; bread</Ustrd></RmtInf>
      </CdtTrfTxInf>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>inv-1042</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">8.00</InstdAmt></Amt>
        <CdtrAcct><Id><Othr><Id>mars:3</Id></Othr></Id></CdtrAcct>
      </CdtTrfTxInf>
    </PmtInf>
  </CstmrCdtTrfInitn>
</Document>
