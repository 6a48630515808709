# A replica that was removed while it was down never said so

**Found by** a model that tested real processes. A model wrote this page.

**How it showed.** Started again, as by systemd after a reboot, it waited for a majority for ever, and told the operator to start the other replicas.

**Cause.** Its own network file and log still list it. Its peers have dropped its address, so no message can reach it.

**The fix.** A peer still writes keep-alives on the connections that the removed replica opens. That byte now says whether the peer has an address for it. The previous release ignores the byte's value.
The replica then says that it has been removed, in its log, its status and at `/readyz`. It doesn't exit, since systemd would start it again, and one peer's network file may be wrong.
