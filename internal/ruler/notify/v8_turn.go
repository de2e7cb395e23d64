package notify

// awaitTurnAtV8 has a new leader cut no page short for a minute, unless it has an answer. Version 8 cannot commit what
// an earlier leader has learnt.
func (d *Dispatcher) awaitTurnAtV8(state *routeState) {
	if state.turnUnknown && d.Clock.Mono()-d.inFlight.leaderSince < unknownTurnGrace {
		state.longestTurn = anyTurn
	}
}
