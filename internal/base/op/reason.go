package op

import "errors"

// A Reason is a short code for why something has failed, on which another peer may act. Links carry it with the error.
type Reason string

func (r Reason) Error() string { return string(r) }

// For returns an error with the text of err, which matches both it and r.
func (r Reason) For(err error) error {
	if r == "" {
		return err
	}
	return classed{r, err}
}

// ReasonOf returns "" for an error that has none.
func ReasonOf(err error) Reason {
	r, _ := errors.AsType[Reason](err)
	return r
}
