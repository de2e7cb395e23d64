package kernel

import (
	"math"
	"strconv"

	"github.com/harborlight/tidemark/internal/model"
)

// CountValues is the Op of that aggregation. The last of its Labels is the one that is to hold the value.
const CountValues = "count_values"

// maxValueCounts bounds the bytes of a valueCounts. Each distinct value takes a whole row, so where values
// seldom repeat, Prometheus's engine needs far less. It also bounds the work for one series, which cannot pause.
const maxValueCounts = 8 << 20

// valueCounts is the Aggregator of count_values. It splits a row into one for each of its values, and counts those.
type valueCounts struct {
	Aggregator
	by    Grouping
	label string

	rest, part   []float64
	key, withOne model.Labels
	text         []byte
}

func newValueCounts(f Aggregation, steps int) *valueCounts {
	last := len(f.Labels) - 1
	count := Aggregation{Op: "count", Grouping: f.Grouping}
	if f.Without {
		count.Labels = f.Labels[:last]
	}
	return &valueCounts{Aggregator: NewAggregator(count, steps), by: f.Grouping, label: f.Labels[last], part: make([]float64, steps)}
}

func (c *valueCounts) Add(l model.Labels, row []float64) error {
	c.key = c.by.Append(c.key[:0], l)
	c.rest = append(c.rest[:0], row...)
	for first, v := range c.rest {
		if !Present(v) {
			continue
		}
		Fill(c.part, Absent())
		for i := first; i < len(c.rest); i++ {
			if math.Float64bits(c.rest[i]) == math.Float64bits(v) || (math.IsNaN(v) && math.IsNaN(c.rest[i]) && Present(c.rest[i])) {
				c.part[i], c.rest[i] = 1, Absent()
			}
		}
		c.text = strconv.AppendFloat(c.text[:0], v, 'f', -1, 64)
		c.withOne = AppendWith(c.withOne[:0], c.key, c.label, c.text)
		if err := c.Aggregator.Add(c.withOne, c.part); err != nil {
			return err
		}
		if c.Size() > maxValueCounts {
			return ErrNeedsEngine
		}
	}
	return nil
}
