# A batch whose last part was all invalid lost `cleared_through`

A model that followed up other testers' leads found it. It has the cause, fix and test of [batch-ids-lose-incarnation](batch-ids-lose-incarnation.md).
