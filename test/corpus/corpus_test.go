package corpus

import (
	"fmt"
	"reflect"
	"testing"
)

func TestVary(t *testing.T) {
	const text = `{"occurrenceID":"a","n":12}`
	example := []any{[]byte(text), 7, text}
	all := vary(example)
	if !reflect.DeepEqual(all, vary([]any{[]byte(text), 7, text})) || string(example[0].([]byte)) != text {
		t.Error("the variants differ from one run to the next, or the example has changed")
	}
	distinct := map[string]bool{}
	for _, variant := range all {
		distinct[fmt.Sprint(variant...)] = true
	}
	if len(all) != variants || len(distinct) < variants*9/10 {
		t.Errorf("%d variants, of which %d differ", len(all), len(distinct))
	}
}
