package tenant

import "strings"

// DeclarableLabels returns those of the external labels that stored series can show, and a rule group can so declare.
func (s Settings) DeclarableLabels() map[string]string {
	declarable := map[string]string{}
	for name, value := range s.ExternalLabels {
		if value != "" && name != s.HAReplicaLabel && !strings.HasPrefix(name, "__") {
			declarable[name] = value
		}
	}
	return declarable
}
