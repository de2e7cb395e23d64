package decode

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
)

// A format that shares labels between series can decode to far more than a node has room for. Such a request is read
// twice. The first reading keeps no series, and finds out all that must be known before any is stored: that the
// request is well formed, its times and its cost. The second gives the series in parts.
//
// The parts together hold what one Builder with room for all would, wherever they are cut.

// maxRequestLabelBytes bounds the work of a request. It takes a Collector's usual batch of 8,192 histograms, if each of
// their series has 7 KB of labels.
const maxRequestLabelBytes = 1 << 30

// errUnwanted ends the second reading early.
var errUnwanted = errors.New("the rest of the request is not wanted")

// parts is the state of a request that exceeds Rules.PartBytes or Rules.PartSize.
type parts struct {
	// count, labelBytes and cost add up the parts that the first reading has let go of.
	count, labelBytes, cost int
	// whole is what the first reading found.
	whole findings
	// left counts the parts that the second reading has yet to give.
	left int

	yield func(struct{}) bool
	next  func() (struct{}, bool)
	stop  func()
}

// cut ends the current part if it is full. No series may be open.
func (b *Builder) cut() {
	if b.isFull() && b.err == nil {
		b.endPart()
	}
}

func (b *Builder) isFull() bool {
	if b.rules.PartBytes > 0 && b.LabelBytes() >= b.rules.PartBytes {
		return true
	}
	// Symbols and metadata outlast a part. If they take most of the room, each series must not become a part of its own.
	return b.rules.PartSize > 0 && b.Size() >= b.rules.PartSize && b.seriesSize() >= b.rules.PartSize/4
}

// endPart hands over the current part, or in the first reading only counts it, and begins the next.
func (b *Builder) endPart() {
	scratch := b.scratch
	if b.parts == nil {
		b.parts = new(parts)
	}
	b.finish()
	switch p := b.parts; {
	case b.err != nil:
	case p.yield == nil:
		p.count, p.labelBytes, p.cost = p.count+1, p.labelBytes+b.LabelBytes(), p.cost+b.partCost()
		if p.labelBytes > maxRequestLabelBytes {
			b.err = fmt.Errorf("%w: its series have over %d MiB of labels; send fewer at a time",
				ErrTooLarge, maxRequestLabelBytes>>20)
		}
	case !p.yield(struct{}{}):
		b.err = errUnwanted
	}
	b.emptySeries()
	b.scratch = scratch
}

// readAgain follows the first reading, and leaves the first part in b.
func (b *Builder) readAgain(decode Decoder, body []byte) error {
	if b.LabelBytes() > 0 {
		b.endPart()
	}
	if b.err != nil {
		return b.err
	}
	p := b.parts
	p.whole, p.left = b.findings, p.count
	b.symbols, b.copies, b.wasted, b.scratch = b.symbols[:0], nil, 0, 0
	body = bytes.Clone(body)
	p.next, p.stop = iter.Pull(func(yield func(struct{}) bool) {
		p.yield = yield
		if err := decode(body, b); err != nil {
			b.err = err
		} else if b.err == nil {
			b.endPart()
		}
	})
	return b.NextPart()
}

// HasMoreParts reports whether the request has series that b has yet to hold.
func (b *Builder) HasMoreParts() bool { return b.parts != nil && b.parts.left > 0 }

// NextPart replaces b's series and exemplars, and their counts, by the next ones. All else that b says stays true of
// the whole request.
func (b *Builder) NextPart() error {
	b.parts.left--
	b.granted = 0 // The caller may have given back memory since.
	b.parts.next()
	b.findings = b.parts.whole
	return b.err
}

// Close lets go of the parts that have not been asked for. It must follow a Decode that succeeded.
func (b *Builder) Close() {
	if b.parts != nil && b.parts.stop != nil {
		b.parts.stop()
	}
	b.parts, b.copies = nil, nil
}
