# A contact plan ran out unnoticed

**Found** in the project's own notes, and shown on real processes by a model: a plan with a favor ended, and neither `status` nor any alert said so.

**Cause.** Nothing looked at the plan's end.

**Fix.** The alarm `contact_plan` is up from two days before the end, or for the last quarter of a short plan, until the plan is replaced or cleared. `MeridianContactPlanEnding` follows it.

**Tests.** `TestAPlanThatIsRunningOutIsNamed`, `contacts.txtar` and `deploy/alerts_test.yml`.

**Cost.** A network that still has a plan that ended long ago gets the alarm on upgrading, until `contacts clear`. Earlier releases ignore its bit in a status.
