package share_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/scenario"
)

// A storm gives the scenarios' world commands at random.
type storm struct {
	*world
	dice    *rand.Rand
	learned int
}

func (s *storm) do(format string, args ...any) { s.Do(strings.Fields(fmt.Sprintf(format, args...))) }

func (s *storm) pick(words string) string {
	all := strings.Fields(words)
	return all[s.dice.IntN(len(all))]
}

const (
	anySegment = "a b c d e f G H"
	anyStep    = "diff copy rescue list fetch survey replay search remake rebuild audit runs inventory retained logs"
)

// addRoot returns the digits of one that is new.
func (s *storm) addRoot(options string) (digits string) {
	s.learned++
	for commit := range 9 {
		digits += scenario.If(s.learned>>commit&1 == 1, fmt.Sprint(commit+1))
	}
	s.do("root 0%s %s%s %s %s", digits, s.pick(anySegment), s.pick(anySegment), s.pick("top - - - - -"), options)
	return "0" + digits
}

func (s *storm) pass(d time.Duration) {
	for end := s.Now + d; s.Now < end; s.Tick() {
		s.Now += share.Delay / 2
	}
}

func (s *storm) upset() {
	switch s.dice.IntN(4) {
	case 0:
		s.do("%s %s", s.pick("hold end end free"), s.pick(anyStep))
	case 1:
		s.do("%s %s", s.pick("fail free"), s.pick("replay remake rebuild audit runs inventory retained logs"))
	case 2:
		s.do("where %s %s", s.pick("copy rescue fetch search none"), s.pick(anySegment))
	default:
		s.pass(time.Duration(s.dice.IntN(20)) * time.Second)
	}
}

func (s *storm) event() {
	switch s.dice.IntN(6) {
	case 0:
		s.do("learn %s %s", s.addRoot(""), s.pick("late - -"))
	case 1:
		s.do("named %s", s.addRoot(""))
	case 2:
		s.machine.Doubt(share.Doubt{Marks: true}) // first, or the world would see the loss before the machine could
		s.do("lose %s", s.pick(anySegment))
	case 3:
		s.do("fleet %s %s", s.pick("large slack -"), s.pick("lost=b lost=bc -"))
	default:
		s.do("%s", s.pick("hurry job roster doubt"))
	}
}

// lacks names a retained root of which the station lacks something, if there is one.
func (s *storm) lacks() string {
	for _, r := range s.roots {
		if r.retained && (r.topLost || strings.ContainsFunc(r.segments, func(seg rune) bool { return !s.marked[byte(seg)] })) {
			return scenario.Show(r.Root)
		}
	}
	return ""
}

func eachStorm(t *testing.T, test func(*storm) error) {
	for seed := range uint64(300) {
		if err := test(&storm{world: newWorld(new(scenario.Script)), dice: rand.New(rand.NewPCG(seed, 0))}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestMachine_isWholeOnlyIfItIsAndOnceItCanBe(t *testing.T) {
	eachStorm(t, func(s *storm) error {
		s.do("start")
		for range 80 {
			s.upset()
			if s.event(); s.machine.Whole() && s.lacks() != "" {
				return fmt.Errorf("it is whole, but lacks part of %s", s.lacks())
			}
		}
		for step := range strings.FieldsSeq(anyStep) {
			s.do("free %s", step)
		}
		if s.pass(2 * time.Minute); !s.machine.Whole() || !s.machine.Ready() || s.machine.Lag(s.Now) > 0 || s.lacks() != "" {
			return fmt.Errorf("%d roots are left open; it lacks %q: %v", s.machine.Opened(), s.lacks(), s.machine.Failure())
		}
		return nil
	})
}

func TestRepair_endsWithAllHeldOrWithAFailure(t *testing.T) {
	eachStorm(t, func(s *storm) error {
		for range 20 {
			s.addRoot("retained")
			s.upset()
		}
		clear(s.held)
		s.do("start once head=1")
		if m := s.machine; m.UnderWay() || m.Failure() == nil && (m.Opened() > 0 || s.lacks() != "") {
			return fmt.Errorf("%d roots are left open, and it lacks %q", m.Opened(), s.lacks())
		}
		return nil
	})
}
