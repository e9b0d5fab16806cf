package assembler_test

import (
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// sealedAmongHundreds returns an epoch that both sides have built. It has one segment in each of ten groups, whose last two stations are on the other side.
func sealedAmongHundreds(out *epoch.Outbox) *assembler.Assembler {
	var second []member.ID
	for group := range byte(10) {
		second = append(second, member.ID{group, 3}, member.ID{group, 4})
	}
	e := assembler.Epoch{Large: true, Here: member.ID{99}, Sides: epoch.NewSides(1, second), Commits: epoch.Commits{Plan: history.Plan{Parts: make([]history.Part, 1)}}}
	a := assembler.New(0, e, groupedFleet{new(world), member.LargeFleet, map[member.ID][]float64{}}, out)
	for _, stage := range []epoch.Stage{epoch.Documents, epoch.Indexes} {
		divided := epoch.Divided{Stage: stage, Touches: make([]epoch.Bits, 10)}
		for group := range byte(10) {
			divided.Tasks.Add(prolly.Task{Span: prolly.Span{Lo: []byte{group}}})
			divided.Weights = append(divided.Weights, 1000)
		}
		a.Divided(0, divided)
		for _, action := range out.Take() {
			if down, ok := action.(epoch.SendDown); ok {
				result := epoch.Result{Rows: epoch.Rows{Name: down.Order.Name}, Segments: []prolly.Subtree{{Anchor: down.Order.Tasks[0].Span.Lo}}}
				a.Report(0, down.To, epoch.Report{Name: down.Order.Name, Result: &result})
			}
		}
		a.Assembled(0, epoch.Assembled{})
	}
	a.Twinned()
	out.Take()
	return a
}

func TestASealedShareIsMadeAgainOnlyIfItsTwinIsOutOfReachToo(t *testing.T) {
	for name, c := range map[string]struct {
		across member.ID
		orders int
	}{"in another group": {member.ID{7, 3}, 0}, "in its own": {member.ID{0, 3}, 2}} {
		t.Run(name, func(t *testing.T) {
			var out epoch.Outbox
			a := sealedAmongHundreds(&out)
			a.Benched(0, member.ID{0, 1}, epoch.ThinLink)
			a.Benched(0, c.across, epoch.ThinLink)
			if orders := len(out.Take()); a.Root() == nil || orders != c.orders {
				t.Errorf("there were %d orders, and the root is %v", orders, a.Root())
			}
		})
	}
}
