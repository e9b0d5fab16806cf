package harness

import (
	"context"
	"testing"
	"time"

	"tidewater"
)

// Patient is for what must succeed, however busy the machine; Hasty for what must be unreachable.
var (
	Patient = tidewater.WithTimeout(context.Background(), time.Minute)
	Hasty   = tidewater.WithTimeout(context.Background(), 300*time.Millisecond)
)

// Must unwraps a result. Its panic shows the failing line.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func Eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// Brief is a retention that has passed by the time that anybody looks.
const Brief = time.Millisecond

// AWhile is for a call that must get as far as a station's answer, and must then fail.
var AWhile = tidewater.WithTimeout(Patient, 4*time.Second)
