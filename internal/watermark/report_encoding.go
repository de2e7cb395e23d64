package watermark

import (
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

// A heartbeat's reports are encoded by hand. Every node decodes one for nearly each request that the cluster takes from
// a small tenant, and as protobuf messages they were a tenth of its garbage.

const minReportSize, usualReportSize = 15, 32

// AppendReports appends those of a heartbeat with the given time.
func AppendReports(b []byte, reports []Report, at int64) []byte {
	if len(reports) == 0 {
		return b
	}
	b = codec.AppendCount(slices.Grow(b, usualReportSize*len(reports)), len(reports))
	name := ""
	for i := range reports {
		r := &reports[i]
		b = codec.AppendString(codec.AppendString(b, r.Tenant), r.Token)
		b = codec.AppendVarints(b, r.Lateness, r.Horizon, at-r.At, r.Age/second)
		b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, r.Target), r.Home)
		if b = codec.AppendBool(b, r.Name != name); r.Name != name {
			b, name = codec.AppendString(b, r.Name), r.Name
		}
	}
	return b
}

// DecodeReports reads what AppendReports wrote.
func DecodeReports(encoded []byte, at int64) ([]Report, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	r := codec.NewReader(encoded)
	count, name := r.Count(minReportSize), ""
	reports := slices.Grow([]Report(nil), count)[:count]
	for i := range reports {
		p := &reports[i]
		p.Tenant, p.Token = r.Text(), r.Text()
		p.Lateness, p.Horizon, p.At, p.Age = r.Varint(), r.Varint(), at-r.Varint(), int64(uint32(r.Varint()))*second
		p.Target, p.Home = r.Uint32(), r.Uint32()
		if r.Bool() {
			name = r.Text()
		}
		p.Name = name
	}
	return reports, r.Finish()
}
