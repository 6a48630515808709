// Package keyring keeps an outpost's keys, and changes them while its links are dark (R22). It does no I/O.
//
// # Keys
//
// Each outpost has an admin key, which no replica holds. From it come numbered generations of secrets,
// which the replicas get in a Grant. A generation has a token key, an X25519 key and an Ed25519 key for receipts.
// Its public parts are a Card and a Warrant, signed by the admin key, so a stolen disk can't announce a generation.
//
// A link's key is the X25519 agreement of one generation from each end. No secret crosses a link, and
// any two generations make a key, however often either end has rotated in the dark.
// Generation 0 is what a network is founded with. Two ends at generation 0 use the founders' link key.
//
// # A rotation
//
// The ends of a link repeat notices to each other. A notice has the sender's card, and says which
// generations the sender holds, sends under and accepts. A sender moves to its new generation once the far end
// holds that card. The far end drops the old one once the sender has moved, and datagrams that were
// overtaken have had time to arrive. A card can also end earlier generations at once.
//
// # What the caller must do
//
// All that a Ring learns is in Known, which is public and only grows, so copies of any age can be
// merged in any order. The caller keeps it, shares it with the outpost's other replicas, and calls Settle
// when they all have the same.
package keyring
