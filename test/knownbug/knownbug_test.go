package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const behaviour = "TIDEWATER_TEST_BEHAVIOUR"

func TestAMarkedTest(t *testing.T) {
	Expect(t, "the stated reason", func(t *testing.T) {
		switch os.Getenv(behaviour) {
		case "passes":
		case "skips":
			t.SkipNow()
		case "crashes":
			panic("the stated reason")
		case "fails otherwise":
			t.Fatal("another reason")
		default:
			t.Fatal("the stated reason")
		}
	})
}

func TestAMarkedTestPassesOnlyIfItFailsForTheStatedReason(t *testing.T) {
	t.Setenv(Variable, "")
	for does, want := range map[string]string{
		"fails": "PASS", "passes": "and did not", "skips": "and did not", "crashes": "it crashed", "fails otherwise": "for another reason",
	} {
		t.Setenv(behaviour, does)
		output, err := exec.Command(os.Args[0], "-test.run=^TestAMarkedTest$").CombinedOutput()
		if (err == nil) != (does == "fails") || !strings.Contains(string(output), want) {
			t.Errorf("a marked test that %s gave %v:\n%s", does, err, output)
		}
	}
}
