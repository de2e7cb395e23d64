package client

import (
	"context"
	"fmt"
	"io"
	"time"
)

// UnlessStalled returns the body that open gives, and fails if its beginning, or any one read of it, takes longer than
// patience. So a frozen server ends in an error, while a long answer, or a slow reader of it, does not.
func UnlessStalled(ctx context.Context, patience time.Duration, open func(context.Context) (io.ReadCloser, error)) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	b := &watchedBody{ctx: ctx, cancel: cancel, patience: patience}
	b.timer = time.AfterFunc(patience, func() { cancel(fmt.Errorf("nothing has arrived for %v", patience)) })
	body, err := open(ctx)
	b.timer.Stop()
	if err != nil {
		defer cancel(nil)
		return nil, b.explain(err)
	}
	b.body = body
	return b, nil
}

type watchedBody struct {
	body     io.ReadCloser
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	patience time.Duration
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.timer.Reset(b.patience)
	defer b.timer.Stop()
	n, err := b.body.Read(p)
	return n, b.explain(err)
}

func (b *watchedBody) explain(err error) error {
	if err != nil && err != io.EOF && b.ctx.Err() != nil {
		return context.Cause(b.ctx)
	}
	return err
}

func (b *watchedBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
