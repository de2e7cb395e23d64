package backup

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Whoever can read a backup or the bucket must not be able to page a tenant, or to write to its chat. So what holds such
// secrets is taken out of the catalog there, and encrypted. All else is restored without the key.

const (
	secretsKeyPath = "/admin/backup/secrets-key"
	urlsSetting    = "alertmanager_urls"
)

// A SecretsKey is for AES-256-GCM. It is empty for a cluster that has neither --secrets-key nor --admin-token.
type SecretsKey []byte

// Secrecy is what a node's flags say of secrets.
type Secrecy struct {
	Key SecretsKey `json:"key,omitempty"`
	// MayBePlain has them stored unencrypted if there is no key.
	MayBePlain bool `json:"may_be_plain,omitempty"`
}

func (s Secrecy) apply(m *Manifest) error {
	if len(s.Key) == 0 && s.MayBePlain {
		return nil
	}
	return m.encryptSecrets(s.Key)
}

// KeyOf derives one from either. That is slow, so that a backup is of little use for guessing the admin token.
func KeyOf(text string) SecretsKey {
	const iterations, keyBytes = 600_000, 32
	if text == "" {
		return nil
	}
	key, _ := pbkdf2.Key(sha256.New, text, []byte("tidemark secrets key"), iterations, keyBytes) // It fails only for other lengths.
	return key
}

func (k SecretsKey) cipher() (cipher.AEAD, error) {
	block, err := aes.NewCipher(k)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Encrypted has the secrets of a Manifest.
type Encrypted struct {
	// Tenants are those that have any, with tenant.Template for the defaults.
	Tenants []string `json:"tenants"`
	Data    []byte   `json:"data"`
}

type secrets struct {
	Pagers map[string]*catalog.Pager `json:"pagers,omitempty"`
	// URLs has the setting urlsSetting of the tenants that name any, since any part of one may be a credential.
	URLs map[string]json.RawMessage `json:"alertmanager_urls,omitempty"`
}

// errPlain is the refusal to write secrets unencrypted.
var errPlain = errors.New("the cluster has neither --secrets-key nor --admin-token with which to encrypt its pagers and " +
	"alertmanager_urls; give the nodes or tidemark backup a --secrets-key, or --plain-secrets to store those unencrypted")

// areLeftOut reports whether there was no key, so that only the names of the tenants have been kept.
func (e *Encrypted) areLeftOut() bool { return e != nil && len(e.Data) == 0 }

// encryptSecrets leaves them out if there is no key.
func (m *Manifest) encryptSecrets(key SecretsKey) error {
	s := secrets{Pagers: m.Catalog.Pagers, URLs: map[string]json.RawMessage{}}
	m.Catalog.Pagers = nil
	m.editOverrides(func(id string, overrides tenant.Overrides) tenant.Overrides {
		if bytes.ContainsRune(overrides[urlsSetting], '"') {
			s.URLs[id], overrides = overrides[urlsSetting], maps.Clone(overrides)
			delete(overrides, urlsSetting)
		}
		return overrides
	})
	tenants := slices.AppendSeq(slices.Collect(maps.Keys(s.Pagers)), maps.Keys(s.URLs))
	if len(tenants) == 0 {
		return nil
	}
	slices.Sort(tenants)
	if m.Secrets = (&Encrypted{Tenants: slices.Compact(tenants)}); len(key) == 0 {
		return nil
	}
	plain, err := json.Marshal(s)
	if err != nil {
		return err
	}
	aead, err := key.cipher()
	if err == nil {
		m.Secrets.Data = aead.Seal(nil, nil, plain, nil)
	}
	return err
}

// decryptSecrets puts them back into the catalog. It leaves the manifest as it is if the key is another.
func (m *Manifest) decryptSecrets(key SecretsKey) {
	aead, err := key.cipher()
	if m.Secrets == nil || err != nil {
		return
	}
	var s secrets
	if plain, err := aead.Open(nil, nil, m.Secrets.Data, nil); err != nil || json.Unmarshal(plain, &s) != nil {
		return
	}
	m.Catalog.Pagers, m.Secrets = s.Pagers, nil
	m.editOverrides(func(id string, overrides tenant.Overrides) tenant.Overrides {
		if urls, has := s.URLs[id]; has {
			all := tenant.Overrides{urlsSetting: urls}
			maps.Copy(all, overrides)
			return all
		}
		return overrides
	})
}

func (m *Manifest) editOverrides(edit func(id string, _ tenant.Overrides) tenant.Overrides) {
	m.Catalog.Template = edit(tenant.Template, m.Catalog.Template)
	for id, record := range m.Catalog.Tenants {
		record.Overrides = edit(id, record.Overrides)
		m.Catalog.Tenants[id] = record
	}
}

// protectSecrets encrypts a backup's secrets with the operator's key, or else with its cluster's. Without either it fails,
// unless the operator or the node allows plain ones.
func (m *Manifest) protectSecrets(ctx context.Context, from client.Cluster, o Options) error {
	how := Secrecy{Key: KeyOf(o.SecretsKey)}
	if how.Key == nil {
		if err := get(ctx, from, secretsKeyPath, &how); err != nil {
			return err
		}
	}
	how.MayBePlain = how.MayBePlain || o.PlainSecrets
	if err := how.apply(m); err != nil || !m.Secrets.areLeftOut() {
		return err
	}
	return errPlain
}

// checkSecrecy fails as protectSecrets will, so that no partition is copied in vain.
func (m Manifest) checkSecrecy(ctx context.Context, from client.Cluster, o Options) error {
	if o.SecretsKey != "" || o.PlainSecrets {
		return nil
	}
	m.Catalog.Tenants = maps.Clone(m.Catalog.Tenants)
	return m.protectSecrets(ctx, from, o)
}

// openSecrets tries the operator's key, and then that of the cluster which is restored into.
func (r *restore) openSecrets(ctx context.Context) error {
	if r.Secrets != nil {
		r.decryptSecrets(KeyOf(r.how.SecretsKey))
	}
	if r.Secrets != nil {
		var theirs Secrecy
		if err := get(ctx, r.to, secretsKeyPath, &theirs); isOutage(err) {
			return err
		}
		r.decryptSecrets(theirs.Key)
	}
	return nil
}

var errNoKey = errors.New("they are encrypted with another key; restore again with the --secrets-key of the cluster that had them, " +
	"or if it had none, with its admin token as that")

// checkSecrets fails if a tenant has some that could not be decrypted. Those include the default alertmanager_urls, where it
// would get them as its own.
func (r *restore) checkSecrets(id string) error {
	if r.Secrets == nil {
		return nil
	}
	inherits := !r.withTemplate && !r.lineages[tenant.Template].isSame && r.catalog.Overrides(id)[urlsSetting] == nil
	if slices.Contains(r.Secrets.Tenants, id) || inherits && slices.Contains(r.Secrets.Tenants, tenant.Template) {
		if r.Secrets.areLeftOut() {
			return errors.New("the bucket does not have them, since their cluster had no --secrets-key; set them again")
		}
		return errNoKey
	}
	return nil
}
