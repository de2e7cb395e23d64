// Package amtest runs a real Alertmanager within a test, as the oracle for the pager.
package amtest

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/alertmanager/config"
	"github.com/prometheus/alertmanager/dispatch"
	"github.com/prometheus/alertmanager/eventrecorder"
	"github.com/prometheus/alertmanager/featurecontrol"
	"github.com/prometheus/alertmanager/inhibit"
	"github.com/prometheus/alertmanager/nflog"
	"github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/alertmanager/provider/mem"
	"github.com/prometheus/alertmanager/silence"
	"github.com/prometheus/alertmanager/timeinterval"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

// Start runs Alertmanager's own dispatcher, inhibitor, silencer and notification log until the test ends. Each receiver must have
// a webhook, whose place l takes, and the one time interval must be called quiet. Each flush passes the given stages first.
func Start(t *testing.T, configuration string, l notify.Notifier, first ...notify.Stage) (*mem.Alerts, *silence.Silences) {
	loaded, err := config.Load(configuration)
	require.NoError(t, err)
	logger, events, flags, metrics := slog.New(slog.DiscardHandler), eventrecorder.NopRecorder(), featurecontrol.NoopFlags{}, prometheus.NewRegistry()
	alerts, err := mem.NewAlerts(t.Context(), time.Hour, 0, nil, logger, events, metrics, flags)
	require.NoError(t, err)
	silences, err := silence.New(silence.Options{Retention: time.Hour, Metrics: metrics, EventRecorder: events})
	require.NoError(t, err)
	log, err := nflog.New(nflog.Options{Retention: time.Hour, Metrics: metrics})
	require.NoError(t, err)
	receivers := map[string][]notify.Integration{}
	for _, r := range loaded.Receivers {
		receivers[r.Name] = []notify.Integration{notify.NewIntegration(l, r.WebhookConfigs[0], "webhook", 0, r.Name)}
	}
	inhibitor := inhibit.NewInhibitor(alerts, loaded.InhibitRules, logger, events)
	intervals := timeinterval.NewIntervener(map[string][]timeinterval.TimeInterval{"quiet": loaded.TimeIntervals[0].TimeIntervals})
	pipeline := notify.NewPipelineBuilder(metrics, flags, events).New(
		receivers, func() time.Duration { return 0 }, inhibitor, silence.NewSilencer(silences, logger, events), intervals, log, nil)
	dispatcher := dispatch.NewDispatcher(alerts, dispatch.NewRoute(loaded.Route, nil), append(notify.MultiStage(first), pipeline), intervals,
		func(d time.Duration) time.Duration { return d }, time.Minute, nil, logger, events, dispatch.NewDispatcherMetrics(false, metrics, flags), nil)
	go inhibitor.Run()
	inhibitor.WaitForLoading()
	go dispatcher.Run(time.Now())
	dispatcher.WaitForLoading()
	t.Cleanup(func() {
		dispatcher.Stop()
		inhibitor.Stop()
		alerts.Close()
	})
	return alerts, silences
}
