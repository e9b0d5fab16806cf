package history

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/test/corpus"
)

var (
	target   = record.Dot{Time: 5, Writer: record.Writer{7}, Seq: 300}
	original = record.Dot{Time: 1000, Writer: record.Writer{9}, Seq: 4}
)

// runOf signs commits without edits that have the given headers.
func runOf(headers ...Header) (*Run, chunk.Chunk, []chunk.Hash) {
	r := &Run{Author: author.PublicKey(), First: 1, Parent: Settled(emptyRoot.Hash)}
	var hashes []chunk.Hash
	for i, h := range headers {
		r.Commits = append(r.Commits, Commit{Header: h, Time: original.Time, Message: "m"})
		r.Tip = r.CommitHash(r.Writer(), i, r.Tip, new(EditDigest).Sum())
		hashes = append(hashes, r.Tip)
	}
	return r, r.Sign(author), hashes
}

func copyOf(kind Kind, seq uint64) Header {
	return Header{Kind: kind, Original: record.Dot{Time: original.Time, Writer: original.Writer, Seq: seq}}
}

// The expected hashes were computed apart from this package, from docs/format.md.
var goldenHeaders = map[string]struct {
	Header
	hash string
}{
	"edit":        {Header{Kind: Edit}, "f02f3dd581ac0aac35c11fb33f2726945457ef13b3e881b976ba6fab262a54ce"},
	"import":      {Header{Kind: Import, After: 2, Table: "v2"}, "843b438ccf4c547102f43ed00340d7bd4c743b1ae5b94d9ab9a2b068f82a21a7"},
	"hiding":      {Header{Kind: Import, Exact: true, Hides: true}, "5f44b7582c9e39d60043df681b6b3c3cf50b89da0e3f71b2d38b53741110f2dd"},
	"revert":      {Header{Kind: Revert, Target: target}, "5da56a644f050f7eea0b286ceee68c2bfe9b7b471e85a5ee923fceb1e5f8eb7e"},
	"copy_of_old": {Header{Original: original}, "f6a84d4d4c5200930cebbad30d9059c04a7550026e4f1bfb73164d9dd85e1f8e"},
	"copied_part": {Header{Kind: Import, Before: 3, Original: original}, "7a57c10e8f030929f0c71c38c1d244044be8ebf1071241dd595a31f690de1323"},
}

func TestHeaderIsHashedAndSigned(t *testing.T) {
	for name, c := range goldenHeaders {
		t.Run(name, func(t *testing.T) {
			r, signed, _ := runOf(c.Header)
			if r.Tip.String() != c.hash {
				t.Errorf("the commit's hash is %s, want %s", r.Tip, c.hash)
			}
			if got := must(DecodeRun(signed)).Commits; !slices.Equal(got, r.Commits) {
				t.Errorf("the run came back with %+v", got)
			}
			for bit := range 8 * len(signed.Data) {
				forged := slices.Clone(signed.Data)
				forged[bit/8] ^= 1 << (bit % 8)
				// The signature covers the run as it is encoded again, so no other bytes may stand for the same run.
				if read, err := ParseRun(chunk.New(forged)); err == nil && !slices.Equal(read.Chunk().Data, forged) {
					t.Fatalf("with bit %d flipped the run is read, and encoded otherwise", bit)
				}
			}
		})
	}
}

func TestHeaderWithAnOutline(t *testing.T) {
	outlined := Header{Kind: Import, Outline: chunk.Hash{1}}
	r, signed, _ := runOf(outlined)
	if plain, _, _ := runOf(Header{Kind: Import}); r.Tip == plain.Tip || !slices.Equal(must(DecodeRun(signed)).Commits, r.Commits) {
		t.Error("the outline is not hashed, or doesn't come back")
	}
	for name, headers := range map[string][]Header{
		"of_an_edit": {{Kind: Edit, Outline: outlined.Outline}}, "twice": {outlined, outlined},
	} {
		_, signed, _ := runOf(headers...)
		if _, err := DecodeRun(signed); err == nil {
			t.Errorf("%s: the run is read", name)
		}
	}
}

