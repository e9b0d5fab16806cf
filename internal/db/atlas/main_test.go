package atlas_test

import (
	"context"

	"tidewater/internal/model/history"
)

var ctx = context.Background()

func noneAshore(context.Context, []history.Stretch) bool { return true }
func noAnswer(context.Context, []history.Stretch) bool   { return false }
