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

// encode returns a metadatapb.Entry that is bounded only by MaxTenantBytes.
func encode(tenant string, all []model.Metadata) []byte { return encodeWithin(0, tenant, all) }

func encodeWithin(maxBytes int64, tenant string, all []model.Metadata) []byte {
	m := &metadatapb.Entry{Tenant: []byte(tenant), MaxBytes: maxBytes}
	for _, d := range all {
		m.Descriptions = append(m.Descriptions,
			&metadatapb.Description{Type: uint32(d.Type), Metric: d.Metric, Help: d.Help, Unit: d.Unit})
	}
	return marshal(m)
}

// An entry is a decoded metadatapb.Entry.
type entry struct {
	tenant       string
	descriptions []model.Metadata
	maxBytes     int
}

// decode reads a metadatapb.Entry. The result shares no memory with data.
func decode(data []byte) (entry, error) {
	// An empty description is two bytes on the wire and over a hundred in memory, so they are counted first.
	if countDescriptions(data) > maxDescriptions {
		return entry{}, fmt.Errorf("%w: a metadata entry has over %d descriptions", codec.ErrMalformed, maxDescriptions)
	}
	var m metadatapb.Entry
	if err := codec.UnmarshalStrict(data, &m); err != nil {
		return entry{}, err
	}
	e := entry{tenant: string(m.Tenant), maxBytes: MaxTenantBytes}
	if m.MaxBytes > 0 {
		e.maxBytes = int(min(m.MaxBytes, MaxTenantBytes))
	}
	for _, d := range m.Descriptions {
		if d.Type > math.MaxUint8 {
			return entry{}, fmt.Errorf("%w: there is no metric type %d", codec.ErrMalformed, d.Type)
		}
		e.descriptions = append(e.descriptions, model.Metadata{Type: model.MetricType(d.Type), Metric: d.Metric, Help: d.Help, Unit: d.Unit})
	}
	return e, nil
}

// countDescriptions counts those of an entry, up to its first field that is malformed.
func countDescriptions(data []byte) (count int) {
	const descriptionsField = 2
	for {
		field, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return count
		}
		data = data[size:]
		if field == descriptionsField {
			count++
		}
	}
}

// CheckEntry returns the error that Store.Apply would return for an entry.
func CheckEntry(data []byte) error {
	_, err := decode(data)
	return err
}
