# Under a low limit of open files, clients' connections halted the replicas

**Found by** a model that reviewed the code and ran it under Linux's default limit.

**How it showed.** With 4,096 files allowed and 4,200 idle connections, replicas exited when their log next needed a file.

**Cause.** The limit of 10,000 connections was a constant.

**Fix.** Callers get half of the process's limit at most, and connections to the other replicas a quarter. The replica logs it if that is less than usual.

**Test.** `service.TestCallersGetHalfOfTheOpenFiles`.

**Cost.** Under a limit below 20,000 there are fewer connections. The service's unit sets far more.

The tester's script then held without paying anything, since its payer's idle connection was the first to be closed. [The patch](connections-halt-replicas.patch) has it connect again, and requires every payment.
