package index

import (
	"errors"
	"testing"

	"tidewater/internal/base/op"
)

func TestASpaceOnlyAfterTheSignIsRefused(t *testing.T) {
	for text, refused := range map[string]bool{
		"sex!= female": true, "sex= female": true, `sex= "female"`: true,
		"sex != female": false, `sex=" female"`: false, "n= 5": false, "n> 5": false, "occurrenceID= a": false, "x=": false,
	} {
		if _, err := Compile(having(text)); errors.Is(err, op.ErrBadInput) != refused {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAnAbsenceIsOneHoweverItsStatusIsEscaped(t *testing.T) {
	for _, status := range []string{`"absent\r"`, `"\u0061bsent"`} {
		if !compile(t, having(OnlyAbsences)).Match([]byte("a"), stateOf(t, `"occurrenceStatus":`+status)) {
			t.Errorf("%s is no absence", status)
		}
	}
}
