package dwc

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
)

// unpack returns the files of a folder, a zip or a tar.
func (s *source) unpack() (fs.FS, error) {
	switch {
	case s.in == nil:
		root, err := os.OpenRoot(s.name) // so that no link in a stranger's folder brings in a file from elsewhere
		if err != nil {
			return nil, op.BadInput("%w", err)
		}
		s.close = append(s.close, root.Close)
		return root.FS(), nil
	case s.isTar():
		return s.untar()
	}
	return s.unzip("was the download cut short?")
}

func (s *source) unzip(advice string) (*zip.Reader, error) {
	content, err := s.seekable()
	if err != nil {
		return nil, err
	}
	files, err := zip.NewReader(content, content.Size())
	if err != nil {
		return nil, op.BadInput("%s: %w; %s", s.name, err, advice)
	}
	for _, f := range files.File {
		if !namedAlike(content, f) {
			return nil, op.BadInput("%s is damaged: its list of files doesn't match %q; get another copy", s.name, object.Clip(f.Name, 80))
		}
		f.Name = strings.ReplaceAll(unicodeName(f), `\`, "/")
	}
	return files, nil
}

// unicodeName returns the name of a zip's file. One that is not UTF-8 is in code page 437 (APPNOTE, appendix D),
// unless an extra field spells it (4.6.9).
func unicodeName(f *zip.File) string {
	const unicodePath, nameAt = 0x7075, 9 // after the field's id and size, a version, and the checksum of the other name
	if utf8.ValidString(f.Name) {
		return f.Name
	}
	for extra := f.Extra; len(extra) > nameAt; {
		end := min(4+int(binary.LittleEndian.Uint16(extra[2:])), len(extra))
		if binary.LittleEndian.Uint16(extra) == unicodePath && end > nameAt &&
			binary.LittleEndian.Uint32(extra[5:]) == crc32.ChecksumIEEE([]byte(f.Name)) {
			return object.ToUTF8(string(extra[nameAt:end]))
		}
		extra = extra[end:]
	}
	name, _ := charmap.CodePage437.NewDecoder().String(f.Name) // every byte has a meaning
	return name
}

// namedAlike reports whether a file of a zip has the same name in its own header as in the zip's directory.
// No checksum covers names, and a file that may be missing, such as eml.xml, would seem so if its name were damaged.
func namedAlike(content io.ReaderAt, f *zip.File) bool {
	const fixed, lengthsAt = 30, 26 // a header is so many bytes, then the name, then extras
	end, err := f.DataOffset()
	for _, extras := range []int{256, math.MaxUint16} {
		before := make([]byte, max(0, min(end, int64(fixed+len(f.Name)+extras))))
		if err == nil {
			_, err = content.ReadAt(before, end-int64(len(before)))
		}
		for at := len(before) - fixed - len(f.Name); at >= 0 && err == nil; at-- {
			h := before[at:]
			name, rest := int(binary.LittleEndian.Uint16(h[lengthsAt:])), int(binary.LittleEndian.Uint16(h[lengthsAt+2:]))
			if string(h[:4]) == "PK\x03\x04" && fixed+name+rest == len(h) {
				return string(h[fixed:][:name]) == f.Name
			}
		}
	}
	return false
}

func (s *source) isTar() bool {
	const magicAt, magic = 257, "ustar"
	head, _ := s.in.Peek(magicAt + len(magic))
	return len(head) > magicAt && string(head[magicAt:]) == magic && bytes.IndexByte(head, 0) >= 0
}

// untar copies a tar's files into a zip, in which they can be read in any order.
func (s *source) untar() (fs.FS, error) {
	s.replay.stop()
	held := new(scratch.Spool)
	s.close = append(s.close, held.Close)
	if err := tarToZip(s.quota.limit(held, s.name), s.in); held.Err != nil || s.quota.err != nil {
		return nil, cmp.Or(held.Err, s.quota.err)
	} else if err != nil {
		return nil, op.BadInput("%s: %w; was the download cut short?", s.name, err)
	}
	content, err := held.Reader()
	if err != nil {
		return nil, err
	}
	return zip.NewReader(content, content.Size())
}

func tarToZip(w io.Writer, r io.Reader) error {
	from, to := tar.NewReader(r), zip.NewWriter(w)
	for range maxEntries {
		h, err := from.Next()
		if err == io.EOF {
			_, err = io.Copy(io.Discard, r) // to gzip's checksum
			return cmp.Or(err, to.Close())
		} else if err != nil {
			return err
		} else if h.Typeflag != tar.TypeReg {
			continue
		}
		f, err := to.CreateHeader(&zip.FileHeader{Name: path.Clean("/" + object.ToUTF8(h.Name))[1:], Method: zip.Store})
		if err == nil {
			_, err = io.Copy(f, from)
		}
		if err != nil {
			return err
		}
	}
	return errTooMany
}

// maxEntries bounds the files that are searched for tables.
const maxEntries = 100_000

var errTooMany = fmt.Errorf("it has more than %d files", maxEntries)

// matching returns the files whose paths match, level by level of folders. It passes over what macOS and other systems
// hide among people's files.
func matching(files fs.FS, match func(name string) bool, firstLevelOnly bool) (found []string, err error) {
	const maxLevels = 64
	for level, dirs, seen := 0, []string{"."}, 0; dirs != nil && !(firstLevelOnly && len(found) > 0); level++ {
		if level == maxLevels {
			return nil, fmt.Errorf("it has more than %d levels of folders", maxLevels)
		}
		var below []string
		for _, dir := range dirs {
			entries, err := fs.ReadDir(files, dir)
			if seen += len(entries); err != nil {
				return nil, err
			} else if seen > maxEntries {
				return nil, errTooMany
			}
			for _, e := range entries {
				switch name := e.Name(); {
				case strings.HasPrefix(name, ".") || strings.HasPrefix(name, "~$") || name == "__MACOSX" || name == "lost+found":
				case e.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0: // to open a pipe may never end
				case e.IsDir():
					below = append(below, path.Join(dir, name))
				case match(path.Join(dir, name)):
					found = append(found, path.Join(dir, name))
				}
			}
		}
		dirs = below
	}
	return found, nil
}

// shallowest returns the files whose paths match, of the first level of folders that has any.
func shallowest(files fs.FS, match func(name string) bool) ([]string, error) {
	return matching(files, match, true)
}
