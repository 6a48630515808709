<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>morning-1</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <TtlIntrBkSttlmAmt Ccy="EUR">75.00</TtlIntrBkSttlmAmt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>inv-2001</EndToEndId><TxId>tx-1</TxId><UETR>0b3d5f0e-6f43-4c1e-9d57-2a7c8e41b9a6</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">45.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Holder 1</Nm></Dbtr>
      <DbtrAcct><Id><Othr><Id>mars:1</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId/></DbtrAgt>
      <CdtrAgt><FinInstnId/></CdtrAgt>
      <Cdtr><Nm>Holder 2</Nm></Cdtr>
      <CdtrAcct><Id><Othr><Id>mars:2</Id></Othr></Id></CdtrAcct>
      <RmtInf><Ustrd>Café &amp; seed potatoes</Ustrd></RmtInf>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>inv-2002</EndToEndId><TxId>tx-2</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">30.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Holder 1</Nm></Dbtr>
      <DbtrAcct><Id><Othr><Id>mars:1</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId/></DbtrAgt>
      <CdtrAgt><FinInstnId/></CdtrAgt>
      <Cdtr/>
      <CdtrAcct><Id><Othr><Id>mars:3</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
