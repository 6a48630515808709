package service

import (
	"strings"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/admission"
)

// access is who may make a call, and how it is admitted. Whether a token may
// touch a given account is for the handler, which has the body.
type access struct {
	allows func(*token.Claims) bool
	needs  string // who that is, in words
	class  admission.Class
	// ordinary says that the call is any payer's, so that only an operator's goes into the audit trail.
	ordinary bool
}

func anyone(*token.Claims) bool { return true }

var (
	linkBearer     = access{anyone, "", admission.Payment, false}
	payer          = access{(*token.Claims).Pays, "a token that may pay", admission.Payment, true}
	anyoneRead     = access{anyone, "", admission.Read, false}
	reader         = access{func(c *token.Claims) bool { return c.Role != token.Upkeep }, "a token that may read accounts", admission.Read, false}
	readerStream   = access{reader.allows, reader.needs, admission.Stream, false}
	anyoneUrgent   = access{anyone, "", admission.Urgent, false}
	auditor        = access{(*token.Claims).Audits, "an auditor's or operator's token", admission.Read, false}
	auditorStream  = access{auditor.allows, auditor.needs, admission.Stream, false}
	operator       = access{(*token.Claims).Operates, "an operator's token", admission.Urgent, false}
	operatorRead   = access{operator.allows, operator.needs, admission.Read, false}
	manager        = access{(*token.Claims).Manages, "an operator's or bank's token", admission.Urgent, false}
	managerPayment = access{manager.allows, manager.needs, admission.Payment, false}
	keeper         = access{(*token.Claims).Maintains, "an operator's or upkeep token", admission.Urgent, false}
	keeperRead     = access{keeper.allows, keeper.needs, admission.Read, false}
	revoker        = access{func(c *token.Claims) bool { return c.Manages() || c.Maintains() }, "an operator's, bank's or upkeep token", admission.Urgent, false}
	planReader     = access{func(c *token.Claims) bool { return c.Audits() || c.Maintains() }, "an auditor's, operator's or upkeep token", admission.Read, false}
	keyHolder      = access{func(c *token.Claims) bool { return c.Operates() && c.Direct }, "a replica's own token", admission.Urgent, false}
	auditorOrBank  = access{func(c *token.Claims) bool { return c.Audits() || c.Role == token.Bank }, "an auditor's, operator's or bank's token", admission.Read, false}
	institution    = access{func(c *token.Claims) bool { return c.Pays() && c.Role != token.Holder }, "a bank's, gateway's or operator's token", admission.Payment, false}
)

