//go:build unix

package main

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater/tools/internal/fleet"
)

func do(t *testing.T, c command, dir string, args ...string) fleet.Fleet {
	t.Helper()
	flags := flag.NewFlagSet("", flag.PanicOnError)
	run := c(flags)
	flags.Parse(args)
	if err := run(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	f, _ := load(dir) // none after down --remove
	t.Cleanup(func() { f.Kill() })
	return f
}

func TestTwoSharesOfAFleetGoUpAndDown(t *testing.T) {
	here, there := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
	first := do(t, up, here, "--stations", "2", "--boats", "0", "--records", "500")
	if do(t, down, here); slices.ContainsFunc(first, (*fleet.Peer).Running) {
		t.Fatal("a peer runs after down")
	}
	first = do(t, up, here)

	invite, err := first[0].Do(t.Context(), "invite", "--role", fleet.Boat)
	if err != nil {
		t.Fatal(err)
	}
	tokens := filepath.Join(t.TempDir(), "tokens")
	if err := os.WriteFile(tokens, []byte("boat "+invite.Token+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	second := do(t, up, there, "--binary", first[0].Binary, "--peer", first[1].Addr(), "--tokens", tokens)
	if err := second.Sync(t.Context()); err != nil {
		t.Fatal(err)
	}
	if out, err := second[0].Output(t.Context(), "query"); err != nil || bytes.Count(out, []byte("\n")) != 500 {
		t.Errorf("the second share's boat finds %d records, want 500: %v", bytes.Count(out, []byte("\n")), err)
	}

	for _, dir := range []string{there, here} {
		do(t, down, dir, "--remove")
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%s is left after down --remove", dir)
		}
	}
}
