package intake

import (
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/model"
)

// originsOf returns those of the deltas in an item's batch, which lacks the omitted series.
func (job *write) originsOf(item *forward.Item) (origins []forward.Origin) {
	position := 0
	add := func(s *model.Series, t int64) {
		if hash := job.origins.Of(s.Labels, t); hash != 0 {
			origins = append(origins, forward.Origin{Series: position, T: t, Hash: hash})
		}
	}
	for i := job.spans[item.Tag].start; i < job.spans[item.Tag].end; i++ {
		if job.states[i] == omitted {
			continue
		}
		if s := &job.sorted[i]; s.ID.IsDelta() {
			for _, p := range s.Points {
				add(s, p.T)
			}
			for _, h := range s.Histograms {
				add(s, h.T)
			}
		}
		position++
	}
	return origins
}
