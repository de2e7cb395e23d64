package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
)

// ErrChanged says that an object was not replaced, because it is no longer the one that was loaded.
var ErrChanged = errors.New("the object has changed meanwhile")

// ErrUnfit says that a store answers, but not as Swap needs.
var ErrUnfit = errors.New("the bucket must support conditional writes, and answer 404 for a missing object, " +
	"which takes the right to list it")

// A Tag stands for one content of an object.
type Tag string

// Absent is the Tag of an object that does not exist.
const Absent Tag = ""

// LoadRecord is ReadRecord for a record that is to be swapped. With ErrDamaged it returns the bytes as they came,
// and the Tag.
func LoadRecord(ctx context.Context, b Bucket, name string) ([]byte, Tag, error) {
	record, tag, err := b.Load(ctx, name)
	if err != nil {
		return nil, Absent, err
	}
	data, err := openRecord(name, record)
	if err != nil {
		return record, tag, err
	}
	return data, tag, nil
}

// SwapRecord is WriteRecord on the condition of Bucket.Swap.
func SwapRecord(ctx context.Context, b Bucket, name string, data []byte, old Tag) error {
	if err := b.Swap(ctx, name, withChecksum(data), old); err != nil {
		return err
	}
	_, _, err := LoadRecord(ctx, b, name)
	return err
}

// CheckFit tries out, under a name that nobody else uses, whether a store says what is missing and honours conditions.
func CheckFit(ctx context.Context, b Bucket, name string) error {
	_, tag, err := b.Load(ctx, name+".missing")
	if err := expect(fs.ErrNotExist, err, "reading a missing object"); err != nil {
		return err
	}
	if err := b.Delete(ctx, name); err != nil {
		return err
	}
	swap := func() error { return b.Swap(ctx, name, fmt.Append(nil, rand.Uint64()), tag) }
	for _, condition := range []string{"If-None-Match", "If-Match"} {
		if err := expect(nil, swap(), "a write with a true "+condition); err != nil {
			return err
		}
		if err := expect(ErrChanged, swap(), "a write with a false "+condition); err != nil {
			return err
		}
		if _, tag, err = b.Load(ctx, name); err != nil {
			return err
		}
	}
	return b.Delete(ctx, name)
}

// expect tells a wrong answer from none.
func expect(want, got error, request string) error {
	switch {
	case errors.Is(got, want):
		return nil
	case got == nil:
		return fmt.Errorf("%w: %s succeeded", ErrUnfit, request)
	case MayHideAbsence(got):
		return fmt.Errorf("%w: %s: %v", ErrUnfit, request, got)
	}
	return fmt.Errorf("%s: %w", request, got)
}
