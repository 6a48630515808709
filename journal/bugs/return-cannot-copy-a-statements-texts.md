# A return that copied a statement's long texts failed its whole message

**Found by:** a model that tested [the new rules for returns](../returns-and-rejections.md) on real processes. It made the fix and wrote this.

**How it showed.** A camt.053 gives a payment's remittance text and its memo. A pacs.004 that copied both got "its texts have over 140 characters in all". 46dfa334 took it.

**Cause.** The limit of a text that the ledger keeps was put on one that is only compared.

**Fix.** In a return, only the reason's text has that limit.

**Test.** `clearing.TestAReturnMayCopyBothTextsOfAStatement`.
