package tidewater_test

import (
	"reflect"
	"testing"

	"tidewater"
)

// A program that compares these with == must keep compiling.
func TestOptionsAreComparable(t *testing.T) {
	for _, o := range []any{
		tidewater.Options{}, tidewater.ServeOptions{}, tidewater.CommitOptions{}, tidewater.ImportOptions{},
		tidewater.RevertOptions{}, tidewater.SyncOptions{}, tidewater.VerifyOptions{},
	} {
		if !reflect.TypeOf(o).Comparable() {
			t.Errorf("%T can't be compared with ==", o)
		}
	}
}
