package metadata

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/metadata/metadatapb"
)

// maxDescriptions is the most descriptions that fit in MaxTenantBytes, and so the most that an entry may hold.
const maxDescriptions = MaxTenantBytes / overhead

// marshal encodes a message of metadatapb. That cannot fail, because none has a string or a required field.
func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

// encode returns a metadatapb.Entry.
func encode(tenant string, all []model.Metadata) []byte {
	entry := &metadatapb.Entry{Tenant: []byte(tenant)}
	for _, d := range all {
		entry.Descriptions = append(entry.Descriptions,
			&metadatapb.Description{Type: uint32(d.Type), Metric: d.Metric, Help: d.Help, Unit: d.Unit})
	}
	return marshal(entry)
}

// decode reads a metadatapb.Entry. The result shares no memory with data.
func decode(data []byte) (tenant string, all []model.Metadata, err error) {
	// An empty description is two bytes on the wire and over a hundred in memory, so they are counted first.
	if countFields(data) > 1+maxDescriptions {
		return "", nil, fmt.Errorf("%w: a metadata entry has over %d descriptions", codec.ErrMalformed, maxDescriptions)
	}
	var entry metadatapb.Entry
	if err := codec.UnmarshalStrict(data, &entry); err != nil {
		return "", nil, err
	}
	for _, d := range entry.Descriptions {
		if d.Type > math.MaxUint8 {
			return "", nil, fmt.Errorf("%w: there is no metric type %d", codec.ErrMalformed, d.Type)
		}
		all = append(all, model.Metadata{Type: model.MetricType(d.Type), Metric: d.Metric, Help: d.Help, Unit: d.Unit})
	}
	return string(entry.Tenant), all, nil
}

// countFields counts the top-level fields of a protobuf message, up to the first that is malformed.
func countFields(data []byte) (count int) {
	for {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return count
		}
		data = data[size:]
		count++
	}
}

// CheckEntry returns the error that Store.Apply would return for an entry.
func CheckEntry(entry []byte) error {
	_, _, err := decode(entry)
	return err
}
