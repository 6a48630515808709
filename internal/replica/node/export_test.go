package node

// ReadBy is a read with a barrier of the test's own.
var ReadBy = (*Node).readBy
