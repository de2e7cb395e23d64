package partition

import (
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
	"github.com/harborlight/tidemark/internal/watermark"
)

// RecoveryEntry returns the entry by which a log records that it goes on from one replica, or from nothing, and so
// may lack what was acknowledged up to a time. It needs release.RecordedRecoveries.
func RecoveryEntry(at int64) ([]byte, error) {
	return encodeEntry(kindRecovery, &partitionpb.RecoveryEntry{At: at})
}

// LostSpan returns the time in which points may have been acknowledged that a recovery has lost, or the zero Span.
// It begins at the kept replica's last tick, or at 0 if none was kept.
func (r *Replica) LostSpan() watermark.Span {
	if lost := r.lostSpan.Load(); lost != nil {
		return *lost
	}
	return watermark.Span{}
}

func (r *Replica) applyRecovery(body []byte) error {
	var e partitionpb.RecoveryEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return err
	}
	lost := watermark.Span{From: r.watermark.Clock(), To: max(e.At, r.watermark.Clock())}
	r.lostSpan.Store(new(watermark.JoinLostSpans(r.LostSpan(), lost)))
	return nil
}
