"""Which certificates a client believes."""

import re
import ssl
from pathlib import Path
from typing import Any


def load_trust(ca_file: str | None) -> ssl.SSLContext:
    """Trusts the authority in a ca.crt, but not the certificates that the file lists as ended."""
    context = ssl.create_default_context(cafile=ca_file)
    ended = re.findall(r"Ended: (\S+) before generation (\d+)", Path(ca_file).read_text("latin-1") if ca_file else "")

    class Socket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            certificate: Any = self.getpeercert()
            subject = dict(pair for part in certificate["subject"] for pair in part)
            for outpost, oldest in ended:
                of_outpost = subject.get("commonName", "").endswith(f".{outpost}.meridian.invalid")
                if of_outpost and int(subject.get("serialNumber", 0)) < int(oldest):
                    raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, "its certificate was ended by `meridian keys rotate --now`")

    context.sslsocket_class = Socket
    return context
