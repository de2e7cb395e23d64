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

// encryptSecrets does nothing without a key, or while the last release may have to read the manifest.
func (m *Manifest) encryptSecrets(key SecretsKey) error {
	if len(key) == 0 || m.Catalog.Versions.Current.WritesV10() {
		return nil
	}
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
	plain, err := json.Marshal(s)
	if err != nil {
		return err
	}
	aead, err := key.cipher()
	if err == nil {
		m.Secrets = &Encrypted{Tenants: slices.Compact(tenants), Data: aead.Seal(nil, nil, plain, nil)}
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

// protectSecrets encrypts a backup's secrets with the key of some text, or else with its cluster's.
func (m *Manifest) protectSecrets(ctx context.Context, from client.Cluster, text string) error {
	if m.Catalog.Versions.Current.WritesV10() {
		return nil // The node may be of the last release, which has no key.
	}
	key := KeyOf(text)
	if key == nil {
		if err := get(ctx, from, secretsKeyPath, &key); err != nil {
			return err
		}
	}
	return m.encryptSecrets(key)
}

// openSecrets tries the operator's key, and then that of the cluster which is restored into.
func (r *restore) openSecrets(ctx context.Context) error {
	if r.Secrets != nil {
		r.decryptSecrets(KeyOf(r.how.SecretsKey))
	}
	if r.Secrets != nil {
		var key SecretsKey
		if err := get(ctx, r.to, secretsKeyPath, &key); isOutage(err) {
			return err
		}
		r.decryptSecrets(key)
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
		return errNoKey
	}
	return nil
}
