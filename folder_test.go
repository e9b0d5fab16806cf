package tidewater

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

func plant(t *testing.T, dir, name string) (intact func() bool) {
	path := filepath.Join(dir, name)
	check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("the only copy"), 0o600)))
	return func() bool { b, _ := os.ReadFile(path); return string(b) == "the only copy" }
}

func TestAPeerDestroysNoFileThatItDidNotMake(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"atlas.key", "roster", "scratch/sheet-7", "store/index/notes"} {
		dir := t.TempDir()
		intact := plant(t, dir, name)
		p, err := Init(dir, 0, Options{})
		if err == nil {
			p.Close()
		}
		if !errors.Is(err, op.ErrBadInput) || !intact() || len(must(os.ReadDir(dir))) != 1 {
			t.Errorf("init beside %s gives %v, and the file is intact: %v", name, err, intact())
		}
	}

	dir := t.TempDir()
	check(t, must(Init(dir, 0, Options{})).Close())
	intact := plant(t, dir, "scratch/sheet-7.csv")
	if check(t, must(Open(dir, Options{})).Close()); !intact() {
		t.Error("opening a folder deleted a file in scratch")
	}

	dir = t.TempDir()
	undo := undoer(dir)
	intact = plant(t, dir, "written-during-the-join")
	if check(t, undo()); !intact() {
		t.Error("a join that failed deleted a file")
	}
}

func TestAFolderWithAnUnknownCodecIsNotUpgraded(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	p := must(Init(dir, 0, Options{}))
	// Codec 3 meant something else before folder 0.
	check(t, errors.Join(p.store.PutFrame(chunk.Frame{Hash: chunk.Sum([]byte("leaf")), Body: []byte{3, 4, 1, 2}}), p.Close()))
	path := filepath.Join(dir, "identity")
	marked := must(os.ReadFile(path))
	unmarked := marked[len("tidewater folder 5\n") : len(marked)-len(chunk.Hash{})]
	sum := chunk.Sum(unmarked)
	check(t, os.WriteFile(path, append(unmarked, sum[:]...), 0o600))
	p, err := Open(dir, Options{})
	if err == nil {
		p.Close()
	}
	if version := must(member.Load(dir)).FolderVersion(); err == nil || version != 0 {
		t.Errorf("opening gives %v, and leaves a folder of version %d", err, version)
	}
}

func TestNoOneUnreadableNoteStopsTheOpening(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	f.load(20)
	boat := f.join("boat")
	boat.sync()
	must(boat.Keep(patient, west))
	must(boat.Tag(patient, "paper", ""))
	must(boat.Import(patient, sightings(20, 22), ImportOptions{}))
	boat.commit(patch(0, `"n":1`))
	for _, p := range []*testPeer{boat, f.stations[0]} {
		var keys []string
		check(t, p.store.ScanMeta("", func(key string, _ []byte) error { keys = append(keys, key); return nil }))
		check(t, p.Close())
		for _, key := range keys {
			dir := t.TempDir()
			check(t, os.CopyFS(dir, os.DirFS(p.dir)))
			store := must(chunk.Open(filepath.Join(dir, "store"), chunk.Options{Small: true}))
			var b chunk.Batch
			b.Set(key, []byte("junk"))
			check(t, errors.Join(store.Save(&b), store.Close()))
			if opened, err := Open(dir, Options{}); err != nil {
				t.Errorf("with junk in %s, a %s doesn't open: %v", key, p.self.Role(), err)
			} else {
				check(t, opened.Close())
			}
		}
	}
}
