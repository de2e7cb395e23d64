package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestARequestForCredentialsThatIsNeverAnsweredIsMadeAgain(t *testing.T) {
	expiry := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	for name, c := range map[string]struct{ variables, answer string }{
		"STS": {
			"AWS_ROLE_ARN=arn:aws:iam::123456789012:role/r AWS_WEB_IDENTITY_TOKEN_FILE=" + fileWith(t, "token") + " AWS_ENDPOINT_URL_STS=",
			`<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>id</AccessKeyId>
			<SecretAccessKey>secret</SecretAccessKey><SessionToken>s</SessionToken><Expiration>%s</Expiration></Credentials>
			</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`,
		},
		"a container's endpoint": {"AWS_CONTAINER_CREDENTIALS_FULL_URI=", `{"AccessKeyId": "id", "SecretAccessKey": "secret", "Token": "s", "Expiration": %q}`},
	} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Int32
			issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if _, _ = io.Copy(io.Discard, r.Body); asked.Add(1) == 1 {
					select {
					case <-r.Context().Done():
					case <-t.Context().Done():
					}
				}
				fmt.Fprintf(w, c.answer, expiry)
			}))
			t.Cleanup(issuer.Close)
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
			defer store.Close()
			setAWS(t, "", strings.Fields("AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY= AWS_REGION=here AWS_ENDPOINT_URL_S3="+store.URL+" "+c.variables+issuer.URL)...)
			b, err := Open("s3://bucket")
			require.NoError(t, err)
			require.Eventually(t, func() bool { return b.Delete(t.Context(), "object") == nil }, time.Minute, 100*time.Millisecond)
		})
	}
}

func TestCallsThatQueueForCredentialsFailTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &awsCredentials{provider: aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
			<-ctx.Done()
			return aws.Credentials{}, errors.New("no answer")
		})}
		began := time.Now()
		for range 10 {
			_, err := c.Retrieve()
			require.ErrorContains(t, err, "no answer")
		}
		require.Equal(t, credentialsTimeout, time.Since(began))
	})
}
