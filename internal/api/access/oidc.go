package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/outbound"
)

const (
	providerTimeout = 5 * time.Second
	// Strangers can make a node call the provider, for keys or for tokens. It makes so many of each call a second.
	providerCallsPerSecond = 10
	// keysLast bounds how long a node trusts a key that the provider has withdrawn. After it a node asks again, and
	// signs nobody in until it has an answer.
	keysLast = 2 * time.Minute
	// keysUnavailable is how go-oidc says that it could not ask for the keys. Its verifier does not wrap errors.
	keysUnavailable = "failed to verify signature: fetching keys"
)

// OIDCConfig names an OpenID Connect provider, and this cluster as its client. A public client has no secret.
type OIDCConfig struct{ Issuer, ClientID, ClientSecret string }

// A Provider signs people in. It is first called when someone needs it, so a node starts while it is down.
type Provider struct {
	cfg   OIDCConfig
	clock clock.Clock
	// A flood of made-up codes must not keep the keys from being fetched, so each has a client of its own.
	forKeys, forTokens *http.Client

	discovering singleflight.Group
	discovered  atomic.Pointer[discovery]
}

// A discovery is what the provider has said of itself. Its verifier fetches the keys at its first use, and keeps them.
type discovery struct {
	askedAt  time.Duration // monotonic
	verifier *oidc.IDTokenVerifier
	oauth    oauth2.Config
}

// NewProvider returns nil if there is no issuer.
func NewProvider(cfg OIDCConfig, clk clock.Clock) *Provider {
	if cfg.Issuer == "" {
		return nil
	}
	client := func() *http.Client {
		return &http.Client{Timeout: providerTimeout, Transport: pacedTransport{rate.NewLimiter(providerCallsPerSecond, providerCallsPerSecond)}}
	}
	return &Provider{cfg: cfg, clock: clk, forKeys: client(), forTokens: client()}
}

type pacedTransport struct{ pace *rate.Limiter }

func (t pacedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := t.pace.Wait(r.Context()); err != nil {
		return nil, err
	}
	return outbound.Shared().RoundTrip(r)
}

func (p *Provider) discover() (*discovery, error) {
	if d := p.discovered.Load(); d != nil && p.clock.Mono()-d.askedAt < keysLast {
		return d, nil
	}
	_, err, _ := p.discovering.Do("", func() (any, error) {
		askedAt := p.clock.Mono()
		found, err := oidc.NewProvider(oidc.ClientContext(context.Background(), p.forKeys), p.cfg.Issuer)
		var offers struct {
			Scopes []string `json:"scopes_supported"`
		}
		if err == nil {
			err = found.Claims(&offers)
		}
		if err != nil {
			return nil, fmt.Errorf("the provider of --oidc-issuer cannot be used: %w", err)
		}
		// Some providers give groups only for a scope of that name, and others refuse a scope that they do not know.
		optional := slices.DeleteFunc([]string{"email", "groups"}, func(scope string) bool { return !slices.Contains(offers.Scopes, scope) })
		p.discovered.Store(&discovery{
			askedAt:  askedAt,
			verifier: found.Verifier(&oidc.Config{ClientID: p.cfg.ClientID, Now: p.clock.Now}),
			oauth: oauth2.Config{
				ClientID: p.cfg.ClientID, ClientSecret: p.cfg.ClientSecret, Endpoint: found.Endpoint(),
				Scopes: append([]string{oidc.ScopeOpenID}, optional...),
			},
		})
		return nil, nil
	})
	return p.discovered.Load(), err
}

// isJWT tells one from Tidemark's own tokens, whose tenants' names may have dots too.
func isJWT(credential string) bool {
	return strings.HasPrefix(credential, "eyJ") && strings.Count(credential, ".") == 2
}

// identify returns whom the provider has issued a token to, for this cluster.
func (p *Provider) identify(ctx context.Context, raw string) (person, *Denial) {
	d, err := p.discover()
	if err != nil {
		return person{}, deny(http.StatusServiceUnavailable, "%v", err)
	}
	var who person
	token, err := d.verifier.Verify(ctx, raw)
	if err != nil && strings.HasPrefix(err.Error(), keysUnavailable) {
		return person{}, deny(http.StatusServiceUnavailable, "the provider of --oidc-issuer does not give its keys; try again")
	}
	if err == nil {
		err = errors.Join(p.checkOwnIDToken(raw, token), token.Claims(&who))
	}
	if err != nil {
		return person{}, deny(http.StatusUnauthorized, "sign in again: %.300v", err)
	}
	return who, nil
}

