package dwc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"tidewater/internal/base/memory"
	"tidewater/internal/front/rawtable"
)

func TestLargeParquetPagesWaitForMemory(t *testing.T) {
	type row struct{ Notes string }
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{strings.Repeat("x", 900_000)}}); err != nil {
		t.Fatal(err)
	}
	content := io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len()))
	check := func(ctx context.Context) error {
		hold := parquetPages.Hold()
		defer hold.Release()
		_, err := rawtable.CheckParquetSizes(ctx, content, hold)
		return err
	}
	other := parquetPages.Hold()
	other.Ask(memory.Ceiling)
	briefly, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := check(briefly); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with the budget spent, the check gives %v", err)
	}
	if other.Release(); check(t.Context()) != nil {
		t.Error("the check fails with room")
	}
}
