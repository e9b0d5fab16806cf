package atlas_test

import (
	"context"
)

var ctx = context.Background()
