package atlas

import (
	"errors"
	"testing"
	"time"
)

func TestAReadOfTheHeadOutlastsAnyRetention(t *testing.T) {
	p := newSea(t, 4).add()
	p.commit(put("a", ""))
	p.settle()
	head, release, err := p.ResolveToRead(ctx, "")
	check(t, err)
	p.commit(put("b", ""))
	p.settle()
	const anyAge = -time.Hour
	must(p.Expire(ctx, anyAge, nil))
	if answer, err := p.ask(head.Version, Query{}); err != nil || len(answer) != 1 {
		t.Fatalf("the head moved before it was read, which gave %v, %v", answer, err)
	}
	release()
	must(p.Expire(ctx, anyAge, nil))
	if _, err := p.ask(head.Version, Query{}); !errors.Is(err, ErrCollected) {
		t.Errorf("once the read was over, another gave %v", err)
	}
}
