package history

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Limits on a run, which bound what a station must do for one.
const (
	MaxCommits = 4096
	MaxMessage = 4096
	maxSeq     = record.MaxSeq - MaxCommits
	maxEdits   = 1 << 40
)

// A Signer is the member that this peer writes as.
type Signer interface {
	PublicKey() [ed25519.PublicKeySize]byte
	Credential() []byte
	Sign(message []byte) []byte
}

// A Nonce turns one key into many writers. It starts with the day on which it
// was drawn, as does the writer, so that writers long gone share leaves of the
// log that never change again.
type Nonce [12]byte

// NewNonce draws the nonce of a writer that has never been used.
func NewNonce(now time.Time) Nonce {
	var n Nonce
	binary.BigEndian.PutUint16(n[:], min(uint16(now.Unix()/86400), rulesDay-1))
	rand.Read(n[2:])
	return n
}

// Writer returns the writer id that only the holder of key can sign for.
func (n Nonce) Writer(key [ed25519.PublicKeySize]byte) record.Writer {
	sum := sha256.Sum256(slices.Concat([]byte("tidewater writer"), key[:], n[:]))
	return record.Writer(slices.Concat(n[:2], sum[:10]))
}

// A Run is consecutive commits of one writer, each but the first on the one
// before. It leaves out their hashes, which follow from the edits. The edits
// lie in blocks, in the order in which they were written; a block may end
// anywhere in a commit. All its commits have one [Lineage].
type Run struct {
	Author     [ed25519.PublicKeySize]byte
	Credential []byte // shows that Author is a member
	Nonce      Nonce
	First      uint64     // the number of the first commit
	Prev       chunk.Hash // the writer's commit before it; zero if First is 1
	Parent     Version    // of the first commit
	Commits    []Commit
	Blocks     []chunk.Hash
	Tip        chunk.Hash // the last commit
	Signature  []byte
}

// Commit is what a run says of one commit.
type Commit struct {
	Header  `cbor:"Header,omitzero"`
	Time    int64 // Unix milliseconds
	Message string
	Edits   uint64
}

// Writer returns whose commits these are.
func (r *Run) Writer() record.Writer { return r.Nonce.Writer(r.Author) }

// Last returns the number of the last commit.
func (r *Run) Last() uint64 { return r.First + uint64(len(r.Commits)) - 1 }

func (r *Run) appendUnsigned(dst []byte) []byte {
	kind := r.kind()
	dst = append(append(dst, kind), r.Author[:]...)
	dst = append(wire.AppendBytes(dst, r.Credential), r.Nonce[:]...)
	dst = append(binary.AppendUvarint(dst, r.First), r.Prev[:]...)
	dst = binary.AppendUvarint(r.Parent.append(dst), uint64(len(r.Commits)))
	var last int64
	for _, c := range r.Commits {
		dst = c.appendMessage(binary.AppendVarint(dst, c.Time-last), kind)
		dst, last = binary.AppendUvarint(dst, c.Edits), c.Time
	}
	dst = binary.AppendUvarint(dst, uint64(len(r.Blocks)))
	for _, b := range r.Blocks {
		dst = append(dst, b[:]...)
	}
	return append(dst, r.Tip[:]...)
}

// kind returns the first byte of the run. A run of old commits keeps the bytes that were signed before there were headers.
func (r *Run) kind() byte {
	switch {
	case len(r.Commits) == 0 || r.Commits[0].Header == Header{}:
		return kindRun
	case r.Commits[0].Exact:
		return kindExactRun
	}
	return kindHeadedRun
}

// plainEdit returns the header of nearly all commits in runs of a kind. A run leaves it out, so that a small commit is no larger for it.
func plainEdit(kind byte) Header { return Header{Kind: Edit, Exact: kind == kindExactRun} }

// appendMessage adds the commit's message and header, as a run of the given kind has them.
func (c Commit) appendMessage(dst []byte, kind byte) []byte {
	switch size := uint64(len(c.Message)); {
	case kind == kindRun:
		return wire.AppendBytes(dst, c.Message)
	case c.Header == plainEdit(kind):
		return append(binary.AppendUvarint(dst, 2*size), c.Message...)
	default:
		return c.Header.Append(append(binary.AppendUvarint(dst, 2*size+1), c.Message...))
	}
}

// readMessage reads what appendMessage wrote.
func (c *Commit) readMessage(in *wire.Reader, kind byte) {
	if kind == kindRun {
		c.Message = string(in.Bytes())
		return
	}
	n := in.Uvarint()
	c.Message, c.Header = string(in.Take(int(min(n/2, MaxMessage+1)))), plainEdit(kind)
	if n%2 == 1 {
		if c.Header = ReadHeader(in); c.Header == plainEdit(kind) || c.Header == (Header{}) || c.Exact != (kind == kindExactRun) {
			in.Fail()
		}
	}
}

func (r *Run) signedMessage() []byte {
	sum := chunk.Sum(r.appendUnsigned(nil))
	return append([]byte("tidewater run\x00"), sum[:]...)
}

// Sign completes the run, and returns its chunk.
func (r *Run) Sign(s Signer) chunk.Chunk {
	r.Author, r.Credential = s.PublicKey(), s.Credential()
	r.Signature = s.Sign(r.signedMessage())
	return r.Chunk()
}

// Chunk encodes a run that has been signed.
func (r *Run) Chunk() chunk.Chunk { return chunk.New(append(r.appendUnsigned(nil), r.Signature...)) }

// DecodeRun reads a run, and checks that its author signed it. It checks
// neither that the author is a member nor the edits; see [Replay].
func DecodeRun(c chunk.Chunk) (*Run, error) {
	r, err := ParseRun(c)
	if err == nil && !member.ID(r.Author).Verify(r.signedMessage(), r.Signature) {
		return nil, fmt.Errorf("run %s is not signed by its author", c.Hash.Short())
	}
	return r, err
}

