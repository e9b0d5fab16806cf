package tidewater

import (
	"bytes"
	"testing"
)

func TestARescueKeepsTheConflictOfAFieldThatWasUnsetAfterAPut(t *testing.T) {
	t.Parallel()
	for _, rescued := range []bool{false, true} {
		f := newFleet(t, 1, 4)
		shore, boat := desk{f.stations[0].Peer, t}, f.join("boat")
		shore.on("", putA(`"x":1,"y":1`))
		f.stations[0].sync()
		base, aboard := boat.sync().Root, desk{boat.Peer, t}
		aboard.on("", putA(`"x":2,"y":2`))
		aboard.on("", `{"op":"patch","id":"a","unset":["x"]}`)
		shore.on("", setA(`"x":3`))
		f.stations[0].sync()
		if rescued {
			boat = f.join("boat")
			desk{boat.Peer, t}.on(base, aboard.pendingEdits()...)
		}
		boat.sync()
		var conflicts bytes.Buffer
		check(t, boat.Conflicts(patient, "", &conflicts))
		if !bytes.Contains(conflicts.Bytes(), []byte(`"field":"x"`)) || bytes.Count(conflicts.Bytes(), []byte("\n")) != 1 {
			t.Errorf("with a rescue (%v), the conflicts are %q", rescued, &conflicts)
		}
	}
}
