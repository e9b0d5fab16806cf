package judge

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/checker/history"
)

// The model takes kilobytes for each record, which is too much for millions. But what a record
// shows depends only on its own edits and on which commits a root holds, so the large profile's records are
// judged a share at a time. The one thing that shares must agree on is the order of commits.

// surveyShares is prime, so that every kind of record falls into every share.
const surveyShares = 101

// A share is the lines of input and output that are about some of the records.
// Share 0 has all that aren't about the large profile's, and so the markers.
type share struct {
	number        int
	stdin, stdout map[*history.Call][]string
}

// shareOf finds the share of a line without parsing it. A line that this misleads fits no record there.
func shareOf(line string) int {
	_, rest, _ := strings.Cut(line, `"`+history.SurveyPrefix)
	if len(rest) > history.SurveyDigits && rest[history.SurveyDigits] == '"' {
		if n, err := strconv.ParseUint(rest[:history.SurveyDigits], 10, 32); err == nil {
			return 1 + int(n%surveyShares)
		}
	}
	return 0
}

// divide returns share 0, and any others.
func divide(calls []*history.Call) []share {
	shares, surveyed := make([]share, 1+surveyShares), false
	for i := range shares {
		shares[i] = share{i, map[*history.Call][]string{}, map[*history.Call][]string{}}
	}
	split := func(lines []string) (split [1 + surveyShares][]string) {
		for _, line := range lines {
			n := shareOf(line)
			split[n], surveyed = append(split[n], line), surveyed || n > 0
		}
		return split
	}
	for _, c := range calls {
		in, out := split(c.Stdin), split(c.Stdout)
		for i, s := range shares {
			if in[i] != nil {
				s.stdin[c] = in[i]
			}
			if out[i] != nil {
				s.stdout[c] = out[i]
			}
		}
	}
	if !surveyed {
		return shares[:1]
	}
	return shares
}

// checkShares checks the answers about the other shares, with what j knows of roots and commits.
func (j *judge) checkShares(shares []share) {
	verdicts, rankings := make([]Verdict, len(shares)), make([]ranking, len(shares))
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for i, s := range shares {
		group.Go(func() error {
			other := j.forShare(s)
			other.checkAnswers()
			verdicts[i], rankings[i] = other.Verdict, other.ranking
			for _, c := range other.commits {
				c.edits, c.needs = nil, nil // the ranking would keep them all
			}
			return nil
		})
	}
	group.Wait() // nothing fails
	for i, v := range verdicts {
		j.Violations = append(j.Violations, v.Violations...)
		j.Records, j.ConflictLines, j.Unsure = j.Records+v.Records, j.ConflictLines+v.ConflictLines, j.Unsure+v.Unsure
		j.adopt(rankings[i])
	}
}

// forShare returns a judge of another share, whose commits have the bits and the pasts of j's.
func (j *judge) forShare(s share) *judge {
	other := newJudge(j.calls, j.reports, s)
	other.holds = j.holds
	for i, c := range other.commits {
		c.name, c.past = j.commits[i].name, j.commits[i].past
	}
	for _, c := range other.commits {
		if bad, sure := other.badInput(c); sure && bad && c.call.Exit == 0 {
			other.fail(Atomic, "bad input was committed", c.call)
		}
	}
	return other
}

// adopt adds the order of commits that another share's answers gave away.
func (j *judge) adopt(r ranking) {
	for winner, losers := range r {
		for loser := range losers {
			if !j.ranking.learn(j.commits[winner.bit], j.commits[loser.bit]) {
				j.fail(Conflicts, fmt.Sprintf("%s beats %s in one record, against the order that others show", winner.name, loser.name))
			}
		}
	}
}
