package inquiry

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/zstdpool"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A Statement is the signed word of some stations on a share of a question's segments.
type Statement struct {
	Body       []byte // a compressed Content
	Signatures []Signature
}

// A Signature is over the question and the content.
type Signature struct {
	_       struct{} `cbor:",toarray"`
	Station member.ID
	Bytes   []byte
}

// Content is what a statement says. It names segments by their places in the question's list, so an asker can tell
// that it has an answer for each without fetching that list.
type Content struct {
	_      struct{} `cbor:",toarray"`
	Total  uint32   // the question's segments
	Places []uint32 // of those that it is about
	Answer sift.Answer
}

// maxContent has room for the most groups that a tally may have.
const maxContent = 80 << 20

var (
	encoders = zstdpool.NewEncoders(zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
	decoders = zstdpool.NewDecoders(maxContent)
)

func digestOf(q sift.Question) chunk.Hash { return chunk.Sum(history.Marshal(q)) }

func message(question, content chunk.Hash) []byte {
	return slices.Concat([]byte("answer\x00"), question[:], content[:])
}

// Sign returns one station's statement.
func Sign(station *member.Identity, q sift.Question, c Content) Statement {
	plain := history.Marshal(c)
	signature := Signature{Station: station.ID(), Bytes: station.Sign(message(digestOf(q), chunk.Sum(plain)))}
	return Statement{Body: encoders.Append(nil, plain), Signatures: []Signature{signature}}
}

// An opened statement has been read, and has only the signatures that hold, one for each station.
type opened struct {
	Statement
	Content
	digest chunk.Hash // of the content
}

func (s Statement) open(roster *member.Roster, question chunk.Hash) (o opened, err error) {
	if len(s.Signatures) > member.MaxCopies {
		return o, errors.New("the statement has too many signatures")
	}
	plain, err := decoders.Append(nil, s.Body)
	if err != nil {
		return o, err
	}
	o.Body, o.digest = s.Body, chunk.Sum(plain)
	for _, sig := range s.Signatures {
		_, listed := roster.Station(sig.Station)
		if listed && !o.signedBy(sig.Station) && sig.Station.Verify(message(question, o.digest), sig.Bytes) {
			o.Signatures = append(o.Signatures, sig)
		}
	}
	if len(o.Signatures) == 0 {
		return o, errors.New("no station has signed the statement")
	}
	return o, history.UnmarshalReceived(plain, &o.Content)
}

func (s Statement) signedBy(station member.ID) bool {
	return slices.ContainsFunc(s.Signatures, func(sig Signature) bool { return sig.Station == station })
}

// A verdict collects statements, each about segments of its own.
type verdict struct {
	total    uint32
	answered map[uint32]bool
	answers  []sift.Answer
}

// add takes a content, unless it is at odds with those before.
func (v *verdict) add(c Content) {
	if v.answered == nil {
		v.total, v.answered = c.Total, map[uint32]bool{}
	}
	if c.Total != v.total || slices.ContainsFunc(c.Places, func(p uint32) bool { return p >= v.total || v.answered[p] }) {
		return
	}
	for _, p := range c.Places {
		v.answered[p] = true
	}
	v.answers = append(v.answers, c.Answer)
}

func (v *verdict) isWhole() bool { return v.total > 0 && len(v.answered) == int(v.total) }
