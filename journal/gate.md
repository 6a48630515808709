# One gate

A model wrote this.

## What no handler can see

net/http holds a goroutine for an HTTP/2 answer after its handler has returned, and answers some requests with no handler at all. So package `front` counts streams by their frames, and reads no further while a connection has a few that no handler has found memory for.
