package amconfig

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

// ParseOutside reads, of the configuration that an outside Alertmanager shows, what decides whether an alert is muted. The
// receivers get no integrations. Its work is bounded only by the size of the text, since an administrator has chosen that Alertmanager.
func ParseOutside(text string) (*Config, error) {
	var kept struct {
		Route             any
		Receivers         []struct{ Name string }
		InhibitRules      any `yaml:"inhibit_rules"`
		TimeIntervals     any `yaml:"time_intervals"`
		MuteTimeIntervals any `yaml:"mute_time_intervals"`
	}
	if err := yaml.Unmarshal([]byte(text), &kept); err != nil {
		return nil, err
	}
	shorter, err := yaml.Marshal(kept)
	if err != nil {
		return nil, err
	}
	if len(shorter) > MaxBytes {
		return nil, fmt.Errorf("its routes, inhibition rules and time intervals have over %d bytes", MaxBytes)
	}
	return Parse(Document{Config: string(shorter)})
}
