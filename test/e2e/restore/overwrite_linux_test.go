package restore_test

import (
	"os"
	"os/exec"
	"testing"

	. "tidewater/test/harness"
)

func TestRestore_overTheFolder(t *testing.T) {
	for name, test := range map[string]struct {
		script string
		fresh  bool
	}{
		"tar":            {script: `tar -C "$0" -c . | tar -C "$1" -x`},
		"cp_with_times":  {script: `cp -a "$0/." "$1"`},
		"cp":             {script: `cp -r "$0/." "$1"`},
		"emptied_first":  {script: `find "$1" -type f -delete && cp -a "$0/." "$1"`},
		"only_the_packs": {script: `cp -a "$0"/store/*.pack "$0/store/receipt" "$1/store"`},
		"no_restore":     {script: `chmod -R go= "$1" && cp -al "$1" "$0/links" && mv "$1" "$1.x" && mv "$1.x" "$1"`, fresh: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := Witnesses(t, 1)
			only, backup := s[0], t.TempDir()
			settleFresh(only, 1)
			Stop(only)
			Check(t, exec.Command("cp", "-a", only.Dir+"/.", backup).Run())
			Start(only)
			settleFresh(only, 2)
			Reboot(only)
			restore := exec.Command("sh", "-c", test.script, backup, only.Dir)
			restore.Stderr = os.Stderr
			Check(t, restore.Run())
			for range 2 {
				if Start(only); only.MustSync().Fresh != test.fresh || only.Has(IDOf(2)) != test.fresh {
					t.Fatalf("the sync is fresh: %v, and has the later commit: %v", only.MustSync().Fresh, only.Has(IDOf(2)))
				}
				Reboot(only)
			}
		})
	}
}

func TestRestore_overABoatTakesNoCommitForUnsent(t *testing.T) {
	t.Parallel()
	f, _ := Witnesses(t, 1)
	boat, backup := f.Join("boat"), t.TempDir()
	boat.MustCommit(Put(1))
	Check(t, boat.Core().DB.Commits.Seal())
	tip := boat.Core().DB.Head().Tips[0]
	boat.Reopen(boat.Options(), func() { Check(t, exec.Command("cp", "-a", boat.Dir+"/.", backup).Run()) })
	if !boat.Core().DB.Commits.IsUnsent(tip.Writer, tip.Seq) {
		t.Fatal("the commit counts as sent before it has left")
	}
	boat.MustSync()
	boat.Reopen(boat.Options(), func() { Check(t, exec.Command("cp", "-a", backup+"/.", boat.Dir).Run()) })
	if boat.Core().DB.Commits.IsUnsent(tip.Writer, tip.Seq) {
		t.Error("a repair would give the commit up, though it has settled")
	}
}
