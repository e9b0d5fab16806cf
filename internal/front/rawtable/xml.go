package rawtable

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater/internal/base/op"
)

// DecodeBOM drops a byte-order mark, and decodes the UTF-16 that one announces.
func DecodeBOM(r *bufio.Reader) *bufio.Reader {
	switch head, _ := r.Peek(3); {
	case bytes.HasPrefix(head, []byte("\xef\xbb\xbf")):
		_, _ = r.Discard(3) // can't fail after Peek
	case bytes.HasPrefix(head, []byte("\xff\xfe")), bytes.HasPrefix(head, []byte("\xfe\xff")):
		return bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), r.Size())
	}
	return r
}

// maxXML bounds a file of XML that is read whole.
const maxXML = 16 << 20

func ReadXML(files fs.FS, name string, v any) error {
	f, err := files.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	// A zip's checksum is checked at the end of the file, which the decoder doesn't reach.
	text, err := io.ReadAll(io.LimitReader(f, maxXML+1))
	if err != nil {
		return err
	} else if len(text) > maxXML {
		return fmt.Errorf("it has more than %d MiB", maxXML>>20)
	}
	d := xml.NewDecoder(DecodeBOM(bufio.NewReader(bytes.NewReader(text))))
	d.CharsetReader = func(label string, r io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToUpper(label), "UTF") { // decoded already, by its byte-order mark
			return r, nil
		}
		return DecodeCharset(label, r)
	}
	return d.Decode(v)
}

// DecodeCharset returns r as UTF-8.
func DecodeCharset(label string, r io.Reader) (io.Reader, error) {
	// These are the names, as Java and people spell them, that the web's list lacks or takes for something else.
	switch plain := strings.NewReplacer("-", "", "_", "").Replace(strings.ToLower(label)); plain {
	case "", "utf8", "ascii", "usascii":
		return r, nil
	case "utf16", "utf16be":
		return unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewDecoder().Reader(r), nil
	case "utf16le":
		return unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewDecoder().Reader(r), nil
	case "latin1", "latin2", "iso88591", "iso88592", "iso885915":
		label = plain
	case "windows1250", "windows1251", "windows1252", "cp1250", "cp1251", "cp1252":
		label = "cp" + plain[len(plain)-4:]
	}
	e, err := htmlindex.Get(label)
	if err != nil || e == encoding.Replacement {
		return nil, op.BadInput("the encoding %q is not supported; convert the file to UTF-8", label)
	}
	return e.NewDecoder().Reader(r), nil
}
