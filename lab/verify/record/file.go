package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/zstd"
)

// maxLine bounds one event, and so what a damaged file can make a reader allocate.
const maxLine = 256 << 20

// Writer writes events as lines of JSON in a checksummed Zstandard stream.
type Writer struct {
	stream *zstd.Encoder
	lines  *json.Encoder
}

// NewWriter starts a record. It is whole once Close has returned.
func NewWriter(w io.Writer) (*Writer, error) {
	stream, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return nil, err
	}
	return &Writer{stream, json.NewEncoder(stream)}, nil
}

// Write appends an event.
func (w *Writer) Write(e Event) error { return w.lines.Encode(e) }

// Close flushes the record. It leaves the underlying writer open.
func (w *Writer) Close() error { return w.stream.Close() }

// Events reads a record. It stops after yielding an error.
func Events(r io.Reader) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if err := scan(r, func(e Event) bool { return yield(e, nil) }); err != nil {
			yield(Event{}, fmt.Errorf("reading the record: %w", err))
		}
	}
}

func scan(r io.Reader, yield func(Event) bool) error {
	stream, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxLine))
	if err != nil {
		return err
	}
	defer stream.Close()
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxLine)
	n := 0
	for ; lines.Scan(); n++ {
		var e Event
		if err := json.Unmarshal(lines.Bytes(), &e); err != nil {
			return fmt.Errorf("event %d: %w", n+1, err)
		}
		if n == 0 && (e.Begin == nil || e.Begin.Version != Version) {
			return fmt.Errorf("it is not of version %d; check it with the program that wrote it", Version)
		}
		if !yield(e) {
			return nil
		}
	}
	if n == 0 && lines.Err() == nil {
		return errors.New("it is empty")
	}
	return lines.Err()
}
