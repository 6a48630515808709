// Package sdk has no code of its own. Its folders hold the clients for TypeScript and Python, and its test gives theirs a real network.
package sdk
