package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The files of a partition mix its tenants. A backup of one tenant therefore stores no archives.
// It opens each archive in a temporary folder, and stores an extract: that tenant's series and nothing else.

func extractName(p model.Partition, tag string) string { return baseName(p, tag) + ".series.zst" }

// keepOnlyTenant removes from the manifest's catalog whatever concerns other tenants, and returns the tenant that is left.
func (m *Manifest) keepOnlyTenant() (*tenant.Tenant, error) {
	record, ok := m.Catalog.Tenants[m.Tenant]
	if !ok {
		return nil, fmt.Errorf("the cluster has no tenant %q", m.Tenant)
	}
	// The backup may be handed to the tenant, so a field that is not named here stays out.
	all := m.Catalog
	m.Catalog = catalog.Snapshot{
		Format: all.Format, Version: all.Version, Versions: all.Versions, RulesVersion: all.RulesVersion, RecoveredAt: all.RecoveredAt,
		InitialCluster: all.InitialCluster, Members: all.Members, Placements: all.Placements,
		Template: all.Template, Pagers: all.Pagers, Tokens: all.Tokens, Revoked: all.Revoked,
		Tenants:    map[string]catalog.TenantRecord{m.Tenant: record},
		RuleGroups: map[string][]*catalog.RuleGroup{m.Tenant: all.RuleGroups[m.Tenant]},
	}
	maps.DeleteFunc(m.Catalog.Pagers, func(id string, _ *catalog.Pager) bool { return id != m.Tenant })
	maps.DeleteFunc(m.Catalog.Tokens, func(_ string, t catalog.Token) bool { return t.Tenant != m.Tenant })
	maps.DeleteFunc(m.RetainedFrom, func(id string, _ int64) bool { return id != m.Tenant })
	// These addresses are the operator's, and may hold passwords.
	delete(m.Catalog.Template, "alertmanager_urls")
	narrowed, err := catalog.New(catalog.Config{}, m.Catalog)
	if err != nil {
		return nil, err
	}
	t, _ := narrowed.Tenant(m.Tenant)
	return t, nil
}

// copyExtract stores one tenant's series in a partition.
func copyExtract(ctx context.Context, from source, p model.Partition, tag string, t *tenant.Tenant, to Store) (Archive, error) {
	replica, err := from.openReplica(ctx, p)
	if err != nil {
		return Archive{}, err
	}
	defer replica.Close()
	dashboards, err := replica.dashboardsOf(t)
	if err != nil {
		return Archive{}, err
	}

	r, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(crashguard.Catch(func() error { return writeExtract(w, replica.seriesOf(ctx, t)) }))
	}()
	stored, err := put(ctx, to, extractName(p, tag), r)
	r.CloseWithError(err)
	<-written
	stored.Tag = tag
	stored.Dashboards = dashboards
	stored.RecoveredAt, stored.Source = replica.recoveredAt, replica.sourceOf(t)
	for _, b := range replica.lostOf(t) {
		stored.Lost = append(stored.Lost, b.Name)
	}
	return stored, err
}

func writeExtract(w io.Writer, each eachSeries) error {
	compressed, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	var record, framed []byte
	err = each(func(ls model.Labels, samples *shard.Samples) error {
		record = appendSeries(record[:0], ls, samples)
		framed = codec.AppendBytes(framed[:0], record)
		_, err := compressed.Write(framed)
		return err
	})
	return errors.Join(err, compressed.Close())
}

// appendSeries encodes one record of an extract. It is written by hand because every point of the tenant passes
// through it.
func appendSeries(b []byte, ls model.Labels, samples *shard.Samples) []byte {
	b = codec.AppendCount(codec.AppendBytes(b, ls), len(samples.T))
	var previous int64
	for i, t := range samples.T {
		b = codec.AppendFloat(binary.AppendVarint(b, t-previous), samples.V[i])
		previous = t
	}
	return codec.AppendList(b, samples.Histograms, func(b []byte, h model.Histogram) []byte {
		return codec.AppendBytes(binary.AppendVarint(b, h.T), h.Data)
	})
}

func decodeSeries(record []byte) (model.Labels, *shard.Samples, error) {
	const minPointBytes = 9
	r := codec.NewReader(record)
	ls := model.Labels(r.Bytes())
	if !ls.Valid() {
		r.Fail("labels are not in the canonical encoding")
	}
	var samples shard.Samples
	var t int64
	for range r.Count(minPointBytes) {
		t += r.Varint()
		samples.T = append(samples.T, t)
		samples.V = append(samples.V, r.Float())
	}
	samples.Histograms = codec.ReadList(r, func(r *codec.Reader) model.Histogram {
		return model.Histogram{T: r.Varint(), Data: r.Bytes()}
	})
	return ls, &samples, r.Finish()
}

// readExtract copies an extract to a temporary file, so that its checksum is compared before any series is visited.
func readExtract(body io.Reader, checksum string) eachSeries {
	return func(visit func(model.Labels, *shard.Samples) error) error {
		file, err := os.CreateTemp("", "tidemark-extract-")
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		defer file.Close()
		sum := sha256.New()
		size, err := io.Copy(file, io.TeeReader(body, sum))
		if err != nil {
			return err
		}
		if hex.EncodeToString(sum.Sum(nil)) != checksum {
			return errDamaged
		}
		plain, err := zstd.NewReader(io.NewSectionReader(file, 0, size), zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		defer plain.Close()
		return visitRecords(bufio.NewReader(plain), visit)
	}
}

func visitRecords(records *bufio.Reader, visit func(model.Labels, *shard.Samples) error) error {
	for {
		size, err := binary.ReadUvarint(records)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		record, err := io.ReadAll(io.LimitReader(records, int64(size)))
		if err != nil {
			return err
		}
		ls, samples, err := decodeSeries(record)
		if err != nil {
			return err
		}
		if err := visit(ls, samples); err != nil {
			return err
		}
	}
}
