package scratch

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
)

// checkedBytes is how many a checksum covers. The checksums are in memory, where they take a thousandth of the file.
const checkedBytes = 4 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A File is a temporary one that only grows, and that gives back what was written or fails. Reads may be concurrent.
type File struct {
	file *os.File
	size int64
	sums []uint32
}

// NewFile takes the arguments of os.CreateTemp.
func NewFile(dir, pattern string) (*File, error) {
	file, err := os.CreateTemp(dir, pattern)
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // where an open file can be unlinked, even a crash leaves nothing behind
	return &File{file: file}, nil
}

func (f *File) Write(p []byte) (int, error) {
	written, err := f.file.Write(p)
	for rest := p[:written]; len(rest) > 0; {
		if f.size%checkedBytes == 0 {
			f.sums = append(f.sums, 0)
		}
		n, sum := min(len(rest), int(checkedBytes-f.size%checkedBytes)), &f.sums[len(f.sums)-1]
		*sum, f.size, rest = crc32.Update(*sum, castagnoli, rest[:n]), f.size+int64(n), rest[n:]
	}
	return written, err
}

// Reader returns all that has been written.
func (f *File) Reader() *io.SectionReader { return io.NewSectionReader(f, 0, f.size) }

// ReadAt counts only the bytes that it has checked.
func (f *File) ReadAt(p []byte, at int64) (done int, err error) {
	for done < len(p) {
		if at >= f.size {
			return done, io.EOF
		}
		n, skipped := int(min(int64(len(p)-done), f.size-at))/checkedBytes*checkedBytes, at%checkedBytes
		if n > 0 && skipped == 0 {
			err = f.readChecked(p[done:][:n], at)
		} else {
			whole := make([]byte, min(checkedBytes, f.size-at+skipped))
			err = f.readChecked(whole, at-skipped)
			n = copy(p[done:], whole[skipped:])
		}
		if err != nil {
			return done, err
		}
		done, at = done+n, at+int64(n)
	}
	return done, nil
}

// readChecked reads just the bytes that some checksums cover.
func (f *File) readChecked(p []byte, at int64) error {
	n, err := f.file.ReadAt(p, at)
	if err != nil && err != io.EOF {
		return err
	}
	for i := 0; i < len(p); i += checkedBytes {
		if n < len(p) || crc32.Checksum(p[i:min(i+checkedBytes, len(p))], castagnoli) != f.sums[(at+int64(i))/checkedBytes] {
			return fmt.Errorf("the temporary file %s was damaged while in use; check its disk, and try again", f.file.Name())
		}
	}
	return nil
}

// Close frees the file.
func (f *File) Close() error {
	err := f.file.Close()
	_ = os.Remove(f.file.Name()) // gone already, except on Windows
	return err
}
