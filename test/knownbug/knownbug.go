// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// Each such test has an entry in the README's known issues or, if it shows a proved limit, in journal/proved-limits.md.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Variable, if it is set in the environment, has marked tests run and fail as any other test does.
// It is off so that make test passes. Turn it on to see a known bug's failure while fixing it. Its gain was not measured, and it has
// no journal entry.
const Variable = "TIDEWATER_SHOW_KNOWN_BUGS"

// Expect runs test, which must fail with a message that matches the regular expression reason.
// If it passes, is skipped, crashes, races or fails otherwise, then t fails.
//
// A test can't take back a failure, so Expect runs t again in a process of its own. It must be the last thing that t does.
func Expect(t *testing.T, reason string, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(Variable) != "" {
		test(t)
		return
	}
	var names []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		names = append(names, "^"+regexp.QuoteMeta(name)+"$")
	}
	args := []string{"-test.run=" + strings.Join(names, "/")}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout="+time.Until(deadline).String())
	}
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), binary, args...)
	child.Env = append(os.Environ(), Variable+"=1")
	output, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Fatal(err)
	}
	if err := judge(child.ProcessState.ExitCode(), string(output), regexp.MustCompile(reason)); err != nil {
		t.Fatalf("%v\n\t| %s", err, strings.ReplaceAll(string(output), "\n", "\n\t| "))
	}
	t.Logf("failed as expected: %s", reason)
}

func judge(status int, output string, reason *regexp.Regexp) error {
	switch {
	case status == 0:
		return errors.New("this test is expected to fail, and did not. If the bug is gone, remove the mark and its entry in the README's known issues")
	case status != 1 || strings.Contains(output, "WARNING: DATA RACE"):
		return errors.New("this test is expected to fail, but it crashed or raced")
	case !reason.MatchString(output):
		return fmt.Errorf("this test is expected to fail with %q, and failed for another reason", reason)
	}
	return nil
}
