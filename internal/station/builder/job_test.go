package builder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type deafHost struct{ Host }

func (deafHost) Step(epoch.Event) {}

// Each stream breaks after one block, and most blocks end among the rows of one key.
func TestACutPullResumesAtItsLastKey(t *testing.T) {
	dir := t.TempDir()
	founder := must(member.Create(dir, 8))
	rosters := must(member.OpenRosterStore(dir, founder.Atlas()))
	station := func() (member.ID, *link.Node) {
		self, l := must(member.Redeem(must(founder.Invite(member.Station)))), must(net.Listen("tcp", "127.0.0.1:0"))
		node := link.New(self, rosters, slog.New(slog.DiscardHandler))
		t.Cleanup(func() { node.Close() })
		go node.Serve(l)
		must(rosters.Merge(must(rosters.Roster().WithStation(self, l.Addr().String(), "", time.Now()))))
		return self.ID(), node
	}
	holder, holderNode := station()
	_, node := station()

	space, spans := extsort.NewSpace(t.TempDir(), 16<<20), prolly.Spans{{Lo: []byte("010"), Hi: []byte("060")}, {Lo: []byte("080")}}
	held, want := space.NewSet(), map[string]bool{}
	defer held.Close()
	w := held.NewWriter()
	for n := range 3000 {
		key, value := fmt.Sprintf("%03d", n/23), fmt.Sprintf("%0600d", n)
		if must(0, w.Add([]byte(key), []byte(value))); spans.Overlaps([]byte(key), []byte(key+"\x00")) {
			want[key+value] = true
		}
	}
	must(0, w.Close())
	holderNode.Handle(rowsMethod, func(ctx context.Context, stream *link.Stream) error {
		var req rowsRequest
		if err := stream.Recv(&req); err != nil {
			return err
		}
		wanted, err := req.spans()
		if err != nil {
			return err
		}
		p := packer{sets: []*extsort.Set{held}, spans: wanted}
		defer p.close()
		block := slices.Clone(must(p.next()))
		if err := stream.Send(rowsMessage{Block: block}); err != nil || must(p.next()) == nil {
			return err
		}
		return errors.New("the stream broke")
	})

	j := &job{Builder: &Builder{host: deafHost{}, x: &exchange.Exchange{Node: node}, scheduler: task.NewScheduler()}, spans: func() []byte { return packSpans(spans) }, pulled: space.NewSet()}
	defer j.pulled.Close()
	var from []byte
	pulls := 1
	for ; ; pulls++ {
		var e epoch.Pulled
		err := j.pull(t.Context(), epoch.Pull{Holder: holder, From: from}, &e)
		if e.Done {
			break
		} else if e.Reached == nil && pulls < 100 { // a dial may time out on a busy machine
			continue
		} else if slices.Compare(e.Reached, from) <= 0 {
			t.Fatalf("a pull from key %q reached %q: %v", from, e.Reached, err)
		}
		from = e.Reached
	}
	got, rows := map[string]bool{}, j.pulled.Read(nil, nil)
	defer rows.Close()
	for rows.Next() {
		got[string(rows.Key())+string(rows.Value())] = true
	}
	if !maps.Equal(got, want) || pulls < 3 {
		t.Fatalf("%d pulls brought %d rows of %d", pulls, len(got), len(want))
	}
}
