package amconfig

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/alertmanager/config"
	"github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/alertmanager/notify/email"
)

const (
	maxIntegrationsPerReceiver = 16
	maxNameBytes               = 256
)

// LeftDelimiter takes the place of "{{" in the templates of Integration.Settings, which are the only ones that a node
// runs. A tenant cannot spell it: its first byte never occurs in UTF-8, and both a configuration and what its templates
// expand to are valid UTF-8.
const LeftDelimiter = "\xff{{"

// A Receiver is a named list of integrations.
type Receiver struct {
	Name         string
	Integrations []*Integration
}

// An Integration is one way to reach a receiver, such as its first webhook.
type Integration struct {
	// Kind is like "webhook", and Name like "webhook[0]".
	Kind, Name   string
	SendResolved bool
	// SetsRedirects says that the tenant has written follow_redirects. Otherwise only 307 and 308 are followed. The
	// others turn a POST into a GET without a body, so the 200 of a login page would count as a notification.
	SetsRedirects bool
	// Templates are the settings that hold a template. Settings has the action "expanded N" in the place of Templates[N],
	// opened by LeftDelimiter, so whoever runs the integration runs none of the tenant's templates.
	Templates []string
	// Exact has the indexes of the templates whose settings take no free text, such as an address or a severity. With each
	// is what it becomes if it fails. For an empty one, the integration or the service takes its own default.
	Exact map[int]string
	// addresses are the templates that say where a notification goes, or how urgent it is.
	addresses []string
	// Settings is a receiver that has this integration alone.
	Settings config.Receiver
}

// Receiver returns the receiver of a name, or nil.
func (c *Config) Receiver(name string) *Receiver {
	if i := slices.IndexFunc(c.Receivers, func(r *Receiver) bool { return r.Name == name }); i >= 0 {
		return c.Receivers[i]
	}
	return nil
}

// Integration returns the receiver's integration of a name, or nil.
func (r *Receiver) Integration(name string) *Integration {
	if i := slices.IndexFunc(r.Integrations, func(in *Integration) bool { return in.Name == name }); i >= 0 {
		return r.Integrations[i]
	}
	return nil
}

func (c *Config) addReceivers(loaded []config.Receiver) error {
	for _, from := range loaded {
		if len(from.Name) > maxNameBytes || !utf8.ValidString(from.Name) {
			return fmt.Errorf("a receiver's name must be text of %d bytes at most", maxNameBytes)
		}
		r := &Receiver{Name: from.Name}
		for field, list := range reflect.ValueOf(from).Fields() {
			kind, _, ok := strings.Cut(field.Tag.Get("yaml"), "_configs")
			for i := 0; ok && i < list.Len(); i++ {
				if list.Index(i).IsNil() {
					return fmt.Errorf("receiver %q has an empty item in %s_configs: write {} to take all from global", r.Name, kind)
				}
				in := &Integration{Kind: kind, Name: fmt.Sprintf("%s[%d]", kind, i), Settings: config.Receiver{Name: r.Name}}
				in.Exact = map[int]string{}
				in.SendResolved = list.Index(i).Interface().(notify.ResolvedSender).SendResolved()
				if settings, ok := reflect.TypeAssert[*email.EmailConfig](list.Index(i)); ok {
					email.New(settings, nil, nil) // This adds the default headers, which are templates too.
				}
				reflect.ValueOf(&in.Settings).Elem().FieldByIndex(field.Index).Set(in.withoutTemplates(list.Slice(i, i+1)))
				r.Integrations = append(r.Integrations, in)
			}
		}
		if len(r.Integrations) > maxIntegrationsPerReceiver {
			return fmt.Errorf("receiver %q has over %d integrations", r.Name, maxIntegrationsPerReceiver)
		}
		c.Receivers = append(c.Receivers, r)
	}
	return nil
}

// withoutTemplates returns a deep copy of some settings, whose templates it has moved to in.Templates.
func (in *Integration) withoutTemplates(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	switch kind := v.Kind(); {
	case v.IsZero():
	case kind == reflect.String && strings.Contains(v.String(), "{{"):
		copied.SetString(in.addTemplate(v.String()))
	case kind == reflect.Interface && v.Elem().Kind() == reflect.String && hasAliases(v.Elem().String()):
		// An integration reads free-form text as YAML, whose aliases can cost as much as any template.
		copied.Set(reflect.ValueOf(in.addTemplate(v.Elem().String())))
	case kind == reflect.Interface:
		copied.Set(in.withoutTemplates(v.Elem()))
	case kind == reflect.Pointer:
		copied.Set(in.withoutTemplates(v.Elem()).Addr())
	case kind == reflect.Slice:
		copied.Set(reflect.MakeSlice(v.Type(), v.Len(), v.Len()))
		for i := range v.Len() {
			copied.Index(i).Set(in.withoutTemplates(v.Index(i)))
		}
	case kind == reflect.Map:
		copied.Set(reflect.MakeMap(v.Type()))
		// A sandbox parses the same document, and must number the templates in the same way.
		keys := v.MapKeys()
		slices.SortFunc(keys, func(a, b reflect.Value) int { return strings.Compare(fmt.Sprintf("%#v", a), fmt.Sprintf("%#v", b)) })
		for _, key := range keys {
			copied.SetMapIndex(in.withoutTemplates(key), in.withoutTemplates(v.MapIndex(key)))
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			// A field without a tag is part of a parsed value, such as a URL. Some settings have a tag only for JSON.
			if field.Tag != "" && field.IsExported() && !slices.Contains(neverExpanded, field.Name) {
				first := len(in.Templates)
				copied.FieldByIndex(field.Index).Set(in.withoutTemplates(value))
				for i := first; i < len(in.Templates) && exactSetting.MatchString(field.Name); i++ {
					in.Exact[i] = requiredDefaults[field.Name]
					if addressSetting.MatchString(field.Name) {
						in.addresses = append(in.addresses, in.Templates[i])
					}
				}
			}
		}
	}
	return copied
}

// IsAddress reports whether one of the Templates decides whom a notification reaches. It goes by the text, since a mail's
// headers repeat its addresses.
func (in *Integration) IsAddress(i int) bool { return slices.Contains(in.addresses, in.Templates[i]) }

// addTemplate returns what stands for a template in the settings.
func (in *Integration) addTemplate(text string) string {
	in.Templates = append(in.Templates, text)
	return fmt.Sprintf("%s expanded %d }}", LeftDelimiter, len(in.Templates)-1)
}

// hasAliases errs on the side of true.
func hasAliases(text string) bool { return strings.Contains(text, "&") && strings.Contains(text, "*") }

// neverExpanded names the settings in which "{{" may well occur, and means nothing.
var neverExpanded = []string{"HTTPConfig", "TLSConfig", "AuthPassword", "AuthSecret"}

// exactSetting matches the names of the settings for which a service refuses a sentence.
var exactSetting = regexp.MustCompile(`(URL|Key|ID|Type)$|^(Severity|Priority|Color|Sound|Device|Channel|Href|Src|TitleLink|IconEmoji|Responders|Project|Labels|From|To|ToUser|ToParty|ToTag)$`)

// addressSetting matches those among them that are more than a link or a decoration.
var addressSetting = regexp.MustCompile(`(Key|ID)$|^((API|Webhook)?URL|Severity|Priority|Device|Channel|Responders|Project|From|To|ToUser|ToParty|ToTag)$`)

// requiredDefaults are Alertmanager's for the exact settings that a service does not take empty.
var requiredDefaults = map[string]string{"Severity": "error"}
