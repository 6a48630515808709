# A firewall that dropped packets moved the lead only after a minute

Fixed. A model found it in the first fix of [a closed API port](leader-with-closed-api-port-stays.md), which has the account.
