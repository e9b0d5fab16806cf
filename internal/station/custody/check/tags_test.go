package check

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestTagOf(t *testing.T) {
	data := make([]byte, 1<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	delta := chunk.Pack(chunk.New(append(bytes.Clone(data), 1)), chunk.New(data))
	var bundle chunk.Bundle
	bundle.Add(delta)
	if err := new(chunk.Unbundler).Each(bundle.Seal(), func(f chunk.Frame) error {
		if f.Base.IsZero() || tagOf(f) != tagOf(delta) {
			t.Error("a delta has another tag once it has been sent")
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*chunk.Frame){
		"hash": func(f *chunk.Frame) { f.Hash[31]++ },
		"base": func(f *chunk.Frame) { f.Base[chunk.StubSize-1]++ },
		"body": func(f *chunk.Frame) { f.Body[len(f.Body)-1]++ },
	} {
		other := delta
		other.Body = bytes.Clone(delta.Body)
		if change(&other); tagOf(other) == tagOf(delta) {
			t.Errorf("the tag leaves out the %s", name)
		}
	}
}

// Version 2 of a segment is made of version 1 and frames a and b, and version 3 of that and c. A is a with a fault.
func TestTakeOff(t *testing.T) {
	frames := func(names string) (list []chunk.Frame) {
		for _, name := range []byte(names) {
			list = append(list, chunk.Frame{Hash: chunk.Hash{name | ' '}, Body: []byte{0, name}})
		}
		return list
	}
	version := func(n byte) prolly.Subtree { return prolly.Subtree{Hash: chunk.Hash{n}} }
	type words map[uint16][]string // by station, the frames that it lists for version 2, as often as it says so
	for name, c := range map[string]struct {
		came           string
		said           words
		before         func(*Checker)
		unread, walked string
	}{
		"both_agree":             {"abc", words{1: {"ab"}, 2: {"ab"}}, nil, "", ""},
		"one_is_silent":          {"abc", words{1: {"ab"}}, nil, "ab", "23"},
		"one_says_it_twice":      {"Abc", words{1: {"Ab", "Ab"}}, nil, "ab", "23"},
		"one_repeats_a_frame":    {"Abc", words{1: {"AAb"}, 2: {"ab"}}, nil, "a", "23"},
		"wrong_on_the_way":       {"Abc", words{1: {"ab"}, 2: {"ab"}}, nil, "a", "23"},
		"wrong_and_vouched_for":  {"Abc", words{1: {"Ab"}, 2: {"ab"}}, nil, "a", "23"},
		"left_out":               {"ac", words{1: {"ab"}, 2: {"ab"}}, nil, "", "23"},
		"left_out_and_unlisted":  {"ac", words{1: {"a"}, 2: {"ab"}}, nil, "", "23"},
		"one_more_than_was_made": {"abcd", words{1: {"ab"}, 2: {"ab"}}, nil, "d", ""},
		"old_one_is_not_held": {"abc", words{1: {"ab"}, 2: {"ab"}}, func(ch *Checker) {
			_ = ch.marks.Unmark([]chunk.Hash{{1}})
		}, "", "23"},
		"old_one_is_unchecked": {"abc", words{1: {"ab"}, 2: {"ab"}}, func(ch *Checker) {
			ch.arrivals.backlog.segments = []chunk.Hash{{1}}
		}, "", "123"},
		"old_one_may_be_damaged": {"abc", words{1: {"ab"}, 2: {"ab"}}, (*Checker).Damaged, "", "23"},
	} {
		t.Run(name, func(t *testing.T) {
			ch, sh := checkerWithStore(t), shipment{}
			ch.store.PassAudit(ch.store.BeginAudit())
			if err := ch.marks.MarkWhole([]prolly.Subtree{version(1), version(2), version(3)}); err != nil {
				t.Fatal(err)
			} else if c.before != nil {
				c.before(ch)
			}
			b := &ch.arrivals.backlog
			b.frames, b.segments = unchecked(frames(c.came)...), append(b.segments, chunk.Hash{2}, chunk.Hash{3})
			for _, f := range b.frames {
				sh.tags = append(sh.tags, f.tag)
			}
			tally := newTally([]shipment{sh})
			say := func(station uint16, n byte, names string) {
				builder, w := new(Checker), Written{}
				for _, f := range frames(names) {
					w.Add(f)
				}
				builder.Built(version(n), []prolly.Subtree{version(n - 1)}, w)
				made, _ := builder.serveMade(t.Context(), member.Member{}, []chunk.Hash{{9}, {n}})
				if len(made) != 1 || made[0].Position != 1 {
					t.Fatalf("the builder answers %v", made)
				}
				tally.add(station, chunk.Hash{n}, made[0])
			}
			for station := uint16(1); station <= 2; station++ {
				for _, names := range c.said[station] {
					say(station, 2, names)
				}
				say(station, 3, "c")
			}
			ch.takeOff(tally)
			var unread, walked []byte
			for _, f := range b.frames {
				unread = append(unread, f.hash[0])
			}
			for _, h := range b.segments {
				walked = append(walked, '0'+h[0])
			}
			if string(unread) != c.unread || string(walked) != c.walked {
				t.Errorf("frames %q and versions %q are left to check", unread, walked)
			}
		})
	}
}

func TestArrivals_next(t *testing.T) {
	now := time.Now()
	long := now.Add(-time.Hour)
	for name, c := range map[string]struct {
		quietSince, asked, lastFrame, shipped time.Time // zero if there is no copy, or no shipment
		want                                  checkStep
	}{
		"busy":                   {quietSince: now, shipped: now, want: awaitLull},
		"busy_for_long":          {quietSince: now, shipped: long, want: askBuilders},
		"idle":                   {quietSince: long, shipped: now, want: askBuilders},
		"idle_and_has_asked":     {quietSince: long, want: readCopies},
		"busy_but_asked":         {quietSince: now, asked: now, want: readCopies},
		"frames_are_coming":      {quietSince: long, asked: now, lastFrame: now, want: awaitLull},
		"a_copy_is_at_a_stand":   {quietSince: long, lastFrame: long, want: readCopies},
		"frames_come_for_a_time": {quietSince: long, lastFrame: now, shipped: long, want: askBuilders},
	} {
		a := arrivals{backlog: backlog{since: new(int64), asked: c.asked}, lastFrame: c.lastFrame}
		if !c.lastFrame.IsZero() {
			a.copies++
		}
		if !c.shipped.IsZero() {
			a.backlog.shipments = []shipment{{at: c.shipped}}
		}
		step, taken := a.next(now, c.quietSince)
		if step != c.want || step == askBuilders && (len(taken) != 1 || a.backlog.shipments != nil) {
			t.Errorf("%s: step %d, with %d shipments", name, step, len(taken))
		}
	}
}
