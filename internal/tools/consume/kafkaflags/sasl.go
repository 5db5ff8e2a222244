package kafkaflags

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/aws"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
)

// tokenTimeout bounds a call to the token endpoint, for which every new connection waits.
const tokenTimeout = 10 * time.Second

type saslFlags struct {
	name, user          string
	tokenURL, tokenFile string
	scopes              []string
	extensions          map[string]string
}

func (s *saslFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&s.name, "sasl", "", "the SASL `MECHANISM`: "+mechanisms)
	flags.StringVar(&s.user, "sasl-user", "", "the SASL user's or OAuth client's `NAME`; its secret is $LATELY_SASL_PASSWORD")
	flags.StringVar(&s.tokenURL, "oauth-token-url", "", "get OAuth tokens from this `URL`, with the client's credentials")
	flags.StringSliceVar(&s.scopes, "oauth-scope", nil, "the `SCOPES` to ask for there")
	flags.StringVar(&s.tokenFile, "oauth-token-file", "", "read the OAuth token from this `FILE`, which another program renews")
	flags.StringToStringVar(&s.extensions, "oauth-extension", nil, "send these `NAME=VALUE`s with the OAuth token")
}

const mechanisms = "plain, scram-sha-256, scram-sha-512, oauthbearer or aws-msk-iam"

// mechanism returns nil if the flags ask for none.
func (s *saslFlags) mechanism() (sasl.Mechanism, error) {
	password := os.Getenv("LATELY_SASL_PASSWORD")
	switch {
	case s.name == "oauthbearer":
		return s.oauthBearer(password)
	case s.tokenURL != "" || s.tokenFile != "" || len(s.scopes)+len(s.extensions) > 0:
		return nil, errors.New("the --oauth flags need --sasl oauthbearer")
	case s.name == "aws-msk-iam" && s.user != "":
		return nil, errors.New("--sasl aws-msk-iam takes no --sasl-user; it finds credentials as AWS's own tools do")
	case s.name == "aws-msk-iam":
		return awsIAM()
	case s.name == "" && s.user == "":
		return nil, nil
	}
	mechanism := map[string]sasl.Mechanism{
		"plain":         plain.Auth{User: s.user, Pass: password}.AsMechanism(),
		"scram-sha-256": scram.Auth{User: s.user, Pass: password}.AsSha256Mechanism(),
		"scram-sha-512": scram.Auth{User: s.user, Pass: password}.AsSha512Mechanism(),
	}[s.name]
	switch {
	case mechanism == nil:
		return nil, errors.New("--sasl: must be " + mechanisms)
	case s.user == "" || password == "":
		return nil, errors.New("--sasl needs --sasl-user and $LATELY_SASL_PASSWORD")
	}
	return mechanism, nil
}

// oauthBearer takes a current token for each new connection, and whenever a broker ends a connection's session.
func (s *saslFlags) oauthBearer(secret string) (sasl.Mechanism, error) {
	var tokens oauth2.TokenSource
	switch {
	case s.tokenFile != "" && s.tokenURL == "" && s.user == "" && len(s.scopes) == 0:
		tokens = tokenFile(s.tokenFile)
	case s.tokenFile == "" && s.tokenURL != "" && s.user != "" && secret != "":
		client := clientcredentials.Config{ClientID: s.user, ClientSecret: secret, TokenURL: s.tokenURL, Scopes: s.scopes}
		tokens = oauth2.ReuseTokenSource(nil, tokenEndpoint{&client})
	default:
		return nil, errors.New("--sasl oauthbearer needs either --oauth-token-file alone, or --oauth-token-url, --sasl-user and $LATELY_SASL_PASSWORD")
	}
	return oauth.Oauth(func(context.Context) (oauth.Auth, error) {
		token, err := tokens.Token()
		if err != nil {
			return oauth.Auth{}, fmt.Errorf("getting an OAuth token: %w", err)
		}
		return oauth.Auth{Token: token.AccessToken, Extensions: s.extensions}, nil
	}), nil
}

// tokenEndpoint fetches a token at each call.
type tokenEndpoint struct{ client *clientcredentials.Config }

// Token has one whose reply states no lifetime expire at once. The library would keep it for good.
func (e tokenEndpoint) Token() (*oauth2.Token, error) {
	token, err := e.client.Token(context.WithValue(context.Background(), oauth2.HTTPClient, &http.Client{Timeout: tokenTimeout}))
	if err == nil && token.Expiry.IsZero() {
		token.Expiry = time.Now()
	}
	return token, err
}

// tokenFile is the path of a file that holds a token.
type tokenFile string

func (path tokenFile) Token() (*oauth2.Token, error) {
	text, err := os.ReadFile(string(path))
	return &oauth2.Token{AccessToken: strings.TrimSpace(string(text))}, err
}

// awsIAM signs with the credentials of the AWS SDK's default chain, which renews those of a role.
func awsIAM() (sasl.Mechanism, error) {
	config, err := awsconfig.LoadDefaultConfig(context.Background())
	if err != nil {
		return nil, fmt.Errorf("--sasl aws-msk-iam: %w", err)
	}
	return aws.ManagedStreamingIAM(func(ctx context.Context) (aws.Auth, error) {
		keys, err := config.Credentials.Retrieve(ctx)
		if err != nil {
			return aws.Auth{}, fmt.Errorf("getting AWS credentials: %w", err)
		}
		return aws.Auth{AccessKey: keys.AccessKeyID, SecretKey: keys.SecretAccessKey, SessionToken: keys.SessionToken}, nil
	}), nil
}
