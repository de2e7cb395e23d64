package bucket

import (
	"encoding/pem"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

// setAWS replaces all of the machine's own settings. There are always keys, so no role is ever asked for.
func setAWS(t *testing.T, profiles string, variables ...string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for _, variable := range append([]string{
		"AWS_CONFIG_FILE=" + fileWith(t, profiles), "AWS_SHARED_CREDENTIALS_FILE=" + fileWith(t, ""),
		"AWS_EC2_METADATA_DISABLED=true", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret",
	}, variables...) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}

func fileWith(t *testing.T, text string) string {
	name := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(name, []byte(text), 0o600))
	return name
}

// openAt ends the test before any request is made, unless the settings lead to the given server.
func openAt(t *testing.T, server *httptest.Server) Bucket {
	b, err := Open("s3://metrics/prefix")
	require.NoError(t, err)
	require.Equal(t, server.URL, b.(s3).client.EndpointURL().String())
	return b
}

func servedBy(t *testing.T, handler http.Handler) Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	setAWS(t, "", "AWS_ENDPOINT_URL="+server.URL, "AWS_REGION=here")
	return openAt(t, server)
}

func TestOnlyS3sOwnWordSaysThatAnObjectIsMissingOrShort(t *testing.T) {
	answer := func(status int, body string, headers ...string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			for _, header := range headers {
				name, value, _ := strings.Cut(header, ": ")
				w.Header().Set(name, value)
			}
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		}
	}
	for name, c := range map[string]struct {
		handler http.HandlerFunc
		isLoss  bool
	}{
		"NoSuchKey":           {answer(404, "<Error><Code>NoSuchKey</Code></Error>"), true},
		"a short object":      {answer(206, "ab", "Content-Range: bytes 0-1/2"), true},
		"an empty object":     {answer(416, "<Error><Code>InvalidRange</Code></Error>"), true},
		"a plain 404":         {answer(404, "no route to a backend"), false},
		"an empty 404":        {answer(404, ""), false},
		"a 404 in HTML":       {answer(404, "<html><body>Not Found</body></html>"), false},
		"a maintenance page":  {answer(200, "<html>", "Content-Type: text/html"), false},
		"an answer cut short": {answer(206, "ab", "Content-Range: bytes 0-9/10", "Content-Length: 10"), false},
		"a closed connection": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			body, err := servedBy(t, c.handler).Get(t.Context(), "object", 0, 10)
			if err == nil {
				defer body.Close()
				_, err = io.ReadFull(body, make([]byte, 10))
			}
			require.Error(t, err)
			isLoss := errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
			require.Equal(t, c.isLoss, isLoss, "%v", err)
			require.False(t, MayHideAbsence(err), "%v", err)
		})
	}
}

func TestAWSsSettingsMeanWhatAWSSays(t *testing.T) {
	requests := make(chan *http.Request, 1)
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests <- r
		w.WriteHeader(http.StatusNoContent)
	})
	right, wrong, secure := httptest.NewServer(handler), httptest.NewServer(handler), httptest.NewTLSServer(handler)
	defer right.Close()
	defer wrong.Close()
	defer secure.Close()
	bundle := fileWith(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw})))
	fill := strings.NewReplacer("RIGHT", right.URL, "WRONG", wrong.URL, "SECURE", secure.URL, "PEM", bundle).Replace
	const services = "[default]\nendpoint_url=WRONG\nservices=s\n[services s]\ns3 =\n  endpoint_url = RIGHT\n"
	const named = "[profile p]\nendpoint_url=RIGHT\nregion=here\naws_access_key_id=id\naws_secret_access_key=secret\n"
	for name, c := range map[string]struct{ variables, profiles, path string }{
		"S3's own endpoint":       {variables: "AWS_ENDPOINT_URL_S3=RIGHT AWS_ENDPOINT_URL=WRONG AWS_REGION=here"},
		"the default region":      {variables: "AWS_ENDPOINT_URL=RIGHT AWS_DEFAULT_REGION=here"},
		"both regions":            {variables: "AWS_ENDPOINT_URL=RIGHT AWS_DEFAULT_REGION=there AWS_REGION=here"},
		"an endpoint with a path": {variables: "AWS_ENDPOINT_URL=RIGHT/store/v1/ AWS_REGION=here", path: "/store/v1"},
		"a private authority":     {variables: "AWS_ENDPOINT_URL=SECURE AWS_CA_BUNDLE=PEM AWS_REGION=here"},
		"a variable over a file":  {"AWS_ENDPOINT_URL=RIGHT", "[default]\nendpoint_url=WRONG\nregion=here\n", ""},
		"a profile's services":    {"AWS_REGION=here", services, ""},
		"a named profile":         {"AWS_PROFILE=p AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY=", named, ""},
	} {
		t.Run(name, func(t *testing.T) {
			setAWS(t, fill(c.profiles), strings.Fields(fill(c.variables))...)
			server := right
			if strings.Contains(c.variables, "SECURE") {
				server = secure
			}
			require.NoError(t, openAt(t, server).Delete(t.Context(), "object"))
			got := <-requests
			require.Equal(t, c.path+"/metrics/prefix/object", got.URL.Path)
			requireSigned(t, server, got)
		})
	}
}

// requireSigned compares a request's signature with that of AWS's own signer.
func requireSigned(t *testing.T, server *httptest.Server, got *http.Request) {
	at, err := time.Parse("20060102T150405Z", got.Header.Get("X-Amz-Date"))
	require.NoError(t, err)
	want, err := http.NewRequest(got.Method, server.URL+got.URL.Path, nil)
	require.NoError(t, err)
	payload := got.Header.Get("X-Amz-Content-Sha256")
	want.Header.Set("X-Amz-Content-Sha256", payload)
	keys := aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), keys, want, payload, "s3", "here", at))
	require.Equal(t, want.Header.Get("Authorization"), got.Header.Get("Authorization"))
}

func TestAFolderThatHasGoneLacksNoObject(t *testing.T) {
	root := filepath.Join(t.TempDir(), "bucket")
	b, err := Open("file://" + root)
	require.NoError(t, err)
	_, err = ReadRecord(t.Context(), b, "object")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.Remove(root))
	_, err = ReadRecord(t.Context(), b, "object")
	require.ErrorContains(t, err, "mounted")
	require.NotErrorIs(t, err, fs.ErrNotExist)
}
