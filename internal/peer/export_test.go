package peer

// NewsRequest is for the tests, which are an external package as their harness imports this one.
var NewsRequest = (*Peer).newsRequest
