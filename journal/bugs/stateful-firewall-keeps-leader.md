# A firewall that refused only new connections did not move the lead

Fixed. A model found it in the first fix of [a closed API port](leader-with-closed-api-port-stays.md), which has the account.
