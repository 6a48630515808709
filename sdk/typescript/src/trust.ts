import { checkServerIdentity, type ConnectionOptions } from "node:tls";

/** Trusts the authority in the text of a ca.crt, but not the certificates that it lists as ended. */
export function trusting(ca?: string): Pick<ConnectionOptions, "ca" | "checkServerIdentity"> {
  const ended = [...String(ca).matchAll(/Ended: (\S+) before generation (\d+)/g)];
  return {
    ca,
    checkServerIdentity(host, certificate) {
      const { CN = "", serialNumber = "0" } = { ...certificate.subject } as Record<string, string | undefined>;
      if (ended.some(([, outpost = "", oldest]) => CN.endsWith(`.${outpost}.meridian.invalid`) && Number(serialNumber) < Number(oldest))) {
        return Object.assign(new Error("its certificate was ended by `meridian keys rotate --now`"), { code: "CERT_REVOKED" });
      }
      return checkServerIdentity(host, certificate);
    },
  };
}
