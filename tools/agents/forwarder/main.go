// Forwarder runs the serializer and the forwarder of Datadog's Agent, with their default settings. The Agent's aggregator
// is no module of its own, so this flushes made-up metrics as that would: every 15 s, with each bucket of 10 s that has ended.
package main

import (
	"flag"
	"log"
	"log/slog"
	"time"

	forwarder "github.com/DataDog/datadog-agent/comp/forwarder/defaultforwarder/impl"
	"github.com/DataDog/datadog-agent/pkg/config/model"
	"github.com/DataDog/datadog-agent/pkg/config/setup"
	"github.com/DataDog/datadog-agent/pkg/config/utils"
	"github.com/DataDog/datadog-agent/pkg/metrics"
	"github.com/DataDog/datadog-agent/pkg/serializer"
	"github.com/DataDog/datadog-agent/pkg/tagset"
	"github.com/DataDog/datadog-agent/pkg/util/compression/selector"
	agentlog "github.com/DataDog/datadog-agent/pkg/util/log"
	agentslog "github.com/DataDog/datadog-agent/pkg/util/log/slog"
	"github.com/DataDog/datadog-agent/pkg/util/quantile"
)

const flushSeconds, bucketSeconds = 15, 10

type settings struct {
	model.Config
	started time.Time
}

func (s settings) StartTime() time.Time { return s.started }

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	url, key, host := flag.String("url", "", "dd_url"), flag.String("key", "", "api_key"), flag.String("host", "", "hostname")
	buckets := flag.Int("buckets", 1, "how many buckets have 7 orders, and the latencies from 1 to 100")
	if flag.Parse(); *url == "" {
		log.Fatal("give -url")
	}
	agentlog.SetupLogger(agentslog.NewWrapper(slog.Default().Handler()), "info")
	cfg, logs := settings{setup.Datadog(), time.Now()}, agentlog.NewWrapper(2)
	cfg.Set("dd_url", *url, model.SourceFile)
	cfg.Set("api_key", *key, model.SourceFile)
	options, err := forwarder.NewOptions(cfg, logs, map[string][]utils.APIKeys{*url: {utils.NewAPIKeys("api_key", *key)}})
	must(err)
	f := forwarder.NewDefaultForwarder(cfg, logs, options)
	must(f.Start())
	compressor := selector.NewCompressor(cfg.GetString("serializer_compressor_kind"), cfg.GetInt("serializer_zstd_compressor_level"))
	s := serializer.NewSerializer(f, nil, compressor, cfg, logs, *host)

	a := aggregator{host: *host, left: *buckets, next: time.Now().Unix()/bucketSeconds*bucketSeconds - bucketSeconds}
	for ticker := time.Tick(flushSeconds * time.Second); ; <-ticker {
		metrics.Serialize(
			metrics.NewIterableSeries(func(*metrics.Serie) {}, 10, 10), metrics.NewIterableSketches(func(*metrics.SketchSeries) {}, 10, 10),
			a.flush,
			func(source metrics.SerieSource) { must(s.SendIterableSeries(source)) },
			func(source metrics.SketchesSource) {
				if source.WaitForValue() {
					must(s.SendSketch(source))
				}
			})
	}
}

type aggregator struct {
	host string
	left int
	next int64 // the start of the first bucket that has not been flushed
}

func (a *aggregator) flush(series metrics.SerieSink, sketches metrics.SketchesSink) {
	now := time.Now().Unix()
	tags := tagset.CompositeTagsFromSlice([]string{"region:eu", "service:shop"})
	add := func(name string, kind metrics.APIMetricType, interval, at int64, v float64) {
		series.Append(&metrics.Serie{
			Name: name, Host: a.host, Tags: tags, MType: kind, Interval: interval, Points: []metrics.Point{{Ts: float64(at), Value: v}},
		})
	}
	add("cpu.load", metrics.APIGaugeType, 0, now, 0.7)
	for ; a.next+bucketSeconds <= now; a.next += bucketSeconds {
		add("alive", metrics.APIGaugeType, bucketSeconds, a.next, 1)
		if a.left--; a.left < 0 {
			continue
		}
		add("orders", metrics.APIRateType, bucketSeconds, a.next, 7.0/bucketSeconds)
		var latencies quantile.Agent
		for v := range 100 {
			latencies.Insert(float64(v+1), 1)
		}
		sketches.Append(&metrics.SketchSeries{
			DistributionMetadata: metrics.DistributionMetadata{Name: "latency", Host: a.host, Tags: tags, Interval: bucketSeconds},
			Points:               []metrics.SketchPoint{{Ts: a.next, Sketch: latencies.Finish()}},
		})
	}
}
