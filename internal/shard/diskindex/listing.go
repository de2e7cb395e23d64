package diskindex

import (
	"bytes"
	"cmp"
	"context"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Names calls found, which must not keep the bytes, for each label name that a tenant had in a file during a span of time.
// A name or a value counts as being there from the start of its first series in the file to the end of its last.
func (s *Search) Names(ctx context.Context, file *table.Table, tenant uint32, during seriestable.Lifetime, found func([]byte) error) error {
	return s.list(ctx, file, labelPrefix(s.key[:0], tenant, ""), during, found)
}

// Values is Names for the values of one label.
func (s *Search) Values(
	ctx context.Context, file *table.Table, tenant uint32, name string, during seriestable.Lifetime, found func([]byte) error,
) error {
	if name == "" {
		return nil
	}
	return s.list(ctx, file, labelPrefix(s.key[:0], tenant, name), during, found)
}

// labelPrefix begins the rows of a label's values. The names are kept as the values of the empty name.
func labelPrefix(dst []byte, tenant uint32, name string) []byte {
	return codec.AppendString(append(table.AppendTenant(dst, tenant), table.LabelRow), name)
}

func (s *Search) list(ctx context.Context, file *table.Table, prefix []byte, during seriestable.Lifetime, found func([]byte) error) error {
	s.key = prefix
	c := &s.cursor
	c.Use(file)
	for ok := c.Seek(prefix); ok && bytes.HasPrefix(c.Key(), prefix); ok = c.Next() {
		key := codec.NewReader(c.Key()[len(prefix):])
		text := key.Bytes()
		value := codec.NewReader(c.Value())
		lifetime := seriestable.Lifetime{First: int32(value.Varint()), Last: int32(value.Varint())}
		err := cmp.Or(key.Finish(), value.Finish())
		if err != nil {
			c.Fail(err)
			break
		}
		if lifetime.Overlaps(during) {
			err = found(text)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return c.Err()
}
