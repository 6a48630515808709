# No sender went round the dead receivers of a one-way ring

A tester (a model) showed it. Its cause, fix, test and cost are in [a sender depended on one address](backlog-aimed-at-unreachable-leader.md).
