package judge

import (
	"math/big"
	"slices"

	"tidewater/tools/checker/history"
)

// requestMessage is how log lists the commit that recompute adds.
const requestMessage = "Recompute the root from all commits"

// A request is such a commit. It has no marker, so only other commits show whether a root holds it.
type request struct {
	call   *history.Call
	past   set // some of its ancestors
	sequel set // some of its descendants
}

func (j *judge) requests() (requests []request) {
	for _, c := range j.calls {
		if c.Args[0] != "recompute" {
			continue
		}
		r := request{c, new(big.Int), new(big.Int)}
		var holders []string // the roots that this call returned, or a later one on its disk
		for _, other := range j.calls {
			if s, _ := j.head(other); s != nil && other.Disk == c.Disk && j.before(other, c) {
				r.past = union(r.past, s)
			}
			if other.Args[0] == "recompute" && other.Disk == c.Disk && other.Exit == 0 && (other == c || j.before(c, other)) {
				holders = append(holders, j.reports[other].Root)
			}
		}
		for _, commit := range j.commits {
			if parent, _ := commit.call.Flag("root"); slices.Contains(holders, parent) {
				r.sequel = with(r.sequel, commit)
			}
		}
		requests = append(requests, r)
	}
	return requests
}

// mayHold reports whether a root with the commits s, which c returned or read, can hold the request.
func (j *judge) mayHold(r request, c *history.Call, s set) bool {
	return !j.before(c, r.call) && minus(r.past, s).Sign() == 0
}

func (r request) heldBy(s set) bool { return new(big.Int).And(r.sequel, s).Sign() != 0 }

// inDoubt counts the requests that such a root may hold or lack. Each doubles the names that the set can have.
func (j *judge) inDoubt(requests []request, c *history.Call, s set) (n int) {
	for _, r := range requests {
		if j.mayHold(r, c, s) && !r.heldBy(s) {
			n++
		}
	}
	return n
}

// checkRequests checks how many requests a log lists. One whose call failed may not have been saved.
func (j *judge) checkRequests(log *history.Call, s set, listed int) {
	least, most := 0, 0
	for _, r := range j.requests() {
		if j.mayHold(r, log, s) {
			most++
		}
		if r.call.Exit == 0 && r.heldBy(s) {
			least++
		}
	}
	if listed < least || listed > most {
		j.fail(Listed, "a log lacks a request to recompute, or adds one", log)
	}
}
