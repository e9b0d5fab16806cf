//go:build linux

package portcall

import (
	"bytes"
	"context"
	"fmt"

	"tidewater"
	"tidewater/internal/front/control"
)

// commitEachLine makes a commit of each line. It talks to the peer's socket as the command
// does, because starting 200,000 processes a boat would take longer than all the rest. This
// is the benchmark's only use of the product's code, and it checks nothing.
func commitEachLine(ctx context.Context, dir string, text []byte) error {
	client, err := control.Dial(ctx, dir)
	if err != nil {
		return err
	}
	defer client.Close()
	for line := range bytes.Lines(text) {
		if _, err := client.Commit(ctx, bytes.NewReader(line), tidewater.CommitOptions{}); err != nil {
			return fmt.Errorf("commit %s in %s: %w", bytes.TrimSpace(line), dir, err)
		}
	}
	return nil
}
