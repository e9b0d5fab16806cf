package partial

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/store/chunk"
	"tidewater/test/corpus"
)

func key(owner string, n int) Key { return Key{owner, chunk.Sum([]byte{byte(n)})} }

func TestStore_joins_parts_and_leaves_no_gap(t *testing.T) {
	dir, k := filepath.Join(t.TempDir(), "parts"), key("a", 0)
	s := Open(dir)
	for _, step := range []struct {
		from       int
		more, want string
	}{{1, "x", ""}, {0, "abc", "abc"}, {3, "de", "abcde"}, {6, "x", "abcde"}, {-1, "x", "abcde"}, {2, "X", "abX"}} {
		s.Save(k, step.from, []byte(step.more))
		if got := Open(dir).Load(k); string(got) != step.want {
			t.Errorf("after %+v it has %q", step, got)
		}
	}
	if s.Drop(k); len(Open(dir).Of("a")) > 0 {
		t.Error("it is left")
	}
}

func TestStore_is_bounded(t *testing.T) {
	dir := t.TempDir()
	s := Open(dir)
	for n := range 2 * eachOwner {
		s.Save(key("greedy", n), 0, []byte{1})
	}
	if len(s.Of("greedy")) != eachOwner || s.Load(key("greedy", 2*eachOwner-1)) == nil || s.Save(key("a", 0), 0, make([]byte, MaxBytes+1)) {
		t.Errorf("one owner has %d", len(s.Of("greedy")))
	}
	leave := func(k Key, size int64, age time.Duration) {
		path, then := filepath.Join(dir, k.file()), time.Now().Add(-age)
		if os.WriteFile(path, nil, 0o600) != nil || os.Truncate(path, size) != nil || os.Chtimes(path, then, then) != nil {
			t.Fatal("could not write", path)
		}
	}
	leave(key("gone", 0), 1, longest+time.Hour)
	const fit = allBytes/MaxBytes - 1
	for n := range 2 * fit {
		leave(key(strconv.Itoa(n), 0), MaxBytes, time.Duration(n+1)*time.Hour)
	}
	s = Open(dir)
	if left, _ := os.ReadDir(dir); len(left) != eachOwner+fit || s.Of("gone") != nil || s.Of("0") == nil {
		t.Errorf("%d are left", len(left))
	}
}

func TestArrival_is_saved_if_it_is_slow_or_breaks_off(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, data := Open(t.TempDir()), bytes.Repeat([]byte("ahoy"), Least)
		quick, broken, slow := Follow(s.Saver(key("a", 0))), Follow(s.Saver(key("a", 1))), Follow(s.Saver(key("a", 2)))
		for _, a := range []*Arrival{quick, broken, slow} {
			a.Grew(data[:Least])
		}
		quick.Whole()
		broken.Broken()
		time.Sleep(firstSave + saveInterval/2)
		slow.Grew(data)
		time.Sleep(saveInterval)
		for n, want := range [][]byte{nil, data[:Least], data} {
			if got := s.Load(key("a", n)); !bytes.Equal(got, want) {
				t.Errorf("arrival %d has %d bytes saved", n, len(got))
			}
		}
		slow.Whole()
	})
}

func TestPrefix_begins_only_its_own_bytes(t *testing.T) {
	p := PrefixOf([]byte("ahoy"))
	if !p.Begins([]byte("ahoy!")) || p.Begins([]byte("ahoi!")) || p.Begins([]byte("aho")) || (Prefix{Length: -1}).Begins(nil) || (Prefix{}).Begins(nil) {
		t.Fail()
	}
}

func FuzzFileName(f *testing.F) {
	corpus.Add(f, key("early", 0).file())
	f.Fuzz(func(t *testing.T, name string) {
		if k, ok := parseKey(name); ok && k.file() != name {
			t.Errorf("%q is taken for %v", name, k)
		}
	})
}