var accessByProcedure = map[string]access{
	apiconnect.LedgerPayProcedure:               payer,
	apiconnect.LedgerPayBatchProcedure:          payer,
	apiconnect.LedgerPayDatedProcedure:          payer,
	apiconnect.LedgerPayDatedBatchProcedure:     payer,
	apiconnect.LedgerPlaceHoldProcedure:         payer,
	apiconnect.LedgerCaptureHoldProcedure:       payer,
	apiconnect.LedgerReleaseHoldProcedure:       payer,
	apiconnect.LedgerRefundProcedure:            payer,
	apiconnect.LedgerReturnPaymentProcedure:     managerPayment,
	apiconnect.LedgerSubmitMessageProcedure:     institution,
	apiconnect.LedgerRequestPaymentProcedure:    payer,
	apiconnect.LedgerPayRequestProcedure:        payer,
	apiconnect.LedgerDeclineRequestProcedure:    payer,
	apiconnect.LedgerListRequestsProcedure:      reader,
	apiconnect.LedgerCancelPaymentProcedure:     payer,
	apiconnect.LedgerGetPaymentProcedure:        reader,
	apiconnect.LedgerLookUpKeysProcedure:        reader,
	apiconnect.LedgerFindPaymentsProcedure:      reader,
	apiconnect.LedgerFindReferenceProcedure:     reader,
	apiconnect.LedgerGetReceiptProcedure:        reader,
	apiconnect.LedgerGetCheckpointProcedure:     anyoneRead,
	apiconnect.LedgerGetReceiptKeysProcedure:    anyoneRead,
	apiconnect.LedgerGetBalanceProcedure:        reader,
	apiconnect.LedgerListHoldsProcedure:         reader,
	apiconnect.LedgerGetStatementProcedure:      reader,
	apiconnect.LedgerListAccountsProcedure:      reader,
	apiconnect.LedgerGetBooksProcedure:          reader,
	apiconnect.LedgerGetAccountFeedProcedure:    reader,
	apiconnect.LedgerFollowAccountProcedure:     readerStream,
	apiconnect.LedgerGetHistoryProcedure:        auditor,
	apiconnect.LedgerFollowHistoryProcedure:     auditorStream,
	apiconnect.LedgerGetHashProcedure:           auditor,
	apiconnect.LedgerGetSettlementProcedure:     auditor,
	apiconnect.LedgerGetBankSettlementProcedure: auditorOrBank,
	apiconnect.LedgerCloseDayProcedure:          operator,
	apiconnect.LedgerListDaysProcedure:          anyoneRead,
	apiconnect.LedgerOpenAccountProcedure:       managerPayment,
	apiconnect.LedgerOpenAccountsProcedure:      managerPayment,
	apiconnect.LedgerDepositProcedure:           managerPayment,
	apiconnect.LedgerWithdrawProcedure:          managerPayment,
	apiconnect.LedgerCloseAccountProcedure:      managerPayment,
	apiconnect.LedgerRenameAccountProcedure:     managerPayment,
	apiconnect.LedgerLimitAccountProcedure:      managerPayment,
	apiconnect.LedgerFreezeProcedure:            manager,
	apiconnect.LedgerUnfreezeProcedure:          manager,
	apiconnect.LedgerIssueTokenProcedure:        manager,
	apiconnect.LedgerIssueTokensProcedure:       managerPayment,
	apiconnect.LedgerListTokensProcedure:        revoker,
	apiconnect.LedgerRevokeTokenProcedure:       revoker,
	apiconnect.LedgerSignInProcedure:            linkBearer,
	apiconnect.LedgerSetFourEyesProcedure:       operator,
	apiconnect.LedgerListApprovalsProcedure:     auditor,
	apiconnect.LedgerApproveProcedure:           operator,
	apiconnect.LedgerDeclineProcedure:           operator,
	apiconnect.LedgerGetAuditTrailProcedure:     auditor,
	apiconnect.LedgerRecordUpkeepProcedure:      keyHolder,
	apiconnect.LedgerPlanConjunctionProcedure:   keeper,
	apiconnect.LedgerListConjunctionsProcedure:  anyoneRead,
	apiconnect.LedgerCancelConjunctionProcedure: keeper,
	apiconnect.LedgerLoadContactsProcedure:      keeper,
	apiconnect.LedgerPreviewContactsProcedure:   keeper,
	apiconnect.LedgerClearContactsProcedure:     keeper,
	apiconnect.LedgerGetContactsProcedure:       planReader,
	apiconnect.LedgerSetCreditProcedure:         operator,
	apiconnect.LedgerGetCreditProcedure:         anyoneRead,
	apiconnect.LedgerSetLeadProcedure:           keeper,
	apiconnect.LedgerAcceptClockProcedure:       keeper,
	apiconnect.LedgerGetRosterProcedure:         keeper,
	apiconnect.LedgerAddOutpostProcedure:        operator,
	apiconnect.LedgerMoveOutpostProcedure:       operator,
	apiconnect.LedgerExcuseOutpostProcedure:     operator,
	apiconnect.LedgerRetireOutpostProcedure:     operator,
	apiconnect.LedgerRotateKeysProcedure:        keeper,
	apiconnect.LedgerSetReplicasProcedure:       keeper,
	apiconnect.LedgerTakeOverProcedure:          keeper,
	apiconnect.LedgerVouchProcedure:             keeper,
	apiconnect.LedgerGetStatusProcedure:         anyoneRead,
	apiconnect.LedgerLocateProcedure:            anyoneUrgent,
}

// accessOf leaves a procedure that is missing from the table to operators.
func accessOf(pattern string) access {
	if a, ok := accessByProcedure[pattern]; ok {
		return a
	}
	// Reflection, and the handler that tells a caller that it has misspelt a method.
	if strings.HasPrefix(pattern, "/grpc.reflection.") || strings.HasSuffix(pattern, "/") {
		return anyoneRead
	}
	return operatorRead
}

// watches reports whether calls to a pattern ask about the replica, and not about money.
func watches(pattern string) bool {
	switch pattern {
	case apiconnect.LedgerGetStatusProcedure, apiconnect.LedgerLocateProcedure, apiconnect.LedgerListConjunctionsProcedure:
		return true
	}
	_, ofLedger := accessByProcedure[pattern]
	return !ofLedger
}

// isLocal reports whether a procedure is about the replica that is called, so that no other can answer for it.
func isLocal(procedure string) bool {
	switch procedure {
	case apiconnect.LedgerGetStatusProcedure, apiconnect.LedgerLocateProcedure,
		apiconnect.LedgerVouchProcedure, apiconnect.LedgerTakeOverProcedure, apiconnect.LedgerRotateKeysProcedure, apiconnect.LedgerSetReplicasProcedure:
		return true
	}
	_, ofLedger := accessByProcedure[procedure]
	return !ofLedger
}

// stops reports whether calls to a pattern are how an operator stops an account or a token.
func stops(pattern string) bool {
	return pattern == apiconnect.LedgerFreezeProcedure || pattern == apiconnect.LedgerRevokeTokenProcedure
}
