package bucket

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/harborlight/tidemark/internal/outbound"
)

const (
	defaultRegion = "us-east-1"
	// credentialsTimeout is how long a call waits for credentials. All calls share one fetch, which outlives them, so each
	// of its requests needs fetchTimeout too.
	credentialsTimeout, fetchTimeout = 20 * time.Second, 10 * time.Second
)

// newS3Client returns a client whose address, region, certificates and credentials are those that AWS's own library
// finds in its variables, files and roles. It makes no request.
func newS3Client() (*minio.Client, error) {
	fetcher := awshttp.NewBuildableClient().WithTimeout(fetchTimeout).WithTransportOptions(func(t *http.Transport) {
		t.DisableKeepAlives = true // Renewals are far apart.
	})
	cfg, err := config.LoadDefaultConfig(context.Background(), config.WithDefaultsMode(aws.DefaultsModeLegacy), config.WithHTTPClient(fetcher),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = fetcher }))
	if err != nil {
		return nil, fmt.Errorf("reading the AWS_* variables and AWS's files: %w", err)
	}
	address := endpointOf(cfg)
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Host == "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL must be like https://s3.example.com, not %q", address)
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	outbound.Configure(transport)
	if withBundle, ok := cfg.HTTPClient.(*awshttp.BuildableClient); ok && secure {
		transport.TLSClientConfig.RootCAs = cmp.Or(withBundle.GetTransport().TLSClientConfig.RootCAs, transport.TLSClientConfig.RootCAs)
	}
	options := &minio.Options{
		Creds:  credentials.New(&awsCredentials{provider: cfg.Credentials}),
		Secure: secure, Region: cfg.Region, Transport: transport,
		// The library's default of ten would keep a query waiting for a server that is down.
		MaxRetries: 3,
	}
	if prefix := strings.TrimRight(endpoint.Path, "/"); prefix != "" {
		options.Region = cmp.Or(cfg.Region, defaultRegion)
		options.Transport = prefixedTransport{transport, prefix, options.Region, options.Creds}
	}
	client, err := minio.New(endpoint.Host, options)
	if err != nil {
		return nil, err
	}
	env, profile := sourcesOf(cfg)
	dualStack := cmp.Or(env.UseDualStackEndpoint, profile.UseDualStackEndpoint)
	client.SetS3EnableDualstack(dualStack != aws.DualStackEndpointStateDisabled)
	return client, nil
}

func sourcesOf(cfg aws.Config) (env config.EnvConfig, profile config.SharedConfig) {
	for _, source := range cfg.ConfigSources {
		switch source := source.(type) {
		case config.EnvConfig:
			env = source
		case config.SharedConfig:
			profile = source
		}
	}
	return env, profile
}

// endpointOf follows AWS's order: variables before the profile, and in each S3's own endpoint before the general one.
func endpointOf(cfg aws.Config) string {
	ctx := context.Background()
	env, profile := sourcesOf(cfg)
	amazon := "https://s3.amazonaws.com"
	if cmp.Or(env.UseFIPSEndpoint, profile.UseFIPSEndpoint) == aws.FIPSEndpointStateEnabled {
		amazon = "https://s3-fips." + cmp.Or(cfg.Region, defaultRegion) + ".amazonaws.com"
	}
	// These three only look up what has been loaded, and so cannot fail.
	if ignore, _, _ := config.GetIgnoreConfiguredEndpoints(ctx, cfg.ConfigSources); ignore {
		return amazon
	}
	fromEnv, _, _ := env.GetServiceBaseEndpoint(ctx, "S3")
	fromProfile, _, _ := profile.GetServiceBaseEndpoint(ctx, "S3")
	return cmp.Or(fromEnv, env.BaseEndpoint, fromProfile, profile.BaseEndpoint, amazon)
}

// awsCredentials hands the S3 client the credentials of AWS's library, which caches and renews them.
// The client makes one call at a time.
type awsCredentials struct {
	provider aws.CredentialsProvider
	// failure also answers the calls that have queued behind the one that met it, or each would wait as long again.
	failure  error
	failedAt time.Time
}

func (*awsCredentials) IsExpired() bool { return true }

func (c *awsCredentials) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return c.Retrieve()
}

func (c *awsCredentials) Retrieve() (credentials.Value, error) {
	if c.failure != nil && time.Since(c.failedAt) < time.Second {
		return credentials.Value{}, c.failure
	}
	ctx, cancel := context.WithTimeout(context.Background(), credentialsTimeout)
	defer cancel()
	found, err := c.provider.Retrieve(ctx)
	if err != nil {
		// The cause is only quoted, or a missing file of credentials would pass for a missing object.
		c.failedAt, c.failure = time.Now(), fmt.Errorf("no credentials for the bucket; "+
			"set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or give the machine a role: %v", err)
		return credentials.Value{}, c.failure
	}
	return credentials.Value{
		AccessKeyID: found.AccessKeyID, SecretAccessKey: found.SecretAccessKey, SessionToken: found.SessionToken,
		SignerType: credentials.SignatureV4,
	}, nil
}

// A prefixedTransport serves an endpoint with a path, which the S3 client cannot be given.
type prefixedTransport struct {
	next           http.RoundTripper
	prefix, region string
	credentials    *credentials.Credentials
}

func (t prefixedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	keys, err := t.credentials.GetWithContext(nil)
	if err != nil {
		return nil, err
	}
	r = r.Clone(r.Context())
	r.URL.RawPath = (&url.URL{Path: t.prefix}).EscapedPath() + r.URL.EscapedPath()
	r.URL.Path = t.prefix + r.URL.Path
	return t.next.RoundTrip(signer.SignV4(*r, keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken, t.region))
}
