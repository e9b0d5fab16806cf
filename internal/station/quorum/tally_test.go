package quorum_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

// TestTally runs votes that station a proposes. Each line of a vote is a station and its
// answer, and then any lives that it knows to be later than the first, such as b2.
func TestTally(t *testing.T) {
	ballots := map[string]quorum.Ballot{
		"agrees":   {Counts: true},
		"objects":  {Counts: true, Beyond: []history.Root{rootOf("9")}},
		"abstains": {},
		"is-stuck": {Stuck: true},
	}
	datadriven.RunTest(t, "testdata/tally", func(t *testing.T, d *datadriven.TestData) string {
		list := func(key string) (value string) {
			d.MaybeScanArgs(t, key, &value)
			return value
		}
		p := quorum.Proposal{
			Self:   member.ID{'a'},
			Roster: quorum.Roster{Witnesses: ids(list("witnesses")), Others: ids(strings.ReplaceAll(list("witnesses")+list("others"), "a", ""))},
			Askers: ids(list("askers")),
			Down:   func(id member.ID) bool { return strings.Contains(list("down"), names(id)) },
		}
		d.MaybeScanArgs(t, "bytes", &p.Bytes)
		tally := quorum.NewTally(p)
		out := fmt.Sprintf("asks %s\n", names(tally.Audience()...))
		for line := range strings.Lines(d.Input) {
			words := strings.Fields(line)
			if ballot, ok := ballots[words[1]]; ok {
				ballot.Lives = quorum.Lives{}
				for _, id := range p.Roster.Witnesses {
					ballot.Lives[id] = 1
				}
				for _, life := range words[2:] {
					ballot.Lives[member.ID{life[0]}] = int64(life[1] - '0')
				}
				tally.Count(ids(words[0])[0], ballot)
			} else if words[1] == "fails" {
				tally.Fail(ids(words[0])[0])
			} else {
				t.Fatalf("unknown answer %q", words[1])
			}
			if outcome, clear := tally.Outcome(); clear {
				out += fmt.Sprintf("after %s: %s\n", strings.Join(words, " "), describe(outcome))
			}
		}
		return out
	})
}
