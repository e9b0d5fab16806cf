package survey

import (
	"context"
	"fmt"
	"io"
	"os/exec"
)

// ZstdSize runs the real zstd, as the targets are stated in its sizes.
func ZstdSize(ctx context.Context, r io.Reader) (int64, error) {
	var size byteCounter
	cmd := exec.CommandContext(ctx, "zstd", "-3", "-q", "-c")
	cmd.Stdin, cmd.Stdout = r, &size
	if err := cmd.Run(); err != nil {
		return 0, fmt.Errorf("zstd: %w", err)
	}
	return int64(size), nil
}

type byteCounter int64

func (c *byteCounter) Write(b []byte) (int, error) {
	*c += byteCounter(len(b))
	return len(b), nil
}
