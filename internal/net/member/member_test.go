package member

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/test/corpus"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func found(t testing.TB) *Identity { return must(Create(t.TempDir(), 7)) }

func invited(founder *Identity, r Role) *Identity { return must(Redeem(must(founder.Invite(r)))) }

func TestInvitedMemberSurvivesARestart(t *testing.T) {
	founder, dir := found(t), t.TempDir()
	if _, err := Load(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("empty folder: %v", err)
	}
	if err := invited(founder, Boat).Save(dir); err != nil {
		t.Fatal(err)
	}
	boat := must(Load(dir))
	if m := must(Verify(founder.Atlas(), boat.Credential())); m != boat.Member() || m.Role != Boat || boat.SegmentBits() != 7 {
		t.Errorf("loaded %+v with %d bits", m, boat.SegmentBits())
	}
	if sig := boat.Sign([]byte("a")); !boat.ID().Verify([]byte("a"), sig) || boat.ID().Verify([]byte("b"), sig) {
		t.Error("a signature must hold for its message alone")
	}
	if _, err := boat.Invite(Reader); err == nil {
		t.Error("a boat invited")
	}
	if err := invited(founder, Boat).Save(dir); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("saving over another identity: %v", err)
	}
	if info := must(os.Stat(filepath.Join(dir, identityFile))); runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Errorf("mode %v", info.Mode())
	}
}

func TestAtlasKeyCanBeTakenOffline(t *testing.T) {
	dir := t.TempDir()
	must(Create(dir, 16))
	if !must(Load(dir)).HoldsAtlasKey() {
		t.Fatal("the founder lost the atlas key")
	}
	if err := os.Remove(filepath.Join(dir, atlasKeyFile)); err != nil {
		t.Fatal(err)
	}
	if must(Load(dir)).HoldsAtlasKey() {
		t.Fatal("the atlas key is kept somewhere else too")
	}
}

func TestAFlippedBitInAnIdentityIsMended(t *testing.T) {
	dir := t.TempDir()
	want, path := must(Create(dir, 4)), filepath.Join(dir, identityFile)
	intact := must(os.ReadFile(path))
	for at := 0; at < len(intact); at += 9 {
		damaged := bytes.Clone(intact)
		damaged[at] ^= 1 << (at % 8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Load(dir); err != nil || got.ID() != want.ID() {
			t.Fatalf("with a flip in byte %d: %v", at, err)
		}
	}
}

func TestEveryByteOfACredentialAndATokenIsProtected(t *testing.T) {
	founder := found(t)
	reader := invited(founder, Reader)
	for i := range CredentialSize {
		forged := bytes.Clone(reader.Credential())
		forged[i] ^= 2 // in the role, this makes a station
		if _, err := Verify(founder.Atlas(), forged); !errors.Is(err, ErrStranger) {
			t.Errorf("credential byte %d: %v", i, err)
		}
	}
	if _, err := Verify(found(t).Atlas(), reader.Credential()); !errors.Is(err, ErrStranger) {
		t.Errorf("another atlas: %v", err)
	}
	token := must(founder.Invite(Reader))
	for i := range token {
		typo := []byte(token)
		typo[i] ^= 1
		if _, err := Redeem(string(typo)); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("token byte %d: %v", i, err)
		}
	}
}

func FuzzRedeem(f *testing.F) {
	founder := found(f)
	corpus.Add(f, must(founder.Invite(Boat)))
	corpus.Add(f, must(founder.Invite(Boat, founder.Member().Mark(), invited(founder, Station).Member().Mark())))
	f.Fuzz(func(t *testing.T, token string) {
		if i, err := Redeem(token); err == nil {
			must(Verify(i.Atlas(), i.Credential()))
		}
	})
}

func FuzzVerify(f *testing.F) {
	founder := found(f)
	corpus.Add(f, founder.Credential())
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := Verify(founder.Atlas(), b); err == nil && !bytes.Equal(b, founder.Credential()) {
			t.Fatal("forged a credential")
		}
	})
}

func FuzzDecodeIdentity(f *testing.F) {
	dir := f.TempDir()
	must(Create(dir, 16))
	corpus.Add(f, must(readFile(filepath.Join(dir, identityFile))))
	f.Fuzz(func(t *testing.T, b []byte) {
		if i, ok := decodeIdentity(b); ok && !i.ID().Verify(b, i.Sign(b)) {
			t.Fatal("the key is not the member's")
		}
	})
}
