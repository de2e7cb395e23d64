package codec

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
)

// UnmarshalStrict decodes a protobuf message that is part of replicated state. A replica that skipped a field it
// does not know would diverge from one that knows it, so an unknown field of m itself is reported as ErrVersion.
// Any other failure is ErrMalformed.
func UnmarshalStrict(data []byte, m proto.Message) error {
	if err := proto.Unmarshal(data, m); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(m.ProtoReflect().GetUnknown()) > 0 {
		return fmt.Errorf("a %s with an unknown field was %w", proto.MessageName(m), ErrVersion)
	}
	return nil
}

// AppendProto appends a message. Its string fields must be valid UTF-8, so text from outside belongs in fields of bytes.
func AppendProto(dst []byte, m proto.Message) []byte {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(dst, m)
	if err != nil {
		panic(fmt.Sprintf("encoding a %s: %v", proto.MessageName(m), err))
	}
	return encoded
}

// Convert converts each item of a list, to or from its protobuf message. An empty list gives nil.
func Convert[A, B any](items []A, convert func(A) B) []B {
	if len(items) == 0 {
		return nil
	}
	converted := make([]B, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

// ConvertMap converts the entries of a map in the order of their keys, so that equal maps give equal bytes.
func ConvertMap[K cmp.Ordered, V, B any](m map[K]V, convert func(K, V) B) []B {
	return Convert(slices.Sorted(maps.Keys(m)), func(key K) B { return convert(key, m[key]) })
}
