package main

import (
	"fmt"
	"strings"
	"testing"

	"tidewater"
)

func TestStatusSaysWhatTheWitnessesWithstand(t *testing.T) {
	for sites, want := range map[string]string{
		"aabbcc": "6; syncs stay fresh with any 2 down, or any site; one that lies or is resumed from a snapshot does no harm",
		"aaabb":  "5; syncs stay fresh with any 2 down; one that lies or is resumed from a snapshot can do harm",
		"---":    "3; syncs stay fresh with any 1 down, or any site; one that lies or is resumed from a snapshot can do harm",
		"ab":     "2; syncs stay fresh with none down; one that lies or is resumed from a snapshot does no harm",
	} {
		stations := []tidewater.StationStatus{{Site: "a"}}
		for i, site := range sites {
			stations = append(stations, tidewater.StationStatus{Peer: fmt.Sprint(i), Site: strings.Trim(string(site), "-"), Witness: true})
		}
		if got := describeWitnesses(stations); got != want {
			t.Errorf("%s: %s", sites, got)
		}
	}
}
