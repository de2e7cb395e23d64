package decode

import "errors"

// ErrInvalid is wrapped by errors about what a request contains.
var ErrInvalid = errors.New("invalid request")

type invalid struct{ error }

func (e invalid) Unwrap() []error { return []error{e.error, ErrInvalid} }

// Invalid makes an error wrap ErrInvalid, and keeps its text. Invalid(nil) is nil.
func Invalid(err error) error {
	if err == nil {
		return nil
	}
	return invalid{err}
}
