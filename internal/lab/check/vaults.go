package check

// Vaulted records that the life's vault had every answer that it returned before some time, and that the next life began with that vault.
func (l *Life) Vaulted(until int64) { l.vaulted = until }

// checkVault requires that such an answer stands for good (R20). Its entry is kept under its id, and every retry replays it.
func (lr *lossReview) checkVault(l *Life) {
	for _, then := range l.replies {
		if then.Returned >= l.vaulted || then.Invalid {
			continue
		}
		if then.names() && !then.kept {
			lr.checker.Fail(RuleLoss, "%s is lost, though its vault had it", lr.format(then.ID))
		}
		for _, now := range then.to.replies {
			if now.by.index > l.index && (!now.Replayed || now.Invalid || now.ID != then.ID || now.Reason != then.Reason) {
				lr.checker.Fail(RuleRetry, "key %s got %+v, which its vault had, and %+v after a restore", then.to.key, then.Reply, now.Reply)
			}
		}
	}
}
