# A new receiver stopped finality until every sender had its address

A tester (a model) showed it. Its cause, fix, test and cost are in [a sender depended on one address](backlog-aimed-at-unreachable-leader.md).