func TestHeaderOfAnEditTakesNoRoom(t *testing.T) {
	_, old, _ := runOf(make([]Header, MaxCommits)...)
	_, headed, _ := runOf(slices.Repeat([]Header{{Kind: Edit}}, MaxCommits)...)
	if len(headed.Data) != len(old.Data) {
		t.Errorf("the run takes %d bytes, and %d without headers", len(headed.Data), len(old.Data))
	}
}

func TestMalformedHeadersAreRefused(t *testing.T) {
	for name, headers := range map[string][]Header{
		"revert_without_target":    {{Kind: Revert}},
		"long_table":               {{Kind: Import, Table: strings.Repeat("x", MaxTable+1)}},
		"part_before_first_commit": {{Kind: Import, Before: 1}},
		"old_copy_in_parts":        {{After: 1, Original: original}},
		"copy_of_another_time":     {{Kind: Edit, Original: target}},
		"copy_of_no_commit":        {copyOf(Edit, 0)},
		"copy_beyond_last_number":  {copyOf(Edit, record.MaxSeq+1)},
		"old_after_new":            {{Kind: Edit}, {}},
		"old_copy_after_new_copy":  {copyOf(Edit, 1), copyOf(Old, 2)},
		"copy_after_original":      {{Kind: Edit}, copyOf(Edit, 1)},
		"hiding_but_not_exact":     {{Kind: Import, Hides: true}},
		"hiding_after_not_hiding":  {{Kind: Import, Exact: true}, {Kind: Import, Exact: true, Hides: true}},
		"copies_with_gap":          {copyOf(Edit, 1), copyOf(Edit, 3)},
	} {
		if _, signed, _ := runOf(headers...); !isRefused(signed) {
			t.Errorf("%s: the run was read", name)
		}
	}
}

func isRefused(c chunk.Chunk) bool { _, err := DecodeRun(c); return err != nil }

func TestOldCommitsTakeOnlyOldEdits(t *testing.T) {
	for kind, taken := range map[Kind]bool{Old: false, Edit: true} {
		r := &Run{First: 1, Commits: []Commit{{Header: Header{Kind: kind}, Edits: 1}}}
		if _, err := NewReplay(r).Next(record.Edit{Op: record.Import + 1, ID: []byte("a")}); (err == nil) != taken {
			t.Errorf("a commit of kind %d: %v", kind, err)
		}
	}
}

func TestInfoTellsAgeAndOrigin(t *testing.T) {
	for name, headers := range map[string][]Header{
		"old":        {{}, {}},
		"new":        {{Kind: Edit}, {Kind: Revert, Target: target}},
		"old_copies": {copyOf(Old, 7), copyOf(Old, 8)},
		"new_copies": {copyOf(Import, 1), copyOf(Edit, 2)},
	} {
		r, signed, hashes := runOf(headers...)
		var info Info
		if err := UnmarshalReceived(Marshal(NewInfo(signed.Hash, r, hashes)), &info); err != nil || !info.WellFormed() {
			t.Fatalf("%s: %+v came back: %v", name, info, err)
		}
		for i, h := range headers {
			d := record.Dot{Time: original.Time, Writer: info.Writer, Seq: uint64(i + 1), Twin: 3}
			if got := info.Origin(d); got != h.Origin(d) || got.Twin != 0 || info.IsOld() != (h.Kind == Old) {
				t.Errorf("%s: commit %d has origin %v, and old is %v", name, d.Seq, got, info.IsOld())
			}
		}
	}
}

func FuzzHeader(f *testing.F) {
	for _, c := range goldenHeaders {
		corpus.Add(f, c.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		in := wire.NewReader(data)
		if h := ReadHeader(&in); in.Close() == nil && !slices.Equal(h.Append(nil), data) {
			t.Fatalf("%x is read as %+v, which is written otherwise", data, h)
		}
	})
}
