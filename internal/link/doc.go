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
// (packages stripes and erasure).
//
// A stripe is sent once, by the live lane (live.go), which floods new entries along the quickest paths (routes.go).
//
// Everything else goes in groups, of which every shard that arrives counts (R18): a backlog, what stripes have lost, and
// copies in case they have. The repair lane (repair.go) sends them, and never gives up. Package group cuts and codes them, package
// policy chooses which to send, and package kept stores them at the far end (keeper.go). state.go says how far a sender trusts its link.
//
// When no group is sure to be needed, a long link sends a sheaf, which is parity across the whole backlog (package sheaf,
// sheaves_out.go and sheaves_in.go).
//
// Payments' details go only to their payees' outposts, in parcels (R26). Both lanes carry those behind the entries, and
// relays hold them in package carried (parcels.go).
//
// Package pace shares each link's rate between the two lanes, package frame
// encrypts the datagrams, notices.go changes their keys, aim.go chooses the address at the far outpost that each goes to and moves on from a dead one, and package
// udp carries and copies them.
//
// # How links are measured
//
// The stated delay is a first guess. Senders add beacons (beacon.go), receivers measure from them
// (gauge.go), and reports spread the results (learn.go). conditions.go gives the best that is known.
// A wrong measurement costs only time. Every replica also calls on each link, to find out if it alone
// can't be heard (rollcall.go).
//
// # How a contact plan is followed
//
// The plan gives each link's passes and gaps (schedule.go). A link rests in a gap, unless it is found
// to be lit (passes.go, verdicts.go), and routes count the waits at relays (relays.go). A wrong plan costs only
// time.
//
// # What the caller must do
//
// Every replica runs a Links and hears every datagram, but only the leader sends entries.
// The caller must:
//
//   - pass every datagram that arrives to Deliver;
//   - show only committed state in Holdings, which the links poll;
//   - call SetLeading when the replica gains or loses leadership;
//   - while it is the leader, commit what Take returns, and commit Cursor about every ten mission
//     seconds.
//
// Durations in this package are mission time unless they say otherwise.
package link
