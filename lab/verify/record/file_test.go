package record_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

func events(version int) []record.Event {
	return []record.Event{
		{At: -1, Begin: &record.Begin{Version: version, World: world.Spec{Seed: 1<<63 + 1}, Replicas: 3}},
		{At: 2, Write: &record.Write{Batch: record.Batch{Host: 1, From: 2, To: 3}, Attempt: record.Attempt{Node: 2, Start: 1, Status: 503}, RetryAfter: 4}},
		{At: 3, Read: &record.Read{Question: world.Question{Host: 7, End: 9}, Attempt: record.Attempt{Status: 200},
			Answer: record.Answer{Series: []record.Series{{Times: []int64{5}, Values: []float64{1.0000000000000002}}}}}},
		{At: 4, Notice: &record.Notice{Tenant: 1, Alert: world.Alert{Rule: world.NoData, Rack: 2, Host: 3}, Window: 4}},
		{At: 5, Phase: record.Done},
	}
}

func write(t testing.TB, events []record.Event) []byte {
	var file bytes.Buffer
	w, err := record.NewWriter(&file)
	require.NoError(t, err)
	for _, e := range events {
		require.NoError(t, w.Write(e))
	}
	require.NoError(t, w.Close())
	return file.Bytes()
}

func read(file []byte) (events []record.Event, err error) {
	for e, err := range record.Events(bytes.NewReader(file)) {
		if err != nil {
			return events, err
		}
		events = append(events, e)
	}
	return events, nil
}

func TestARecordReadsBack(t *testing.T) {
	got, err := read(write(t, events(record.Version)))
	require.NoError(t, err)
	require.Equal(t, events(record.Version), got)
}

func TestABadRecordIsRefused(t *testing.T) {
	_, err := read(write(t, events(record.Version+1)))
	require.ErrorContains(t, err, "not of version")
	file := write(t, events(record.Version))
	for _, bad := range [][]byte{nil, file[:len(file)-1], append(bytes.Clone(file[:len(file)-1]), ^file[len(file)-1])} {
		_, err = read(bad)
		require.Error(t, err)
	}
}

func FuzzEvents(f *testing.F) {
	f.Add(write(f, events(record.Version)))
	f.Fuzz(func(t *testing.T, file []byte) {
		if got, err := read(file); err == nil {
			require.NotNil(t, got[0].Begin)
		}
	})
}
