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
}

func anyone(*token.Claims) bool { return true }

var (
	linkBearer     = access{anyone, "", admission.Payment}
	payer          = access{(*token.Claims).Pays, "a token that may pay", admission.Payment}
	reader         = access{anyone, "", admission.Read}
	readerStream   = access{anyone, "", admission.Stream}
	anyoneUrgent   = access{anyone, "", admission.Urgent}
	auditor        = access{(*token.Claims).Audits, "an auditor's or operator's token", admission.Read}
	auditorStream  = access{auditor.allows, auditor.needs, admission.Stream}
	auditorOrBank  = access{func(c *token.Claims) bool { return c.Audits() || c.Role == token.Bank }, "an auditor's, operator's or bank's token", admission.Read}
	operator       = access{(*token.Claims).Operates, "an operator's token", admission.Urgent}
	operatorRead   = access{operator.allows, operator.needs, admission.Read}
	manager        = access{(*token.Claims).Manages, "an operator's or bank's token", admission.Urgent}
	managerPayment = access{manager.allows, manager.needs, admission.Payment}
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
	apiconnect.LedgerCancelPaymentProcedure:     payer,
	apiconnect.LedgerGetPaymentProcedure:        reader,
	apiconnect.LedgerLookUpKeysProcedure:        reader,
	apiconnect.LedgerFindPaymentsProcedure:      reader,
	apiconnect.LedgerFindReferenceProcedure:     reader,
	apiconnect.LedgerGetReceiptProcedure:        reader,
	apiconnect.LedgerGetCheckpointProcedure:     reader,
	apiconnect.LedgerGetReceiptKeysProcedure:    reader,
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
	apiconnect.LedgerListDaysProcedure:          reader,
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
	apiconnect.LedgerListTokensProcedure:        manager,
	apiconnect.LedgerRevokeTokenProcedure:       manager,
	apiconnect.LedgerSignInProcedure:            linkBearer,
	apiconnect.LedgerPlanConjunctionProcedure:   operator,
	apiconnect.LedgerListConjunctionsProcedure:  reader,
	apiconnect.LedgerCancelConjunctionProcedure: operator,
	apiconnect.LedgerLoadContactsProcedure:      operator,
	apiconnect.LedgerPreviewContactsProcedure:   operator,
	apiconnect.LedgerClearContactsProcedure:     operator,
	apiconnect.LedgerGetContactsProcedure:       auditor,
	apiconnect.LedgerSetCreditProcedure:         operator,
	apiconnect.LedgerGetCreditProcedure:         reader,
	apiconnect.LedgerSetLeadProcedure:           operator,
	apiconnect.LedgerAcceptClockProcedure:       operator,
	apiconnect.LedgerGetRosterProcedure:         operator,
	apiconnect.LedgerAddOutpostProcedure:        operator,
	apiconnect.LedgerMoveOutpostProcedure:       operator,
	apiconnect.LedgerExcuseOutpostProcedure:     operator,
	apiconnect.LedgerRetireOutpostProcedure:     operator,
	apiconnect.LedgerRotateKeysProcedure:        operator,
	apiconnect.LedgerSetReplicasProcedure:       operator,
	apiconnect.LedgerTakeOverProcedure:          operator,
	apiconnect.LedgerVouchProcedure:             operator,
	apiconnect.LedgerGetStatusProcedure:         reader,
	apiconnect.LedgerLocateProcedure:            anyoneUrgent,
}

// accessOf leaves a procedure that is missing from the table to operators.
func accessOf(pattern string) access {
	if a, ok := accessByProcedure[pattern]; ok {
		return a
	}
	// Reflection, and the handler that tells a caller that it has misspelt a method.
	if strings.HasPrefix(pattern, "/grpc.reflection.") || strings.HasSuffix(pattern, "/") {
		return reader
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