// checkOwnIDToken refuses the provider's other tokens. The verifier takes any that lists this client among its
// audiences, though another application may hold such a token.
func (p *Provider) checkOwnIDToken(raw string, token *oidc.IDToken) error {
	var claims struct {
		IssuedTo string `json:"azp"`
		// Keycloak and Cognito name the kind of a token in these. Most providers have neither.
		Type string `json:"typ"`
		Use  string `json:"token_use"`
		// Access tokens name their client in these: by RFC 9068, at Okta and at Entra.
		ClientID string `json:"client_id"`
		CID      string `json:"cid"`
		AppID    string `json:"appid"`
	}
	signed, _, err := jwt.NewParser().ParseUnverified(raw, jwt.MapClaims{}) // The verifier has checked it, but does not give its header.
	if err = cmp.Or(err, token.Claims(&claims)); err != nil {
		return err
	}
	if kind, _ := signed.Header["typ"].(string); kind != "" && !strings.EqualFold(kind, "JWT") {
		return fmt.Errorf("the token is of the kind %q, and not an ID token", kind)
	}
	for _, client := range []string{claims.IssuedTo, claims.ClientID, claims.CID, claims.AppID} {
		if client != "" && client != p.cfg.ClientID {
			return fmt.Errorf("the token was issued to another client, %q", client)
		}
	}
	switch kind := cmp.Or(claims.Use, claims.Type); {
	case claims.IssuedTo == "" && len(token.Audience) > 1:
		return errors.New("the token has several audiences, and no azp to say which client it was issued to")
	case !slices.Contains([]string{"", "id", "jwt"}, strings.ToLower(kind)):
		return fmt.Errorf("the token is of the kind %q, and not an ID token", kind)
	case token.Subject == "":
		return errors.New("the token has no subject")
	}
	return nil
}

// Routes returns the two steps by which the UI signs in. The browser keeps all the state between them, so each may
// reach any node. Without a Provider they answer 404.
func (p *Provider) Routes() []rest.Route {
	route := func(path string, serve func(*http.Request, oauth2.Config) (any, error)) rest.Route {
		return rest.Route{Pattern: "GET " + path, Scope: rest.Public, Serve: func(w http.ResponseWriter, r *http.Request, _ string) {
			w.Header().Set("Cache-Control", "no-store")
			if p == nil {
				rest.Fail(w, http.StatusNotFound, "this node has no --oidc-issuer")
				return
			}
			d, err := p.discover()
			if err != nil {
				rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
				return
			}
			// The provider takes only the addresses that have been registered with it.
			client := d.oauth
			client.RedirectURL = r.FormValue("origin") + "/signed-in"
			answer, err := serve(r, client)
			if err != nil {
				rest.Fail(w, http.StatusUnauthorized, "the provider has not signed you in: %.300v", err)
				return
			}
			rest.JSON(w, http.StatusOK, answer)
		}}
	}
	return []rest.Route{route("/auth/begin", begin), route("/auth/finish", p.finish)}
}

func begin(_ *http.Request, client oauth2.Config) (any, error) {
	state, verifier := rand.Text(), oauth2.GenerateVerifier()
	return map[string]string{"state": state, "verifier": verifier, "url": client.AuthCodeURL(state, oauth2.S256ChallengeOption(verifier))}, nil
}

// finish takes its secrets in headers, since proxies log URLs.
func (p *Provider) finish(r *http.Request, client oauth2.Config) (any, error) {
	ctx := oidc.ClientContext(r.Context(), p.forTokens)
	token, err := client.Exchange(ctx, r.Header.Get("X-Tidemark-Code"), oauth2.VerifierOption(r.Header.Get("X-Tidemark-Verifier")))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return nil, fmt.Errorf("%s %s", refusal.Response.Status, refusal.ErrorCode) // The rest may quote the client's secret.
	} else if err != nil {
		return nil, err
	}
	raw, ok := token.Extra("id_token").(string)
	if !ok {
		return nil, errors.New("its answer has no ID token")
	}
	return map[string]string{"token": raw}, nil
}
