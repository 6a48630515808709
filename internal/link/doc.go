// Package link carries streams between outposts over one-way datagram links (R11), and repairs
// lost datagrams without waiting for a round trip (R12).
//
// # Guarantees
//
// Every committed entry that is not withheld reaches every outpost to which a path of lit links
// leads. So does each outpost's newest announcement: its watermark and its report. Entries may arrive
// late, twice or out of order. Datagrams that are damaged or forged are refused, and so are the
// entries and watermarks of an incarnation that has been closed. Sending stays within each link's rate.
//
// # How loss is repaired
//
// A payload of records is cut into a stripe of data and parity shards, one to a datagram, with the
// parity sized to the link's measured loss. The receiver rebuilds lost datagrams from the parity
// (unpack in receive.go, using package erasure).
//
// An outage takes whole stripes. A link with room sends parity across the stripes in flight
// (cover.go), from which the far end rebuilds them (row.go). When the opposite link shows an outage,
// what was sent into it goes again at once, and later stripes are fitted between outages
// (outage.go). Whatever is still lost shows as a gap in a report, and is sent again (plan.go).
//
// Two lanes share each link. The live lane floods new entries once (live.go), along the quickest
// paths (routes.go). The backlog lane sends whatever the far end has not reported and is not in
// flight, and never gives up (backlog.go). Package frame encrypts the datagrams, aim.go chooses
// the address at the far outpost that each goes to, and package udp carries and copies them.
//
// # How links are measured
//
// The stated delay and rate are first guesses. Senders add beacons (beacon.go) and probes
// (probe.go), receivers measure from them (gauge.go), and reports spread the results (learn.go).
// conditions.go gives the best that is known. A wrong measurement costs only time.
//
// # How a contact plan is followed
//
// The plan gives each link's passes and gaps (schedule.go). A link rests in a gap, unless it is found
// to be lit (passes.go), and routes count the waits at relays (relays.go). A wrong plan costs only
// time.
//
// # What the caller must do
//
// Every replica runs a Links and hears every datagram, but only the leader sends. The caller must:
//
//   - pass every datagram that arrives to Deliver;
//   - show only committed state in Holdings, which the links poll;
//   - call SetLeading when the replica gains or loses leadership;
//   - while it is the leader, commit what Take returns, and commit Cursor about every ten mission
//     seconds.
//
// Durations in this package are mission time unless they say otherwise.
package link
