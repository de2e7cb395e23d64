package bucket

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/harborlight/tidemark/internal/codec"
)

// ErrDamaged says that a record fails its checksum.
var ErrDamaged = errors.New("the bucket returned damaged data")

const (
	checksumBytes  = 4
	maxRecordBytes = 1 << 30
)

// WriteRecord stores data as an object that ends with its checksum, and reads it back to check it.
func WriteRecord(ctx context.Context, b Bucket, name string, data []byte) error {
	record := withChecksum(data)
	if err := b.Put(ctx, name, bytes.NewReader(record), int64(len(record))); err != nil {
		return err
	}
	_, err := ReadRecord(ctx, b, name)
	return err
}

// ReadRecord returns what WriteRecord has stored.
func ReadRecord(ctx context.Context, b Bucket, name string) ([]byte, error) {
	body, err := b.Get(ctx, name, 0, maxRecordBytes)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	record, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	return openRecord(name, record)
}

func withChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(bytes.Clone(data), codec.Checksum(0, data))
}

func openRecord(name string, record []byte) ([]byte, error) {
	n := len(record) - checksumBytes
	if n < 0 || codec.Checksum(0, record[:n]) != binary.LittleEndian.Uint32(record[n:]) {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return record[:n], nil
}
