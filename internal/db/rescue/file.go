// Package rescue lists a peer's unsettled work, and takes it to another member as a file: that of a boat that is
// revoked, or whose base the stations have lost. The other member replays the file, so the copies are that member's own.
//
// The file is NDJSON that a person can read, and from which they can take lines out:
//
//	{"rescue":"begin","format":1}
//	{"rescue":"commit","date":…}    a header, for each commit, after those of its past
//	{"op":"put","doc":{…}}          that commit's edits
//	{"rescue":"end","sum":…}
package rescue

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// format changes if an earlier build would misread a file.
const format = 1

// What the key "rescue" says that a line is.
const (
	beginLine  = "begin"
	commitLine = "commit"
	endLine    = "end"
	// listedLine is an edit in a list of records that would do the wrong thing without its header.
	listedLine = "listed"
)

type begin struct {
	Rescue string `json:"rescue"`
	Format int    `json:"format"`
	// Settled has the peer's own base, if parents name commits that have settled since. A replay on an older head would
	// take those for lost.
	Settled []string `json:"settled,omitempty"`
	// BaseLost says that the stations have lost commits that these build on.
	BaseLost bool `json:"base_lost,omitempty"`
	// Own has the last of each writer's commits that had settled, as far as a peer that is shut out knows.
	Own   []string `json:"own,omitempty"`
	Steps []step   `json:"steps,omitempty"`
	// Current has the members whose commits in the file may yet settle without it. It is nil if the file has only the
	// rescued member's, or is from an earlier build.
	Current []string `json:"current,omitzero"`
}

type end struct {
	Rescue string `json:"rescue"`
	Sum    string `json:"sum"` // the digest of all the edits, which tells whether a person has changed any
	// Letters is testLetters if the file is not all ASCII. A program that changes the file's encoding changes these too.
	Letters string `json:"letters,omitempty"`
}

const testLetters = "æž€水"

// A header says what a commit is. Date, Kind, Settled and Peer are for people.
type header struct {
	Rescue  string   `json:"rescue"`
	Date    string   `json:"date"`
	Kind    string   `json:"kind,omitempty"`
	Settled bool     `json:"settled,omitempty"`
	Message string   `json:"message,omitempty"`
	Edits   uint64   `json:"edits"` // that follow, at most
	Peer    string   `json:"peer"`
	Commit  string   `json:"commit"`
	Time    int64    `json:"time"`
	Header  string   `json:"header"`
	Marked  bool     `json:"marked,omitempty"`
	Bases   []string `json:"bases"`
	Tips    []string `json:"tips,omitempty"`
	// Annex is the content of the block that the header names: an import's outline, or the rules.
	Annex []byte `json:"annex,omitempty"`
}

func headerOf(o recovery.Original) header {
	h := header{
		Rescue: commitLine, Date: time.UnixMilli(o.Time).UTC().Format(time.RFC3339), Kind: o.Kind.String(), Message: o.Message,
		Edits: o.Edits, Peer: hex.EncodeToString(o.Author[:]), Commit: formatTip(o.Tip), Time: o.Time,
		Header: hex.EncodeToString(o.Header.Append(nil)), Marked: o.Marked, Tips: formatTips(o.Parent.Tips),
	}
	for _, base := range o.Parent.Bases {
		h.Bases = append(h.Bases, base.String())
	}
	return h
}

var errBadHeader = errors.New("it is not as pending --edits wrote it; only edits, and whole commits, may be changed or taken out")

// original is the inverse of headerOf.
func (h header) original() (o recovery.Original, err error) {
	if len(h.Message) > history.MaxMessage { // JSON has three bytes for each that was not UTF-8
		h.Message = strings.ReplaceAll(h.Message, "\ufffd", "?")
	}
	o.Commit, o.Marked = history.Commit{Time: h.Time, Message: h.Message}, h.Marked
	tips, ok := parseTips(h.Tips)
	ok = ok && fillFromHex(o.Author[:], h.Peer) && parseTip(&o.Tip, h.Commit)
	o.Parent = history.Version{Bases: make([]chunk.Hash, len(h.Bases)), Tips: tips}
	for i, base := range h.Bases {
		ok = ok && fillFromHex(o.Parent.Bases[i][:], base)
	}
	encoded, err := hex.DecodeString(h.Header)
	in := wire.NewReader(encoded)
	if o.Header = history.ReadHeader(&in); !ok || err != nil || in.Close() != nil || !o.Parent.WellFormed() {
		return o, errBadHeader
	}
	origin := o.Origin()
	if len(o.Message) > history.MaxMessage || origin.Time != o.Time || history.Recomputes(origin.Writer) ||
		o.Parent.Seq(o.Tip.Writer) >= o.Tip.Seq {
		return o, errBadHeader
	}
	return o, nil
}

func formatTip(t history.Tip) string { return fmt.Sprintf("%s:%d:%s", t.Writer, t.Seq, t.Hash) }

func formatTips(tips []history.Tip) (texts []string) {
	for _, t := range tips {
		texts = append(texts, formatTip(t))
	}
	return texts
}

func parseTips(texts []string) (_ []history.Tip, ok bool) {
	tips := make([]history.Tip, len(texts))
	for i, text := range texts {
		if !parseTip(&tips[i], text) {
			return nil, false
		}
	}
	return tips, true
}

func parseTip(t *history.Tip, text string) bool {
	writer, rest, _ := strings.Cut(text, ":")
	seq, hash, _ := strings.Cut(rest, ":")
	var err error
	t.Seq, err = strconv.ParseUint(seq, 10, 64)
	return err == nil && t.Seq > 0 && t.Seq <= record.MaxSeq && fillFromHex(t.Writer[:], writer) && fillFromHex(t.Hash[:], hash)
}

func fillFromHex(dst []byte, digits string) bool {
	b, err := hex.DecodeString(digits)
	return err == nil && len(b) == len(dst) && copy(dst, b) > 0
}
