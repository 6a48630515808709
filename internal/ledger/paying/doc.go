// Package paying answers batches. It replays a key's first answer (R7), or else has the request
// authorized (R6), stamps it, and makes it the next entry of the outpost's own stream.
package paying
