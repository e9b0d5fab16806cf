package dwc

import (
	"io"

	"tidewater/internal/base/op"
)

// What is unpacked to the temporary folder may have so many bytes, and so many for each byte of the input.
// Tables that repeat themselves pack to a hundredth. Each layer of a zip can unpack to a thousand times its size.
const (
	freeQuota    = 256 << 20
	quotaPerByte = 200
)

// A quota bounds all that one input unpacks to the temporary folder, from any depth of zips.
type quota struct {
	input *op.Progress // of its reading
	used  int64
	err   error // once it is exceeded
}

// limit returns a writer that counts against the quota. name is what is being unpacked.
func (q *quota) limit(w io.Writer, name string) io.Writer { return quotaWriter{q, w, name} }

type quotaWriter struct {
	*quota
	w    io.Writer
	name string
}

func (w quotaWriter) Write(p []byte) (int, error) {
	if w.used += int64(len(p)); w.err == nil && w.used > freeQuota+quotaPerByte*max(w.input.Done, w.input.Total) {
		w.err = op.BadInput("%s unpacks to over %d MiB and %d times the size of the file; unpack it yourself, and import what it holds",
			w.name, freeQuota>>20, quotaPerByte)
	}
	if w.err != nil {
		return 0, w.err
	}
	return w.w.Write(p)
}
