package sites

// scenario holds the bounds of one search. Every budget is a total over both sites.
// A Detach that the ingestion of a Takeover forces does not count against budget.detaches.
type scenario struct {
	name   string
	budget budget
	// fullBudget replaces budget under the test flag -full.
	fullBudget      budget
	envelopeCount   uint8
	terminalVersion uint8 // the step after this version is Purge
	roundTrips      bool  // include one read by round trip
	retries         bool  // include idempotency keys
	expressCopies   bool  // include copies of envelopes sent ahead of the log
	keepChecks      bool  // include a Detach that decides on its Creates later
}

// The budgets list creates, steps, detaches, takeovers, transfers, witness restarts and site losses.
var exhaustiveScenarios = []scenario{
	{name: "core", envelopeCount: 1, terminalVersion: 9, budget: budget{1, 1, 2, 1, 0, 0, 0}, fullBudget: budget{1, 2, 3, 2, 0, 0, 0}},
	{name: "transfer", envelopeCount: 1, terminalVersion: 9, budget: budget{1, 1, 1, 1, 2, 0, 0}, fullBudget: budget{1, 2, 2, 1, 2, 0, 0}},
	{name: "purge", envelopeCount: 1, terminalVersion: 2, budget: budget{1, 2, 1, 1, 1, 0, 0}, fullBudget: budget{1, 3, 2, 1, 1, 0, 0}},
	{name: "round-trip", envelopeCount: 1, terminalVersion: 9, roundTrips: true, budget: budget{1, 1, 1, 1, 1, 0, 0}, fullBudget: budget{1, 2, 2, 1, 1, 0, 0}},
	{name: "retry", envelopeCount: 2, terminalVersion: 9, retries: true, budget: budget{3, 1, 1, 1, 0, 0, 0}, fullBudget: budget{3, 2, 2, 1, 0, 0, 0}},
	{name: "retry-reseed", envelopeCount: 2, terminalVersion: 9, retries: true, expressCopies: true, budget: budget{2, 0, 1, 1, 0, 0, 1}, fullBudget: budget{3, 0, 2, 1, 1, 0, 1}},
	{name: "keep-check", envelopeCount: 2, terminalVersion: 9, retries: true, keepChecks: true, budget: budget{2, 0, 2, 1, 0, 0, 0}, fullBudget: budget{2, 1, 3, 2, 0, 0, 0}},
	{name: "witness", envelopeCount: 1, terminalVersion: 9, budget: budget{1, 1, 1, 1, 0, 1, 0}, fullBudget: budget{1, 1, 2, 1, 0, 2, 0}},
	{name: "reseed", envelopeCount: 1, terminalVersion: 9, budget: budget{1, 1, 1, 1, 0, 0, 1}, fullBudget: budget{1, 2, 2, 2, 0, 0, 1}},
	{name: "express", envelopeCount: 1, terminalVersion: 9, expressCopies: true, budget: budget{1, 2, 1, 1, 0, 0, 1}, fullBudget: budget{1, 2, 2, 1, 1, 0, 1}},
}

var randomWalkScenario = scenario{
	name: "random", envelopeCount: 4, terminalVersion: 4, roundTrips: true, retries: true, expressCopies: true,
	budget: budget{creates: 6, steps: 14, detaches: 10, takeovers: 6, transfers: 6, witnessRestarts: 2, siteLosses: 2},
}
