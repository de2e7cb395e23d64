// Package buckettest has a bucket that fails on demand.
package buckettest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
)

// Fault says how a Faulty bucket misbehaves. The zero Fault is a healthy bucket.
type Fault struct {
	Delay        time.Duration // before every call
	Down         bool          // every call fails
	DamageReads  bool          // Get returns flipped bits
	DamageWrites bool          // Put stores flipped bits, and reports success
	LoseAnswers  bool          // Put and Delete take effect, and report failure
}

// Faulty wraps a bucket, and counts what passes through it.
type Faulty struct {
	bucket.Bucket
	replacement           atomic.Pointer[bucket.Bucket]
	fault                 atomic.Pointer[Fault]
	Puts, Gets            atomic.Int64
	PutBytes, GottenBytes atomic.Int64
}

var errDown = errors.New("the bucket is down")

// Set replaces the fault.
func (f *Faulty) Set(fault Fault) { f.fault.Store(&fault) }

// Replace sends later calls to another bucket. Unlike an assignment, it is safe while a call is under way.
func (f *Faulty) Replace(b bucket.Bucket) { f.replacement.Store(&b) }

func (f *Faulty) current() bucket.Bucket {
	if b := f.replacement.Load(); b != nil {
		return *b
	}
	return f.Bucket
}

func (f *Faulty) begin(ctx context.Context) (Fault, error) {
	fault := f.fault.Load()
	switch {
	case fault == nil:
		return Fault{}, nil
	case fault.Delay > 0 && !clock.Sleep(ctx, fault.Delay):
		return *fault, ctx.Err()
	case fault.Down:
		return *fault, errDown
	}
	return *fault, nil
}

// Reads and writes flip different bits, or a damaged read would repair a damaged write.
const writeBit, readBit = 1, 2

// damage flips a bit in every kilobyte, so that no page of a block escapes.
func damage(r io.Reader, bit byte) (io.Reader, error) {
	data, err := io.ReadAll(r)
	return bytes.NewReader(flip(data, bit)), err
}

func flip(data []byte, bit byte) []byte {
	for i := 0; i < len(data); i += 1 << 10 {
		data[i] ^= bit
	}
	return data
}

// Put implements bucket.Bucket.
func (f *Faulty) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	fault, err := f.begin(ctx)
	if err == nil && fault.DamageWrites {
		r, err = damage(r, writeBit)
	}
	if err != nil {
		return err
	}
	f.Puts.Add(1)
	f.PutBytes.Add(size)
	return fault.answer(f.current().Put(ctx, name, r, size))
}

// Get implements bucket.Bucket.
func (f *Faulty) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	fault, err := f.begin(ctx)
	if err != nil {
		return nil, err
	}
	f.Gets.Add(1)
	f.GottenBytes.Add(length)
	body, err := f.current().Get(ctx, name, offset, length)
	if err != nil || !fault.DamageReads {
		return body, err
	}
	defer body.Close()
	damaged, err := damage(body, readBit)
	return io.NopCloser(damaged), err
}

// Load implements bucket.Bucket.
func (f *Faulty) Load(ctx context.Context, name string) ([]byte, bucket.Tag, error) {
	fault, err := f.begin(ctx)
	if err != nil {
		return nil, bucket.Absent, err
	}
	f.Gets.Add(1)
	data, tag, err := f.current().Load(ctx, name)
	if fault.DamageReads {
		data = flip(data, readBit)
	}
	return data, tag, err
}

// Born implements bucket.Bucket.
func (f *Faulty) Born(ctx context.Context, name string) (string, error) {
	if _, err := f.begin(ctx); err != nil {
		return "", err
	}
	return f.current().Born(ctx, name)
}

// Swap implements bucket.Bucket.
func (f *Faulty) Swap(ctx context.Context, name string, data []byte, old bucket.Tag) error {
	fault, err := f.begin(ctx)
	if err != nil {
		return err
	}
	if fault.DamageWrites {
		data = flip(bytes.Clone(data), writeBit)
	}
	f.Puts.Add(1)
	return fault.answer(f.current().Swap(ctx, name, data, old))
}

// List implements bucket.Bucket.
func (f *Faulty) List(ctx context.Context, folder string) ([]string, error) {
	if _, err := f.begin(ctx); err != nil {
		return nil, err
	}
	return f.current().List(ctx, folder)
}

// Delete implements bucket.Bucket.
func (f *Faulty) Delete(ctx context.Context, name string) error {
	fault, err := f.begin(ctx)
	if err != nil {
		return err
	}
	return fault.answer(f.current().Delete(ctx, name))
}

func (f Fault) answer(err error) error {
	if f.LoseAnswers {
		return errDown
	}
	return err
}
