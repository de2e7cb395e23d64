package decode

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// datadogJSON is a series in JSON. The versions differ in their types and their points.
type datadogJSON[Type, Point any] struct {
	Metric, Unit, Host, Device string
	Tags                       []string
	Resources                  []struct{ Type, Name string }
	Interval                   float64
	Type                       Type
	Points                     []Point
}

// DatadogJSON1 is the Decoder of Datadog's /api/v1/series.
func DatadogJSON1(body []byte, b *Builder) error {
	kindOf := func(name string) uint64 {
		switch name {
		case "count":
			return datadogCount
		case "rate":
			return datadogRate
		case "gauge", "":
			return datadogGauge
		}
		return datadogGauge + 1
	}
	return readDatadogJSON(body, b, kindOf, func(p [2]*float64) (seconds, v *float64) { return p[0], p[1] })
}

// DatadogJSON2 is the Decoder of Datadog's /api/v2/series in JSON.
func DatadogJSON2(body []byte, b *Builder) error {
	type point struct{ Timestamp, Value *float64 }
	kindOf := func(kind uint64) uint64 { return kind }
	return readDatadogJSON(body, b, kindOf, func(p point) (seconds, v *float64) { return p.Timestamp, p.Value })
}

func readDatadogJSON[Type, Point any](body []byte, b *Builder, kindOf func(Type) uint64, split func(Point) (seconds, v *float64)) error {
	// The request is built in memory, in slices that double. So the room is asked for first.
	const objectBytes, elementBytes = 512, 64
	b.scratch += 2*len(body) + objectBytes*bytes.Count(body, []byte("{")) + elementBytes*bytes.Count(body, []byte(","))
	if b.scratch += objectBytes * bytes.Count(body, []byte("null")); !b.fits(0) {
		return b.err
	}
	var request struct{ Series *[]datadogJSON[Type, Point] }
	if err := json.Unmarshal(bytes.TrimPrefix(body, byteOrderMark), &request); err != nil {
		return fmt.Errorf("the body is not Datadog's series in JSON: %.300v", err)
	}
	if request.Series == nil {
		return errors.New(`the body has no "series"`)
	}
	s := datadogSeries{b: b}
	for _, sent := range *request.Series {
		s.reset()
		s.metric, s.unit, s.kind, s.interval = []byte(sent.Metric), []byte(sent.Unit), kindOf(sent.Type), int64(sent.Interval)
		s.addLabel(hostLabel, []byte(sent.Host))
		s.addLabel([]byte("device"), []byte(sent.Device))
		for _, resource := range sent.Resources {
			s.addLabel([]byte(resource.Type), []byte(resource.Name))
		}
		for _, tag := range sent.Tags {
			s.addTag([]byte(tag))
		}
		s.beginPoints()
		for _, p := range sent.Points {
			if seconds, v := split(p); seconds != nil && v != nil {
				s.point(*seconds, *v)
			} else {
				b.Reject("a point of %.120q lacks its timestamp or its value", sent.Metric)
			}
		}
		if s.endPoints(); b.err != nil {
			break
		}
	}
	return b.err
}