// ParseRun is DecodeRun for a run whose signature has been checked before.
func ParseRun(c chunk.Chunk) (*Run, error) {
	in, r := wire.NewReader(c.Data), new(Run)
	kind := in.Byte()
	if kind != kindRun && kind != kindHeadedRun && kind != kindExactRun {
		in.Fail()
	}
	in.Fill(r.Author[:])
	r.Credential = in.Bytes()
	in.Fill(r.Nonce[:])
	r.First = in.Uvarint()
	in.Fill(r.Prev[:])
	r.Parent = readVersion(&in)
	r.Commits = readCommits(&in, kind, r.First)
	r.Blocks = make([]chunk.Hash, in.Count(len(chunk.Hash{})))
	for i := range r.Blocks {
		in.Fill(r.Blocks[i][:])
	}
	in.Fill(r.Tip[:])
	r.Signature = in.Take(ed25519.SignatureSize)
	if in.Close() != nil || r.First == 0 || r.First > maxSeq || r.Prev.IsZero() != (r.First == 1) || r.Parent.Seq(r.Writer()) >= r.First {
		return nil, fmt.Errorf("chunk %s is not a run of commits", c.Hash.Short())
	}
	return r, nil
}

func readCommits(in *wire.Reader, kind byte, first uint64) []Commit {
	n := in.Count(3)
	if n == 0 || n > MaxCommits {
		in.Fail()
		return nil
	}
	commits := make([]Commit, n)
	var last int64
	for i := range commits {
		c := Commit{Time: last + in.Varint()}
		c.readMessage(in, kind)
		if c.Edits = in.Uvarint(); !c.WellFormed(first+uint64(i)) || !c.MayFollow(commits[:i]) {
			in.Fail()
		}
		commits[i], last = c, c.Time
	}
	return commits
}

// WellFormed reports whether a run may have c as its writer's commit number seq.
func (c Commit) WellFormed(seq uint64) bool {
	if c.IsCopy() {
		seq = c.Original.Seq
	}
	return len(c.Message) <= MaxMessage && c.Edits <= maxEdits && c.Header.WellFormed() && uint64(c.Before) < seq &&
		(!c.IsCopy() || c.Original.Time == c.Time)
}

// An EditDigest hashes the edits of one commit, in order.
type EditDigest struct {
	sha hash.Hash
	buf []byte
}

// Add takes the next edit.
func (d *EditDigest) Add(e record.Edit) {
	start := len(d.buf)
	d.buf = e.Append(append(d.buf, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(d.buf[start:], uint32(len(d.buf)-start-4))
	if len(d.buf) > 32<<10 {
		d.flush()
	}
}

func (d *EditDigest) flush() {
	if d.sha == nil {
		d.sha = sha256.New()
	}
	d.sha.Write(d.buf)
	d.buf = d.buf[:0]
}

// Sum returns the digest, and starts afresh.
func (d *EditDigest) Sum() (sum chunk.Hash) {
	d.flush()
	d.sha.Sum(sum[:0])
	d.sha.Reset()
	return sum
}

// CommitHash returns the hash of the run's commit i, given the hash of the
// writer's commit before it and the digest of its edits.
func (r *Run) CommitHash(w record.Writer, i int, prev, edits chunk.Hash) chunk.Hash {
	parent := prev
	if i == 0 {
		parent = r.Parent.Digest()
	}
	c := r.Commits[i]
	b := append(make([]byte, 0, 160), kindCommit)
	if c.Header != (Header{}) {
		b = c.Header.Append(append(b[:0], kindHeadedCommit))
	}
	b = append(b, w[:]...)
	b = binary.AppendVarint(binary.AppendUvarint(b, r.First+uint64(i)), c.Time)
	b = binary.AppendUvarint(wire.AppendBytes(b, c.Message), c.Edits)
	return chunk.Sum(append(append(append(b, prev[:]...), parent[:]...), edits[:]...))
}

// A Replay takes a run's edits in order, tells each one's dot, and recomputes
// the commits' hashes.
type Replay struct {
	run     *Run
	writer  record.Writer
	digests []chunk.Hash
	seen    uint64 // edits of the current commit
	digest  EditDigest
}

// NewReplay starts at the first edit of r.
func NewReplay(r *Run) *Replay { return &Replay{run: r, writer: r.Writer()} }

// endCommits closes every commit that has all its edits.
func (p *Replay) endCommits() {
	for i := len(p.digests); i < len(p.run.Commits) && p.seen == p.run.Commits[i].Edits; i++ {
		p.digests, p.seen = append(p.digests, p.digest.Sum()), 0
	}
}

// Next takes an edit, and returns the dot of its commit.
func (p *Replay) Next(e record.Edit) (record.Dot, error) {
	p.endCommits()
	i := len(p.digests)
	if i == len(p.run.Commits) {
		return record.Dot{}, fmt.Errorf("run of writer %s has more edits than its commits", p.writer)
	}
	if e.Op > record.Import && p.run.Commits[i].Kind == Old {
		return record.Dot{}, fmt.Errorf("a commit of writer %s has no header, and an edit that needs one", p.writer)
	}
	p.digest.Add(e)
	p.seen++
	return record.Dot{Time: p.run.Commits[i].Time, Writer: p.writer, Seq: p.run.First + uint64(i)}, nil
}

// Digests returns that of each commit's edits.
func (p *Replay) Digests() []chunk.Hash {
	p.endCommits()
	return p.digests
}

// Finish returns the hash of every commit, if the edits were those that the run's tip covers.
func (p *Replay) Finish() ([]chunk.Hash, error) { return p.run.Hashes(p.Digests()) }
