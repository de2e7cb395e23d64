package tenant

import (
	"fmt"
	"slices"

	"github.com/prometheus/otlptranslator"
)

const (
	// NoTranslation keeps OTLP's names as they are sent.
	NoTranslation = "NoTranslation"
	// AllAttributes promotes every attribute of a resource.
	AllAttributes = "*"

	// The values of OTLPScopeVersionLabel. With the last, the label is there only where one resource of a request has a scope
	// in several versions. That makes a name depend on its request, and is how releases before 0.5.0 named series.
	ScopeVersionNever, ScopeVersionAlways, ScopeVersionIfSeveral = "never", "always", "if_several"

	maxPromoted      = 128
	maxPromotedBytes = 256
)

func (s Settings) checkOTLP() error {
	strategies := []otlptranslator.TranslationStrategyOption{
		NoTranslation, otlptranslator.UnderscoreEscapingWithSuffixes,
		otlptranslator.UnderscoreEscapingWithoutSuffixes, otlptranslator.NoUTF8EscapingWithSuffixes,
	}
	isBad := func(name string) bool { return name == "" || len(name) > maxPromotedBytes }
	switch promoted := s.OTLPPromoteResourceAttributes; {
	case !slices.Contains(strategies, otlptranslator.TranslationStrategyOption(s.OTLPTranslationStrategy)):
		return fmt.Errorf("otlp_translation_strategy must be one of %q, not %q", strategies, s.OTLPTranslationStrategy)
	case !slices.Contains([]string{ScopeVersionNever, ScopeVersionAlways, ScopeVersionIfSeveral}, s.OTLPScopeVersionLabel):
		return fmt.Errorf("otlp_scope_version_label must be never, always or if_several, not %q", s.OTLPScopeVersionLabel)
	case len(promoted) > maxPromoted || slices.ContainsFunc(promoted, isBad):
		return fmt.Errorf("otlp_promote_resource_attributes takes up to %d names of 1 to %d bytes; %q stands for all",
			maxPromoted, maxPromotedBytes, AllAttributes)
	}
	return nil
}
