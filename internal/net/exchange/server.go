package exchange

import (
	"tidewater/internal/net/link"
)

// A server is the end of an Exchange that answers. Each of its methods is in the file of its request.
type server struct {
	*Exchange

	callTurns, upkeepTurns turns // of stations' bulk walks
	gathers                shared[struct{}]
	traffic                traffic
}

// turnsOf returns the queue of a bulk walk. Upkeep has its own, as it gives way to calls while it holds a place.
func (x *server) turnsOf(upkeep bool) *turns {
	if upkeep {
		return &x.upkeepTurns
	}
	return &x.callTurns
}

// Serve starts answering other members.
func (x *Exchange) Serve(library Library) {
	x.library = library
	s := x.server
	x.Node.Handle(walkMethod, s.serveWalk)
	x.Node.Handle(bulkWalkMethod, s.serveBulkWalk)
	if x.isStation() {
		x.Node.Handle(deliverMethod, s.serveDeliver)
		x.Node.Handle(parcelMethod, s.serveParcel)
		link.HandleCall(x.Node, sealsMethod, s.serveSeals)
		link.HandleCall(x.Node, vouchMethod, s.serveVouch)
	}
	x.Node.Handle(recipesMethod, s.serveRecipes)
	link.HandleCall(x.Node, weighRecipesMethod, s.serveWeighRecipes)
	x.Node.Handle(pagesMethod, s.servePages)
	link.HandleCall(x.Node, echoMethod, serveEcho)
	link.HandleCall(x.Node, seekMethod, s.serveSeek)
	link.HandleCall(x.Node, countMethod, s.serveCount)
	link.HandleCall(x.Node, weighMethod, s.serveWeigh)
	link.HandleCall(x.Node, estimateMethod, s.serveEstimate)
	link.HandleCall(x.Node, runsMethod, s.serveRuns)
	link.HandleCall(x.Node, locateMethod, s.serveLocate)
	link.HandleCall(x.Node, rosterMethod, s.serveRoster)
	link.HandleCall(x.Node, RosterNewsMethod, s.serveRosterNews)
}
