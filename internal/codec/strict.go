package codec

import (
	"fmt"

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
