package shard

// operationEvaluator decides, from the current state, whether an operation is answered, appended, forwarded or
// suspended. An operation carries what it has learned.
type operationEvaluator struct {
	*leadership
	peer        *peerView
	lease       *peerLease
	failover    *failoverController
	operations  *operationScheduler
	forwarder   *forwarder
	express     *expressReplicator
	readPacer   readPacer
	filesAtPeer fileCache

	// createTurn is nil before the first create.
	createTurn *createTurn
}
