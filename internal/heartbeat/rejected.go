package heartbeat

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborlight/tidemark/internal/watermark"
)

const repeatedDetail = "it keeps sending a request that got 400, and may be holding back its newer points"

// rejections finds the senders that do not take a 4xx as final. The zero value is ready for use.
type rejections struct {
	lastSeen *simplelru.LRU[rejection, int64]
}

type rejection struct {
	watermark.Upload
	newest int64
}

// isRepeat notes a request that was rejected, and reports whether it lately was before. Only the
// sender's own timestamps show that: a job may send the same bytes at each run, and mean new points. And the points must
// once have been fresh, or an exporter whose clock has long stood still would hold its tenant.
func (r *rejections) isRepeat(f *activeRequest, now int64) bool {
	if !f.covered || f.undated {
		return false
	}
	if r.lastSeen == nil {
		r.lastSeen, _ = simplelru.NewLRU[rejection, int64](maxRepeats, nil) // It fails only for a size below one.
	}
	key := rejection{f.upload, f.newest}
	key.Key = f.firstPoint // An upload of unknown length has none.
	last, known := r.lastSeen.Get(key)
	longest := watermark.MostHorizons * f.terms.Horizon // A load balancer brings only some of the tries here.
	repeats := known && now-last <= longest
	if repeats || now-f.newest <= longest {
		r.lastSeen.Add(key, now)
	}
	return repeats
}
