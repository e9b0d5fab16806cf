package dwc

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/merge/credit"
)

// CreditsSuffix makes the name of the file that has the credits of an export as NDJSON.
const CreditsSuffix = ".credits.txt"

// exportedCredit returns the credits that an export carries, as one: the file doesn't say which record has which.
// It leaves a file's faults to the reading of its rows.
func (s *source) exportedCredit() (tidewater.Credit, error) {
	var found *tidewater.Credits
	switch s.format {
	case formatNDJSON:
		if !s.named || !isFile(s.name+CreditsSuffix) {
			break
		}
		text, err := os.ReadFile(s.name + CreditsSuffix)
		if err != nil {
			return tidewater.Credit{}, op.BadInput("%w", err)
		}
		found = credit.FromLines(strings.Split(string(text), "\n"))
	case formatText:
		s.lookAhead(func(r *bufio.Reader) { found = creditsOfCSV(r) })
	case formatJSON:
		s.lookAhead(func(r *bufio.Reader) { found = creditsOfGeoJSON(r) })
	}
	if found == nil {
		return tidewater.Credit{}, nil
	}
	return found.Joined(), nil
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// lookAhead lets f read the start of the source, which is then read again.
func (s *source) lookAhead(f func(*bufio.Reader)) {
	var start bytes.Buffer
	f(rawtable.DecodeBOM(bufio.NewReaderSize(io.TeeReader(io.LimitReader(s.in, rawtable.MaxRow), &start), 64<<10)))
	s.in = bufio.NewReader(io.MultiReader(&start, s.in))
}

func creditsOfCSV(r *bufio.Reader) *tidewater.Credits {
	head, _ := r.Peek(r.Size())
	split := rawtable.NewSplitter(r, "", sniffDialect(head, ""))
	headings, _, _ := split.Next()
	column := slices.Index(headings, terms.CreditsColumn)
	if column < 0 {
		return nil
	}
	if cells, _, _ := split.Next(); column < len(cells) {
		return credit.FromLines(strings.Split(object.ToUTF8(terms.Unguarded(cells[column])), terms.CreditsSeparator))
	}
	return nil
}

func creditsOfGeoJSON(r *bufio.Reader) *tidewater.Credits {
	d := json.NewDecoder(r)
	if token, _ := d.Token(); token != json.Delim('{') {
		return nil
	}
	for {
		var value json.RawMessage
		if key, err := d.Token(); err != nil || key == "features" || d.Decode(&value) != nil {
			return nil
		} else if key == terms.CitationKey {
			return citedCredits(value)
		}
	}
}

// credit is exportedCredit for Parquet.
func (t parquetTable) credit() tidewater.Credit {
	footer, _, _ := rawtable.ReadFooter(t.content)
	if i := slices.IndexFunc(footer.KeyValueMetadata, func(kv format.KeyValue) bool { return kv.Key == terms.CitationKey }); i >= 0 {
		if found := citedCredits([]byte(footer.KeyValueMetadata[i].Value)); found != nil {
			return found.Joined()
		}
	}
	return tidewater.Credit{}
}

func citedCredits(text []byte) *tidewater.Credits {
	var c terms.Citation
	_ = json.Unmarshal(text, &c) // another program's member of that name has none
	return c.Credits
}
