package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetricgrpc"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"
	"go.opentelemetry.io/otel/sdk/resource"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func grpcExporter(t *testing.T, options ...otlpmetricgrpc.Option) *otlpmetricgrpc.Exporter {
	patient := otlpmetricgrpc.RetryConfig{Enabled: true, InitialInterval: 50 * time.Millisecond, MaxInterval: time.Second}
	exporter, err := otlpmetricgrpc.New(t.Context(), append(options, otlpmetricgrpc.WithRetry(patient), otlpmetricgrpc.WithTimeout(waitLimit))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = exporter.Shutdown(context.Background()) })
	return exporter
}

// oneOrder is a delta of 1, from a worker that is known only by its start time.
func oneOrder(worker int, at time.Time) *metricdata.ResourceMetrics {
	return &metricdata.ResourceMetrics{Resource: resource.Empty(), ScopeMetrics: []metricdata.ScopeMetrics{{Metrics: []metricdata.Metrics{{
		Name: "orders",
		Data: metricdata.Sum[int64]{
			Temporality: metricdata.DeltaTemporality, IsMonotonic: true,
			DataPoints: []metricdata.DataPoint[int64]{{StartTime: time.Unix(1, int64(worker)), Time: at, Value: 1}},
		},
	}}}}}
}

func TestEachExportOverGRPCCountsOnceThoughItsNodeIsKilled(t *testing.T) {
	t.Parallel()
	const workers, exports = 8, 30
	ports := []resolver.Address{{Addr: localcluster.FreeAddress()}, {Addr: localcluster.FreeAddress()}, {Addr: localcluster.FreeAddress()}}
	c := clustertest.Start(t, localcluster.Config{
		Nodes: 3, Partitions: 16, Args: func(i int) []string { return []string{"--grpc-listen", ports[i].Addr} },
	})
	var sending sync.WaitGroup
	first := time.Now().Add(-5 * time.Second)
	for worker := range workers {
		nodes := manual.NewBuilderWithScheme("nodes") // gRPC takes the first that answers.
		nodes.InitialState(resolver.State{Addresses: ports})
		exporter := grpcExporter(t, otlpmetricgrpc.WithEndpoint("nodes:///tidemark"), otlpmetricgrpc.WithInsecure(),
			otlpmetricgrpc.WithDialOption(grpc.WithResolvers(nodes)), otlpmetricgrpc.WithCompressor("gzip"))
		sending.Go(func() {
			for i := range time.Duration(exports) {
				if worker == 0 && i == exports/3 {
					c.Nodes[0].Kill()
				}
				if err := exporter.Export(t.Context(), oneOrder(worker, first.Add(i*time.Millisecond))); err != nil {
					assert.ErrorContains(t, err, "It counts once, as a retry", "only a warning may come with a success")
				}
			}
		})
	}
	sending.Wait()
	awaitValue(t, c.Nodes[1].URL, "increase(orders[1h])", workers*exports)
}

func TestGRPCHasTLSAndTokensAndSaysWhatIsWrong(t *testing.T) {
	t.Parallel()
	address := localcluster.FreeAddress()
	n := startHTTPS(t, clustertest.Binary(t), "TIDEMARK_GRPC_LISTEN="+address, "TIDEMARK_ADMIN_TOKEN="+adminToken)
	trust := n.client.Transport.(*http.Transport).TLSClientConfig
	export := func(token string, at time.Time) *grpcstatus.Status {
		exporter := grpcExporter(t, otlpmetricgrpc.WithEndpoint(address), otlpmetricgrpc.WithTLSCredentials(credentials.NewTLS(trust)),
			otlpmetricgrpc.WithHeaders(map[string]string{"authorization": "Bearer " + token}))
		return grpcstatus.Convert(exporter.Export(t.Context(), oneOrder(0, at)))
	}
	require.NoError(t, export(adminToken, time.Now()).Err())
	wrong, old := export("wrong", time.Now()), export(adminToken, time.Unix(5, 0))
	require.Equal(t, []codes.Code{codes.Unauthenticated, codes.InvalidArgument}, []codes.Code{wrong.Code(), old.Code()})
	require.Contains(t, wrong.Message(), "desc = the token is wrong")
	require.Contains(t, old.Message(), `orders{__temporality__="delta"}: the point at 1970-01-01T00:00:05Z is too old`)

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone(), ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	const method = "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export"
	for _, c := range []struct {
		method, body string
		want         codes.Code
	}{
		{method, "\x00\x00\x00\x00\x02\x0a\x00", codes.OK}, // It names gzip, and has not used it.
		{method, "\x01\x00\x00\x00\x02\x0a\x00", codes.InvalidArgument},
		{method, "\x00\x7f\x00\x00\x00", codes.InvalidArgument},
		{method, "\x00\x00", codes.InvalidArgument},
		{method, "\x00\x00\x00\x00\x04\x0a\x00", codes.Unavailable}, // It was cut short.
		{"/opentelemetry.proto.collector.trace.v1.TraceService/Export", "", codes.Unimplemented},
	} {
		eventually(t, func(t *assert.CollectT) {
			req, err := http.NewRequest("POST", "https://"+address+c.method, strings.NewReader(c.body))
			require.NoError(t, err)
			req.Header = http.Header{"Authorization": {"Bearer " + adminToken}, "Grpc-Encoding": {"gzip"}}
			resp, err := client.Do(req)
			require.NoError(t, err)
			defer resp.Body.Close()
			_, err = io.Copy(io.Discard, resp.Body)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(int(c.want)), resp.Header.Get("Grpc-Status")+resp.Trailer.Get("Grpc-Status"), "%q", c.body)
		})
	}
}
